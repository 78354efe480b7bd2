package io.quorate.protocol.voting;

import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** The tasks of one job that the engine owes an answer for, and the commands that ask for more. */
final class EngineRequests {
    private record Manner(boolean again, List<String> avoidMachines) {}

    private final BoundJob job;
    private final String datasetRoot;
    private final Outbox outbox;
    private final BitSet unanswered = new BitSet();
    private final Map<Manner, RunTasks.Builder> unsent = new LinkedHashMap<>();
    private boolean opened;

    EngineRequests(BoundJob job, String datasetRoot, Outbox outbox) {
        this.job = job;
        this.datasetRoot = datasetRoot;
        this.outbox = outbox;
    }

    void ask(int task, boolean again, List<String> avoidMachines) {
        unanswered.set(task);
        unsent.computeIfAbsent(
                        new Manner(again, avoidMachines),
                        manner -> RunTasks.newBuilder()
                                .setJobId(job.id())
                                .setAgain(again)
                                .addAllAvoidMachines(avoidMachines))
                .addTasks(task);
    }

    void answered(int task) {
        unanswered.clear(task);
    }

    boolean isUnanswered(int task) {
        return unanswered.get(task);
    }

    boolean isRoundAnswered(int round) {
        int next = unanswered.nextSetBit(job.layout().first(round));
        return next < 0 || next >= job.layout().end(round);
    }

    boolean isOpened() {
        return opened;
    }

    void connectionLost() {
        opened = false;
        unanswered.clear();
        unsent.clear();
    }

    void flush() {
        if (!unsent.isEmpty() && !opened) {
            opened = true;
            outbox.command(EngineCommand.newBuilder()
                    .setOpenJob(OpenJob.newBuilder()
                            .setJobId(job.id())
                            .setSpecification(job.specification())
                            .setDatasetRoot(datasetRoot))
                    .build());
        }
        unsent.values()
                .forEach(run -> outbox.command(
                        EngineCommand.newBuilder().setRunTasks(run).build()));
        unsent.clear();
    }
}
