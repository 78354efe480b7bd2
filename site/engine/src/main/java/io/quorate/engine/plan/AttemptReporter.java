package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.JobHandle;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.Trouble;
import java.util.List;

/** Tells the coordinator how one job's tasks have ended, under the numbers that it knows them by. */
record AttemptReporter(JobHandle job, PlannerEffects effects) {

    /** Gives each stripe's attempt the number that the coordinator knows. */
    void report(RoundState round, List<Attempt> attempts, ByteString consumed) {
        checkState(
                attempts.size() == round.stripes().size(),
                "%s attempts for the stripes %s",
                attempts.size(),
                round.stripes());
        for (int index = 0; index < attempts.size(); index++) {
            send(attempts.get(index).toBuilder()
                    .setTask(job.jobTask(
                            attempts.get(index).getTask(), round.stripes().get(index)))
                    .setConsumed(consumed)
                    .build());
        }
    }

    /** Answers with the output that the task has already. */
    void reportAtOnce(RoundState round, int task, ByteString consumed, boolean repeated) {
        RoundState.Output output = round.output(task).orElseThrow();
        List<Integer> stripes = round.stripes();
        for (int each = 0; each < stripes.size(); each++) {
            int index = each;
            effects.events()
                    .addUnbuilt(() -> EngineEvent.newBuilder()
                            .setAttempt(output.attempts().get(index).unpack().toBuilder()
                                    .setJobId(job.id())
                                    .setTask(job.jobTask(task, stripes.get(index)))
                                    .setConsumed(consumed)
                                    .setReused(output.isReused())
                                    .setRepeated(repeated))
                            .build());
        }
    }

    static Attempt trouble(String jobId, int task, String machine, String description) {
        return Attempt.newBuilder()
                .setJobId(jobId)
                .setTask(task)
                .setMachine(machine)
                .setTrouble(Trouble.newBuilder().setDescription(description))
                .build();
    }

    void send(Attempt attempt) {
        effects.events().add(EngineEvent.newBuilder().setAttempt(attempt).build());
    }

    /** The run's current task has met an error of its machine's disk. */
    void diskFailed(BatchAttempt run, String description, boolean isFull) {
        Mended.Builder notice = Mended.newBuilder()
                .setJobId(job.id())
                .setTask(job.jobTask(run.tasks.element(), run.round.stripes().get(0)))
                .setDescription(description)
                .setScratchFull(isFull)
                .setMachineWithDiskError(run.machine.name());
        effects.events().add(EngineEvent.newBuilder().setMended(notice).build());
    }
}
