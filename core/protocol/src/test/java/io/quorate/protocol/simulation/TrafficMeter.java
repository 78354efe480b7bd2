package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Violation.Promise.TRAFFIC_BOUND;
import static io.quorate.protocol.simulation.Violation.require;

import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.RegisterMessage.Standing;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;

/**
 * Counts what correct sites send each other for each job. As the design has it, that leaves out idle heartbeats,
 * catching up, a job's code, and the rescue of output once input is lost.
 */
final class TrafficMeter {
    private static final long FLOOR_BYTES = 256_000;
    private static final long FLOOR_BYTES_PER_TASK = 1_000;

    private static final long MILLIS_PER_REPEAT = 500;
    /** A restart, or a peer that speaks again, calls for one at once. */
    private static final int REPEATS_IN_A_BURST = 16;

    private record Claimant(Node from, String to, String subject) {}

    private final World world;
    private final Map<String, Long> bytesByJob = new HashMap<>();
    private final Map<Long, Fetch> fetches = new HashMap<>();
    private final Map<Claimant, Standing> lastSaid = new HashMap<>();
    private final Map<Claimant, Long> repeatsPaidUntilMillis = new HashMap<>();
    private final IdentityHashMap<SiteCore, Long> rescuedBytes = new IdentityHashMap<>();
    private long totalBytes;
    private long totalMessages;

    /** Once a site lacks its input, a copy of a part may be a rescue. */
    boolean someInputIsMissing;

    TrafficMeter(World world) {
        this.world = world;
    }

    long bytesOf(String jobId) {
        return bytesByJob.getOrDefault(jobId, 0L);
    }

    /** With nothing left out. */
    long totalBytes() {
        return totalBytes;
    }

    long totalMessages() {
        return totalMessages;
    }

    void sent(Node from, String to, PeerMessage message) {
        int bytes = message.getSerializedSize();
        totalBytes += bytes;
        totalMessages++;
        switch (message.getKindCase()) {
            case VOTING -> charge(message.getVoting().getJobId(), bytes);
            case HEARTBEAT -> sent(message.getHeartbeat());
            case REGISTER -> sent(from, to, message.getRegister().getStanding(), bytes);
            case CUSTODY -> sent(from, message.getCustody(), bytes);
            case KIND_NOT_SET -> throw new IllegalStateException(from + " sent an empty message");
        }
    }

    private void sent(Heartbeat heartbeat) {
        heartbeat.getJobsList().forEach(claim -> charge(claim.getJobId(), claim.getSerializedSize()));
        heartbeat.getDeferralsList().forEach(deferral -> charge(deferral.getJobId(), deferral.getSerializedSize()));
    }

    private void sent(Node from, String to, Standing standing, int bytes) {
        String name = standing.getName();
        if (!name.startsWith(Names.JOB) && !name.startsWith(Names.OUTCOME)) {
            return;
        }
        Claimant link = new Claimant(from, to, name);
        long nowMillis = world.timeline().nowMillis();
        charge(Names.subjectOf(name), bytes);
        if (!standing.equals(lastSaid.put(link, standing))
                || !standing.getValue().isEmpty()) {
            return;
        }
        long paidUntilMillis = Math.max(nowMillis, repeatsPaidUntilMillis.getOrDefault(link, 0L)) + MILLIS_PER_REPEAT;
        repeatsPaidUntilMillis.put(link, paidUntilMillis);
        require(
                paidUntilMillis <= nowMillis + REPEATS_IN_A_BURST * MILLIS_PER_REPEAT,
                TRAFFIC_BOUND,
                "%s repeats itself too often",
                link);
    }

    private void sent(Node from, CustodyMessage message, int bytes) {
        if (message.hasChallenge() || message.hasProof()) {
            charge(
                    message.hasProof()
                            ? message.getProof().getJobId()
                            : message.getChallenge().getJobId(),
                    bytes);
        }
        if (message.hasIntent() || message.hasIntentRecorded()) {
            charge((message.hasIntent() ? message.getIntent() : message.getIntentRecorded()).getJobId(), bytes);
        }
        if (message.hasFetch()) {
            fetches.put(message.getFetch().getTransfer(), message.getFetch());
        }
        Fetch fetch = message.hasPiece() ? fetches.get(message.getPiece().getTransfer()) : message.getFetch();
        if (fetch != null && !fetch.getJobId().isEmpty() && !(fetch.hasPart() && isRescue(from, message))) {
            charge(fetch.getJobId(), bytes);
        }
    }

    /** A request may always be for one. A piece is one only if its sender reports it so, and not as paid from its budget. */
    private boolean isRescue(Node from, CustodyMessage message) {
        if (!someInputIsMissing || !message.hasPiece()) {
            return someInputIsMissing;
        }
        long sum = rescuedBytes.getOrDefault(from.core(), 0L)
                + message.getPiece().getData().size();
        boolean reported = sum <= from.core().view().getCustody().getRescueBytesSent();
        if (reported) {
            rescuedBytes.put(from.core(), sum);
        }
        return reported;
    }

    private void charge(String jobId, int bytes) {
        long sum = bytesByJob.merge(jobId, (long) bytes, Long::sum);
        FakeJob job = world.oracle().boundJob(jobId);
        if (job != null && sum > boundOf(job)) {
            throw new Violation(TRAFFIC_BOUND, jobId + " has cost " + sum + " bytes, and may cost " + boundOf(job));
        }
    }

    /** The floor is given for four sites. It grows with the links, and with the signatures in a quorum. */
    private long boundOf(FakeJob job) {
        Federation federation = world.federation();
        long links = Math.max(12, (long) federation.size() * (federation.size() - 1));
        long floor = (FLOOR_BYTES + FLOOR_BYTES_PER_TASK * job.stripes().tasks())
                * links
                / 12
                * Math.max(2, federation.witnesses())
                / 2;
        return Math.max(floor, job.intermediateBytes() / 100);
    }
}
