package io.quorate.protocol.site;

import com.google.common.primitives.Ints;
import io.quorate.protocol.admission.JobManager;
import io.quorate.protocol.core.Checksums;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.job.FailureDetector;
import io.quorate.protocol.job.Texts;
import io.quorate.protocol.wire.Deferral;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.PeerMessage;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Supplier;

/**
 * Tells the peers that this site lives, whether it can compute, and how far its jobs are.
 *
 * <p>A claim or a deferral is sent once, when it changes, so a stalled job adds nothing to a heartbeat. Other messages are repeated ever
 * more rarely. That is safe because a heartbeat has checksums of all that was sent before it. A site that has missed
 * something says so, and both ends then repeat at their usual pace for as long as the losses go on.
 */
public final class Heartbeats {
    /** A liar that keeps asking gets few answers. */
    private static final int BEATS_PER_REPEAT = 8;

    /** A heartbeat may overtake other messages, so a single one that does not match shows no loss. */
    private static final int MISMATCHES_THAT_SHOW_A_LOSS = 4;

    public interface LossListener {
        /** The lost messages were the peer's if {@code isIncoming}, and otherwise this site's. */
        void onLoss(String peer, boolean isIncoming);
    }

    private static final class Peer {
        int claimsSent;
        int claimsReceived;
        int messagesReceived;
        int mismatches;
        int beatsToTellOfLoss;
        boolean hasMissedMessages;
        boolean lacksClaims;
        boolean needsRepeat;

        /** The peer has spoken of a job that had not begun here. */
        boolean hasSpokenEarly;

        boolean asksForRepeat;
        long mayRepeatAtMillis = Long.MIN_VALUE;
    }

    private final Context context;
    private final FailureDetector detector;
    private final LossListener listener;
    private final SortedMap<String, Peer> peers = new TreeMap<>();
    private Set<JobProgress> lastProgress = Set.of();
    private Set<Deferral> lastDeferrals = Set.of();
    private long dueAtMillis;
    private long ableAtMillis;
    private long jobsArrived;
    private long jobsResumed;

    public Heartbeats(Context context, FailureDetector detector, LossListener listener, long nowMillis) {
        this.context = context;
        this.detector = detector;
        this.listener = listener;
        context.peers().forEach(peer -> peers.put(peer, new Peer()));
        dueAtMillis = nowMillis;
        ableAtMillis = nowMillis;
    }

    /** Must be told of every message that this site takes in. */
    public void received(String from, PeerMessage message) {
        peers.get(from).messagesReceived += Checksums.of(message);
    }

    public void onHeartbeat(String from, Heartbeat heartbeat, JobManager jobs) {
        Peer peer = peers.get(from);
        if (heartbeat.getComplete()) {
            peer.claimsReceived = 0;
            peer.needsRepeat = false;
            peer.hasSpokenEarly = false;
        }
        peer.claimsReceived = Checksums.after(peer.claimsReceived, heartbeat);
        peer.lacksClaims = peer.claimsReceived != heartbeat.getClaimsChecksum();
        peer.mismatches = peer.messagesReceived == heartbeat.getMessagesChecksum() ? 0 : peer.mismatches + 1;
        if (peer.mismatches == MISMATCHES_THAT_SHOW_A_LOSS) {
            peer.messagesReceived = heartbeat.getMessagesChecksum();
            peer.mismatches = 0;
            peer.beatsToTellOfLoss = BEATS_PER_REPEAT;
            listener.onLoss(from, true);
        }
        detector.promised(from, heartbeat.getNextWithinMillis());
        peer.asksForRepeat = heartbeat.getAsksForRepeat();
        peer.hasMissedMessages |= heartbeat.getMissedMessages();
        peer.hasSpokenEarly |= heartbeat.getJobsList().stream()
                .map(JobProgress::getJobId)
                .anyMatch(id -> !jobs.isOpen(id) && !jobs.hasEnded(id));
        peer.hasSpokenEarly |= heartbeat.getDeferralsList().stream()
                .map(Deferral::getJobId)
                .anyMatch(id -> !jobs.isUnended(id) && !jobs.hasEnded(id));
        jobs.onHeartbeat(from, RepeatedReasons.fillIn(heartbeat));
    }

