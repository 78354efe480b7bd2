package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.PeerMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** Tells the peers that this site lives, whether it can compute, and how far its jobs are. */
public final class Heartbeats {
    /** Progress that has not changed is repeated only so often, which keeps a stalled job quiet. */
    private static final int BEATS_PER_REPEAT = 8;

    private final Context context;
    private final Presence presence;
    private Set<JobProgress> lastProgress = Set.of();
    private long dueAtMillis;
    private long ableAtMillis;
    private long beats;

    public Heartbeats(Context context, Presence presence, long nowMillis) {
        this.context = context;
        this.presence = presence;
        dueAtMillis = nowMillis;
        ableAtMillis = nowMillis;
    }

    /** An impediment is announced once it has lasted half the time of a silence: a restart is no reason for a takeover. */
    public void advance(long nowMillis, Supplier<Optional<String>> currentImpediment, Jobs jobs) {
        if (nowMillis < dueAtMillis && !jobs.hasUrgentProgress()) {
            return;
        }
        Optional<String> impediment = currentImpediment.get();
        if (impediment.isEmpty()) {
            ableAtMillis = nowMillis;
        }
        dueAtMillis = nowMillis + context.timing().heartbeatMillis();
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder().addAllDeferrals(jobs.deferrals());
        if (nowMillis - ableAtMillis > context.timing().silenceMillis() / 2) {
            heartbeat.setImpediment(Texts.fromPeer(impediment.orElseThrow()));
        }
        presence.claimed(context.self(), heartbeat.getImpediment());
        List<JobProgress> progress = jobs.progress();
        boolean repeat = beats++ % BEATS_PER_REPEAT == 0;
        progress.stream().filter(job -> repeat || !lastProgress.contains(job)).forEach(heartbeat::addJobs);
        lastProgress = new HashSet<>(progress);
        PeerMessage message = PeerMessage.newBuilder().setHeartbeat(heartbeat).build();
        context.peers().forEach(peer -> context.outbox().send(peer, message));
    }
}
