package io.quorate.faults.coordinator;

import com.google.protobuf.ByteString;
import io.quorate.protocol.site.SiteCore;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The little that a site remembers of all traffic, so that it has material when it starts to lie. */
final class Overheard {
    // Enough to reach back into earlier jobs, and few enough to cost an honest site nothing.
    private static final int KEPT = 64;

    private final SiteCore core;
    private final Set<String> jobIds = new LinkedHashSet<>();
    private final Deque<VotingMessage> votes = new ArrayDeque<>();
    private final Deque<VotingMessage> statements = new ArrayDeque<>();
    private final Deque<ByteString> values = new ArrayDeque<>();

    Overheard(SiteCore core) {
        this.core = core;
    }

    void note(PeerMessage message) {
        message.getHeartbeat().getJobsList().stream().limit(KEPT).forEach(progress -> noteJob(progress.getJobId()));
        VotingMessage voting = message.getVoting();
        if (voting.hasResultStatement()) {
            keep(statements, voting);
        } else if (voting.getBatchesCount() > 0) {
            noteJob(voting.getJobId());
            keep(votes, voting);
        }
        ByteString value = message.getRegister().getStanding().getValue();
        if (!value.isEmpty()) {
            keep(values, value);
        }
    }

    List<KnownJob> runningJobs() {
        return jobIds.stream()
                .flatMap(id -> KnownJob.running(id, core).stream())
                .toList();
    }

    List<VotingMessage> votes() {
        return List.copyOf(votes);
    }

    List<VotingMessage> statements() {
        return List.copyOf(statements);
    }

    /** Encoded proposals. */
    List<ByteString> values() {
        return List.copyOf(values);
    }

    private void noteJob(String id) {
        jobIds.remove(id);
        jobIds.add(id);
        if (jobIds.size() > KEPT) {
            jobIds.remove(jobIds.iterator().next());
        }
    }

    private static <T> void keep(Deque<T> recent, T item) {
        recent.addLast(item);
        if (recent.size() > KEPT) {
            recent.removeFirst();
        }
    }
}