    /** An impediment is announced once it has lasted half the time of a silence: a restart is no reason for a takeover. */
    public void advance(long nowMillis, Supplier<Optional<String>> currentImpediment, JobManager jobs) {
        if (jobsResumed != jobs.resumptions()) {
            jobsResumed = jobs.resumptions();
            peers.values().forEach(peer -> peer.needsRepeat = true);
        }
        if (jobsArrived != jobs.arrivals()) {
            jobsArrived = jobs.arrivals();
            peers.values().forEach(peer -> peer.needsRepeat |= peer.hasSpokenEarly);
        }
        if (nowMillis < dueAtMillis && !jobs.hasUrgentProgress()) {
            return;
        }
        Optional<String> impediment = currentImpediment.get();
        if (impediment.isEmpty()) {
            ableAtMillis = nowMillis;
        }
        Heartbeat.Builder heartbeat = Heartbeat.newBuilder();
        long beatMillis = jobs.heartbeatHaste().beatMillis(context.timing());
        if (beatMillis < context.timing().heartbeatMillis()) {
            heartbeat.setNextWithinMillis(Ints.saturatedCast(beatMillis));
        }
        dueAtMillis = nowMillis + beatMillis;
        if (nowMillis - ableAtMillis > context.timing().silenceMillis() / 2) {
            heartbeat.setImpediment(Texts.fromPeer(impediment.orElseThrow()));
        }
        detector.claimed(context.self(), heartbeat.getImpediment());
        List<JobProgress> progress = jobs.progress();
        progress.stream().filter(job -> !lastProgress.contains(job)).forEach(heartbeat::addJobs);
        lastProgress = new HashSet<>(progress);
        List<Deferral> deferrals = jobs.deferrals();
        deferrals.stream().filter(each -> !lastDeferrals.contains(each)).forEach(heartbeat::addDeferrals);
        lastDeferrals = new HashSet<>(deferrals);
        peers.keySet().forEach(name -> send(name, heartbeat.clone(), progress, deferrals, nowMillis));
    }

    /** Nothing is asked of a silent peer, and its last request has lapsed: the link may be down one way only, and for long. */
    private void send(
            String name,
            Heartbeat.Builder heartbeat,
            List<JobProgress> progress,
            List<Deferral> deferrals,
            long nowMillis) {
        Peer peer = peers.get(name);
        boolean isHeard = !detector.isSilent(name);
        if (isHeard && peer.asksForRepeat && nowMillis >= peer.mayRepeatAtMillis) {
            peer.mayRepeatAtMillis =
                    nowMillis + BEATS_PER_REPEAT * context.timing().heartbeatMillis();
            peer.claimsSent = 0;
            heartbeat.clearJobs().addAllJobs(progress).setComplete(true);
            heartbeat.clearDeferrals().addAllDeferrals(deferrals);
        }
        if (peer.hasMissedMessages) {
            peer.hasMissedMessages = false;
            listener.onLoss(name, false);
        }
        if (isHeard && peer.beatsToTellOfLoss > 0) {
            peer.beatsToTellOfLoss--;
            heartbeat.setMissedMessages(true);
        }
        RepeatedReasons.leaveOut(heartbeat);
        peer.claimsSent = Checksums.after(peer.claimsSent, heartbeat);
        heartbeat
                .setClaimsChecksum(peer.claimsSent)
                .setMessagesChecksum(context.outbox().checksumOfSent(name))
                .setAsksForRepeat(isHeard && (peer.lacksClaims || peer.needsRepeat));
        context.outbox()
                .send(name, PeerMessage.newBuilder().setHeartbeat(heartbeat).build());
    }
}
