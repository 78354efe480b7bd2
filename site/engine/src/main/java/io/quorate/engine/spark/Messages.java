package io.quorate.engine.spark;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.SampleAnswer;
import io.quorate.engine.plan.JobStages;
import io.quorate.engine.plan.SlotReport;
import io.quorate.engine.plan.TaskReport;
import io.quorate.engine.task.KeyProbe;
import io.quorate.engine.task.MachineSettings;
import io.quorate.exchange.OutputId;
import java.io.Serializable;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** What executors say to the driver besides their heartbeats and slots' reports, through Spark's channel for plugins. A job is named by its serial. */
final class Messages {
    private Messages() {}

    /** Answered with {@link Welcome}, or with {@link Refused} until Spark has told the driver of the executor. */
    record Hello(String executor) implements Serializable {}

    record Welcome(
            String host,
            int cores,
            int warmUpJobs,
            KeyProbe keyProbe,
            MachineSettings settings,
            ByteString exchangeSecret)
            implements Serializable {}

    /** What a new executor has found on its disks. It says so before it joins. */
    record OutputsFound(MachineInfo machine, Set<OutputId> outputs) implements Serializable {}

    /** Answered with a {@link Verdict}. */
    record OutputsHeld(List<OutputId> outputs) implements Serializable {}

    /** An output that is neither obsolete nor an open job's is kept. */
    record Verdict(List<OutputId> obsolete, List<OutputId> prepared, Set<Long> openOwners) implements Serializable {}

    /** Answered with {@link Holders}, or with {@link Refused} once no run reads the snapshot. */
    record HoldersWanted(long snapshot) implements Serializable {}

    /** The machines that hold a snapshot, each with the fingerprint of its share. */
    record Holders(Map<MachineInfo, Long> fingerprints) implements Serializable {}

    /** Answered with the executor's {@link Share} of the snapshot, or with {@link Refused}. */
    record ShareWanted(long snapshot, String executor) implements Serializable {}

    /** Answered with the executor's {@link io.quorate.exchange.CopyPlan}. */
    record CopyPlanWanted(String executor) implements Serializable {}

    /** @param outputs by feed, of how many the executor has an early copy */
    record Copied(String executor, Map<Long, Integer> outputs) implements Serializable {}

    /** Answered with {@link JobStages.Next}. */
    record TasksEnded(int job, long run, List<TaskReport> reports) implements Serializable {}

    /** Not answered, since the run has no further task. It arrives before the {@link SlotReport} that follows it. */
    record LastTasksEnded(TasksEnded ended) implements Serializable {}

    /** Answered with a {@link SampleAnswer}, or with {@link Refused}. */
    record SampleWanted(int job, String sample, String machine) implements Serializable {}

    /** @param bounds what the machine has found, unless it failed */
    record SampleTaken(int job, String sample, String machine, List<ByteString> bounds) implements Serializable {}

    /** The run's task has met an error of a disk. */
    record DiskFailed(int job, long run, String description, boolean isFull) implements Serializable {}

    /** Answered with whether the planner still waits for Spark to add an executor. */
    record IsExecutorAwaited() implements Serializable {}

    /** Answered with its bytes, with {@link NotYet}, or with {@link Refused}. */
    record BlobWanted(ByteString digest) implements Serializable {}

    record NotYet() implements Serializable {}

    record Refused() implements Serializable {}

    /** In answer to a heartbeat: the executor must end. */
    record GivenUp() implements Serializable {}
}
