package io.quorate.faults.coordinator;

import io.quorate.protocol.core.Effects;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.CustodyMessage;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.PeerMessage;
import java.util.Collections;
import java.util.List;

/**
 * Takes the bound jobs in turn, and sends for each what would cost its receiver far more memory than it costs to send: a
 * huge claim of progress, and small requests for the chunk digests of the job's input files.
 */
final class Amplification implements Deceit {
    // One claim takes 76 ms of a 200 Mbit/s link.
    private static final long PERIOD_MILLIS = 100;

    // One byte each on the wire and four in the heap. The transport takes no more than two million.
    private static final int CLAIMED_TASKS = 1_900_000;

    private static final int FILES = 64;

    private final Plot plot;
    private final JobProgress hugeClaim = JobProgress.newBuilder()
            .addAllInsistsOn(Collections.nCopies(CLAIMED_TASKS, 1))
            .build();
    private long nextMillis;
    private int serial;

    Amplification(Plot plot) {
        this.plot = plot;
    }

    @Override
    public void distort(Effects effects, long nowMillis) {
        // An honest claim would replace the huge one.
        effects.messages()
                .removeIf(envelope -> plot.lie().isAimedAt(envelope.to())
                        && envelope.message().getHeartbeat().getJobsCount() > 0);
        List<String> jobs = nowMillis < nextMillis ? List.of() : plot.core().decidedNames(Names.JOB);
        if (jobs.isEmpty()) {
            return;
        }
        nextMillis = nowMillis + PERIOD_MILLIS;
        String jobId = Names.subjectOf(jobs.get(Math.floorMod(serial++, jobs.size())));
        PeerMessage.Builder heartbeat = PeerMessage.newBuilder();
        heartbeat.getHeartbeatBuilder().addJobs(hugeClaim.toBuilder().setJobId(jobId));
        plot.sendToVictims(effects, heartbeat.build());
        for (int file = 0; file < FILES; file++) {
            Fetch.Builder digests =
                    Fetch.newBuilder().setTransfer(serial).setJobId(jobId).setChunkDigests(file);
            plot.sendToVictims(
                    effects,
                    PeerMessage.newBuilder()
                            .setCustody(CustodyMessage.newBuilder().setFetch(digests))
                            .build());
        }
        plot.note("sent huge claims and requests for digests to " + String.join(", ", plot.victims()));
    }
}
