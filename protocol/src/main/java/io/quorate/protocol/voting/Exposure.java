package io.quorate.protocol.voting;

import com.google.common.collect.Iterables;
import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.ExposureRecord;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.VotingMessage;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;

/**
 * What a peer may know of this site's results that a job's own journal does not show. Either that journal was lost, or
 * another job disclosed the same result: two jobs can reuse one kept map, or meet the same bad machine.
 */
final class Exposure {
    private static final String KEY = "exposure";

    /** One megabyte in the journal, and more than the tasks of the largest job planned for. */
    private static final int MAX_RESULTS_OF_ENDED_JOBS = 131_072;

    private record Told(String jobId, String peer) {}

    /** A result that was disclosed before it was known to be right. */
    static final class Mark {
        /** For every result whose job has ended, since nothing will clear those. */
        static final Mark FINAL = new Mark(true);

        private final List<Told> told = new ArrayList<>(1);
        private final List<String> blindPeers = new ArrayList<>(0);
        private boolean isFinal;
        private boolean isCleared;

        private Mark(boolean isFinal) {
            this.isFinal = isFinal;
        }

        /** The result has proved right, so knowing it helps no liar. */
        boolean isCleared() {
            return isCleared;
        }

        /** It has lost the vote, or its job has ended, so it is no use waiting for it to be cleared. */
        boolean isFinal() {
            return isFinal;
        }

        void makeFinal() {
            isFinal = true;
        }
    }

    private final Outbox outbox;
    private final Map<Long, Mark> ofOpenJobs = new HashMap<>();
    private final Set<Long> ofEndedJobs;
    private final SortedSet<String> forgottenJobs;
    private boolean isJournalLost;

    Exposure(Outbox outbox, Recovered journal) {
        this.outbox = outbox;
        ExposureRecord record = journal.read(KEY, ExposureRecord.parser()).orElse(ExposureRecord.getDefaultInstance());
        isJournalLost = record.getJournalLost();
        forgottenJobs = new TreeSet<>(record.getForgottenJobsList());
        ofEndedJobs = new LinkedHashSet<>(record.getResultsList());
    }

    /** The same in every job. Two results that share one cost a run, and nothing else. */
    static long fingerprint(TaskResult result) {
        return Digests.seal("", ByteString.EMPTY, 0, result)
                .asReadOnlyByteBuffer()
                .getLong();
    }

    void journalLost() {
        if (!isJournalLost) {
            isJournalLost = true;
            save();
        }
    }

    /** The site has caught up, so these are all the open jobs that it can have worked on. */
    void caughtUp(Collection<String> boundJobs) {
        if (isJournalLost) {
            isJournalLost = false;
            forgottenJobs.addAll(boundJobs);
            save();
        }
    }

    /** Whether any of the job's results may have been disclosed to any peer. */
    boolean isForgotten(String jobId) {
        return isJournalLost || forgottenJobs.contains(jobId);
    }

    Mark disclosed(String jobId, String peer, long result) {
        Mark mark = ofOpenJobs.computeIfAbsent(result, any -> new Mark(false));
        Told told = new Told(jobId, peer);
        if (!mark.told.contains(told)) {
            mark.told.add(told);
        }
        return mark;
    }

    /** Takes one entry of the journal of a job that ended while this site was down. Its reveals are what was agreed. */
    void recall(String jobId, VotingMessage entry) {
        entry.getDisclosuresList()
                .forEach(disclosure -> disclosed(jobId, disclosure.getPeer(), disclosure.getResult()));
        entry.getRevealsList().forEach(reveal -> provedRight(reveal.getResult()));
    }

    /** What only its accomplices were told need not count: of f liars, the first to be told is still not blind. */
    Optional<Mark> inAnotherJob(String jobId, String peer, long result) {
        return ofEndedJobs.contains(result)
                ? Optional.of(Mark.FINAL)
                : Optional.ofNullable(ofOpenJobs.get(result))
                        .filter(mark -> mark.told.stream()
                                .anyMatch(told -> told.peer().equals(peer)
                                        && !told.jobId().equals(jobId)));
    }

    /**
     * Two jobs may each have been the first to tell one peer. Neither then finds enough blind peers by itself, and each would
     * wait for the other, so they are counted over all jobs.
     */
    void hadBlindly(String peer, TaskResult result, int needed) {
        Mark mark = ofOpenJobs.get(fingerprint(result));
        if (mark != null && !mark.blindPeers.contains(peer)) {
            mark.blindPeers.add(peer);
            if (mark.blindPeers.size() >= needed) {
                provedRight(result);
            }
        }
    }

    void provedRight(TaskResult result) {
        if (!ofOpenJobs.isEmpty() || !ofEndedJobs.isEmpty()) {
            long fingerprint = fingerprint(result);
            ofEndedJobs.remove(fingerprint);
            Optional.ofNullable(ofOpenJobs.remove(fingerprint)).ifPresent(mark -> mark.isCleared = true);
        }
    }

    void jobEnded(String jobId) {
        jobSuspended(jobId);
        if (forgottenJobs.remove(jobId)) {
            save();
        }
    }

    /** The job's journal will not be read again soon, not even after a restart. */
    void jobSuspended(String jobId) {
        List<Long> left = ofOpenJobs.keySet().stream()
                .filter(result -> ofOpenJobs.get(result).told.stream()
                        .anyMatch(told -> told.jobId().equals(jobId)))
                .sorted()
                .toList();
        left.forEach(result -> ofOpenJobs.remove(result).makeFinal());
        ofEndedJobs.addAll(left);
        int excess = Math.max(0, ofEndedJobs.size() - MAX_RESULTS_OF_ENDED_JOBS);
        Iterables.removeIf(Iterables.limit(ofEndedJobs, excess), oldest -> true);
        if (!left.isEmpty()) {
            save();
        }
    }

    private void save() {
        outbox.save(
                KEY,
                ExposureRecord.newBuilder()
                        .setJournalLost(isJournalLost)
                        .addAllForgottenJobs(forgottenJobs)
                        .addAllResults(ofEndedJobs)
                        .build());
    }
}
