package io.quorate.engine.spark;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.HeldOutput;
import io.quorate.engine.model.SampleAnswer;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.plan.Heartbeat;
import io.quorate.engine.plan.JobStages;
import io.quorate.engine.plan.TaskReport;
import io.quorate.engine.task.KeyProbe;
import io.quorate.engine.task.MachineSettings;
import java.io.Serializable;
import java.util.List;
import java.util.Set;

/** What executors say to the driver besides their heartbeats, through Spark's channel for plugins. A job is named by its serial. */
final class Messages {
    private Messages() {}

    /** Answered with {@link Welcome}, or with {@link Refused} until Spark has told the driver of the executor. */
    record Hello(String executor) implements Serializable {}

    record Welcome(String host, int cores, int warmUpJobs, KeyProbe keyProbe, MachineSettings settings)
            implements Serializable {}

    /** @param deletedShuffles how many the driver has deleted since it started */
    record HeartbeatAnswer(Heartbeat.Reply reply, int deletedShuffles) implements Serializable {}

    /** An executor has found files of these runs. Answered with {@link ObsoleteRuns}. */
    record FilesFound(Set<Long> runs) implements Serializable {}

    /** Nothing will read the shuffles for which these runs wrote. */
    record ObsoleteRuns(Set<Long> runs) implements Serializable {}

    /**
     * Spark is making a lost part of a kept shuffle again, whose job is closed. It is left empty. The reduces then miss
     * that run, and their own job computes its maps.
     */
    record WriteNothing() implements Serializable {}

    /** Answered with an {@link Assignment}, with {@link WriteNothing} or with {@link Refused}. */
    record RunStarted(int job, int stage, int batch, long run, String executor) implements Serializable {}

    /** Answered with {@link JobStages.Next}. */
    record TasksEnded(int job, long run, List<TaskReport> reports) implements Serializable {}

    /**
     * @param fetchFailed whether the run failed because Spark could not deliver its input
     * @param last the report of the run's last task, if it has not been sent
     */
    record RunEnded(int job, long run, boolean succeeded, boolean fetchFailed, List<TaskReport> last)
            implements Serializable {}

    /** Answered with whether the run is to leave its output to another. Only then does the report count. */
    record OutputHeld(int job, long run, HeldOutput held, TaskReport last) implements Serializable {}

    /** Answered with a further {@link TaskBatch} of at most so many maps, or with {@link Refused}. */
    record BatchEnded(int job, long run, int mostMaps, TaskReport last) implements Serializable {}

    /** Answered with {@link LeftOutputs}. */
    record WritingStarts(int job, long run) implements Serializable {}

    /** The runs whose output the asking one writes with its own. */
    record LeftOutputs(List<Long> runs) implements Serializable {}

    /** Answered with a {@link SampleAnswer}, or with {@link Refused}. */
    record SampleWanted(int job, String sample, String machine) implements Serializable {}

    /** @param bounds what the machine has found, unless it failed */
    record SampleTaken(int job, String sample, String machine, List<ByteString> bounds) implements Serializable {}

    /** The run's task, or Spark's writing of its output, has met an error of a disk. */
    record DiskFailed(int job, long run, String description, boolean isFull) implements Serializable {}

    /** An executor was suspected or lost while this run was fetching. Answered with whether the run is stopped. */
    record StillFetching(int job, long run) implements Serializable {}

    /** Spark could not fetch what this run wrote. */
    record FetchFailed(long run) implements Serializable {}

    /** Answered with whether the planner still waits for Spark to add an executor. */
    record IsExecutorAwaited() implements Serializable {}

    record Refused() implements Serializable {}

    /** In answer to a heartbeat: the executor must end. */
    record GivenUp() implements Serializable {}
}
