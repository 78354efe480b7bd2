package io.quorate.protocol.job;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Timing;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** Which peers this site hears, and which of them say that they cannot compute. */
public final class FailureDetector {
    /** How often a site sends heartbeats. */
    public enum Haste {
        NONE(1),
        /** By default ten a second, which is under 1 KB/s on each link. */
        QUICK(5),
        /** For the end of a job, when cores idle until a dark site is noticed. A heartbeat may be as late as a quick one. */
        AWAITED(10);

        private final int beatsPerUsualBeat;

        Haste(int beatsPerUsualBeat) {
            this.beatsPerUsualBeat = beatsPerUsualBeat;
        }

        public long beatMillis(Timing timing) {
            return timing.heartbeatMillis() / beatsPerUsualBeat;
        }
    }

    /** A longer step means that this site was held up itself, and may not have read what was sent. */
    private static final long LONGEST_LISTENING_STEP_MILLIS = 250;

    /** By default 0.4 s, which is more than TCP takes to repeat a lost packet on a link of 80 ms. */
    private static final int QUIETS_PER_SILENCE = 10;

    /** Quick heartbeats need less: the next one shows TCP the loss, and it repeats the packet one round trip later. */
    private static final int BEATS_PER_QUIET = 2;

    private final Context context;
    private final SortedMap<String, Long> heardAtMillis = new TreeMap<>();
    private final SortedMap<String, String> impediments = new TreeMap<>();
    private final SortedMap<String, Long> heardAtListenedMillis = new TreeMap<>();
    private final SortedMap<String, Long> beatMillis = new TreeMap<>();
    private long nowMillis;
    private long listenedMillis;

    public FailureDetector(Context context, long nowMillis) {
        this.context = context;
        this.nowMillis = nowMillis;
        context.peers().forEach(peer -> heardAtMillis.put(peer, nowMillis));
    }

    public void advanceTo(long nowMillis) {
        listenedMillis += Math.min(LONGEST_LISTENING_STEP_MILLIS, nowMillis - this.nowMillis);
        this.nowMillis = nowMillis;
    }

    public void heard(String peer) {
        heardAtListenedMillis.put(peer, listenedMillis);
        heardAtMillis.put(peer, nowMillis);
    }

    /** The peer says how soon its next heartbeat follows. Zero means at the usual time. */
    public void promised(String peer, long withinMillis) {
        long usualMillis = context.timing().heartbeatMillis();
        beatMillis.put(peer, withinMillis > 0 ? Math.min(withinMillis, usualMillis) : usualMillis);
    }

    public void claimed(String peer, String impediment) {
        impediments.put(peer, Texts.fromPeer(impediment));
    }

    public boolean isSilent(String site) {
        return nowMillis - heardAtMillis.getOrDefault(site, nowMillis)
                > context.timing().silenceMillis();
    }

    /** Whether the site's heartbeat is well overdue. That happens on a busy host too, so only what is cheap may follow from it. */
    public boolean isQuiet(String site) {
        long beatMillis = Math.max(beatMillisOf(site), Haste.QUICK.beatMillis(context.timing()));
        return overdueMillis(site)
                > Math.min(context.timing().silenceMillis() / QUIETS_PER_SILENCE, BEATS_PER_QUIET * beatMillis);
    }

    public long overdueMillis(String site) {
        long unheardMillis = listenedMillis - heardAtListenedMillis.getOrDefault(site, listenedMillis);
        return Math.max(0, unheardMillis - beatMillisOf(site));
    }

    private long beatMillisOf(String site) {
        return beatMillis.getOrDefault(site, context.timing().heartbeatMillis());
    }

    public List<String> silent() {
        return heardAtMillis.keySet().stream().filter(this::isSilent).toList();
    }

    /** When more than f peers seem dark, the fault is more likely here, and is held against none of them. */
    public boolean seemsCutOff() {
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

    public boolean hearsAQuorum() {
        return context.federation().size() - silent().size()
                >= context.federation().quorum();
    }
}
