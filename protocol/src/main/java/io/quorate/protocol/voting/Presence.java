package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which peers this site hears, and which of them say that they cannot compute. */
public final class Presence {
    private final Context context;
    private final SortedMap<String, Long> heardAtMillis = new TreeMap<>();
    private final SortedMap<String, String> impediments = new TreeMap<>();
    private long nowMillis;

    public Presence(Context context, long nowMillis) {
        this.context = context;
        this.nowMillis = nowMillis;
        context.peers().forEach(peer -> heardAtMillis.put(peer, nowMillis));
    }

    public void advanceTo(long nowMillis) {
        this.nowMillis = nowMillis;
    }

    public void heard(String peer) {
        heardAtMillis.put(peer, nowMillis);
    }

    public void claimed(String peer, String impediment) {
        impediments.put(peer, Texts.fromPeer(impediment));
    }

    public boolean isSilent(String site) {
        return nowMillis - heardAtMillis.getOrDefault(site, nowMillis)
                > context.timing().silenceMillis();
    }

    public List<String> silent() {
        return heardAtMillis.keySet().stream().filter(this::isSilent).toList();
    }

    /** When more than f peers seem dark, the fault is more likely here, and is held against none of them. */
    boolean seemsCutOff() {
        return silent().size() > context.federation().faults();
    }

    /** Why the site cannot be counted on for any job, in words that follow its name. */
    Optional<String> absence(String site) {
        if (isSilent(site)) {
            return Optional.of("is silent");
        }
        return Optional.ofNullable(impediments.get(site))
                .filter(impediment -> !impediment.isEmpty())
                .map(impediment -> "cannot compute (" + impediment + ")");
    }
}
