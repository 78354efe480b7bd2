package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which peers this site hears, and which of them say that they cannot compute. */
public final class Presence {
    /** A longer step means that this site was held up itself, and may not have read what was sent. */
    private static final long LONGEST_LISTENING_STEP_MILLIS = 250;

    /** A gap between a peer's messages counts for one such period at least, and two at most. */
    private static final long GAP_MEMORY_MILLIS = 60_000;

    private final Context context;
    private final SortedMap<String, Long> heardAtMillis = new TreeMap<>();
    private final SortedMap<String, String> impediments = new TreeMap<>();
    private final SortedMap<String, Long> heardAtListenedMillis = new TreeMap<>();
    private long nowMillis;
    private long listenedMillis;
    private long longestGapMillis;
    private long earlierLongestGapMillis;

    public Presence(Context context, long nowMillis) {
        this.context = context;
        this.nowMillis = nowMillis;
        context.peers().forEach(peer -> heardAtMillis.put(peer, nowMillis));
    }

    public void advanceTo(long nowMillis) {
        long period = listenedMillis / GAP_MEMORY_MILLIS;
        listenedMillis += Math.min(LONGEST_LISTENING_STEP_MILLIS, nowMillis - this.nowMillis);
        if (listenedMillis / GAP_MEMORY_MILLIS != period) {
            earlierLongestGapMillis = longestGapMillis;
            longestGapMillis = 0;
        }
        this.nowMillis = nowMillis;
    }

    public void heard(String peer) {
        // An outage says nothing about how late a working site can be.
        if (!isSilent(peer)) {
            longestGapMillis = Math.max(longestGapMillis, quietMillis(peer));
        }
        heardAtListenedMillis.put(peer, listenedMillis);
        heardAtMillis.put(peer, nowMillis);
    }

    public void claimed(String peer, String impediment) {
        impediments.put(peer, Texts.fromPeer(impediment));
    }

    public boolean isSilent(String site) {
        return nowMillis - heardAtMillis.getOrDefault(site, nowMillis)
                > context.timing().silenceMillis();
    }

    /**
     * Whether the site has sent nothing for twice as long as any peer has lately, and for the given time.
     * That is too little to blame it, and enough for a {@link HeadStart}.
     */
    boolean isQuiet(String site, long leastMillis) {
        long usualMillis =
                Math.max(context.timing().heartbeatMillis(), Math.max(longestGapMillis, earlierLongestGapMillis));
        return quietMillis(site) > Math.max(leastMillis, 2 * usualMillis);
    }

    private long quietMillis(String site) {
        return listenedMillis - heardAtListenedMillis.getOrDefault(site, listenedMillis);
    }

    public List<String> silent() {
        return heardAtMillis.keySet().stream().filter(this::isSilent).toList();
    }

    /** When more than f peers seem dark, the fault is more likely here, and is held against none of them. */
    boolean seemsCutOff() {
        return silent().size() > context.federation().faults();
    }

    /** Why the site cannot be counted on for any job, in words that follow its name. */
    public Optional<String> absence(String site) {
        if (isSilent(site)) {
            return Optional.of("is silent");
        }
        return Optional.ofNullable(impediments.get(site))
                .filter(impediment -> !impediment.isEmpty())
                .map(impediment -> "cannot compute (" + impediment + ")");
    }
}
