package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.DiskError;
import io.quorate.engine.model.JobHandle;
import io.quorate.kernel.Slicing;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import java.io.Serializable;
import java.util.List;

/**
 * One attempt to be made, and the words for the ways in which it can end.
 *
 * @param following the tasks that are likely to run next on its core, whose input may be read ahead
 * @param asideStripes those whose records a map sets aside
 * @param readsSetAside whether a map is given set-aside records, in place of its splits
 */
record TaskSpec(
        JobHandle job,
        List<Integer> stripes,
        int task,
        List<Integer> following,
        String machine,
        boolean afresh,
        long memoryBytes,
        int slices,
        List<Integer> asideStripes,
        boolean readsSetAside)
        implements Serializable {

    TaskSpec(
            JobHandle job,
            List<Integer> stripes,
            int task,
            List<Integer> following,
            String machine,
            boolean afresh,
            long memoryBytes,
            int slices) {
        this(job, stripes, task, following, machine, afresh, memoryBytes, slices, List.of(), false);
    }

    int round() {
        return job.layout().roundOf(task);
    }

    int partition() {
        return job.layout().indexOf(task);
    }

    boolean isInLastRound() {
        return round() == job.layout().lastRound();
    }

    /** The coordinator's number for the task, in the first of its stripes. */
    int jobTask() {
        return job.jobTask(task, stripes.get(0));
    }

    String describe() {
        return job.stripes().describe(jobTask());
    }

    Slicing slicing() {
        return new Slicing(
                slices, job.stripes().layout().size(round()) * (job.preparing() ? JobHandle.EXPECTED_GROWTH : 1));
    }

    TaskSpec withMemoryAtMost(long bytes) {
        return new TaskSpec(
                job,
                stripes,
                task,
                following,
                machine,
                afresh,
                Math.min(memoryBytes, bytes),
                slices,
                asideStripes,
                readsSetAside);
    }

    TaskSpec settingAside(List<Integer> others) {
        return new TaskSpec(job, stripes, task, following, machine, afresh, memoryBytes, slices, others, false);
    }

    TaskSpec readingSetAside() {
        return new TaskSpec(job, stripes, task, List.of(), machine, afresh, memoryBytes, slices, List.of(), true);
    }

    Attempt.Builder attempt() {
        return Attempt.newBuilder().setJobId(job.id()).setTask(task).setMachine(machine);
    }

    Attempt trouble(Trouble.Builder trouble) {
        return attempt().setTrouble(trouble).build();
    }

    Attempt trouble(String description) {
        return trouble(Trouble.newBuilder().setDescription(description));
    }

    /** For an exception that the site's own code has thrown in the executor. */
    AttemptOutcome troubleFrom(Throwable thrown) {
        return new AttemptOutcome.Failed(
                trouble(thrown.toString()), DiskError.causing(thrown).stream().toList());
    }

    Attempt failure(FailureKind kind, ByteString digest, String input, String detail) {
        return attempt()
                .setResult(TaskResult.newBuilder().setFailure(kind).setDigest(digest))
                .setInput(Limits.clipFailureText(input))
                .setDetail(Limits.clipFailureText(detail))
                .build();
    }

    /** A hang, a dead JVM or lack of memory looks different every time, so only its kind is hashed. */
    Attempt failure(FailureKind kind, String input, String detail) {
        return failure(kind, new Hasher("quorate failure").add(kind.getNumber()).finish(), input, detail);
    }
}
