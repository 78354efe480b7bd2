package io.quorate.protocol.voting;

import io.quorate.protocol.core.Outbox;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Gathers what a job's stripes ask of the engine in one step, and sends it in as few commands as it can. Stripes that
 * are first asked for in one command share one scan of the input.
 */
final class EngineCommands {
    private record Manner(boolean again, List<String> avoidMachines) {}

    private final OpenJob open;
    private final Outbox outbox;
    private final Map<Manner, RunTasks.Builder> unsent = new LinkedHashMap<>();
    private boolean opened;

    EngineCommands(BoundJob job, String datasetRoot, Outbox outbox) {
        this.outbox = outbox;
        open = OpenJob.newBuilder()
                .setJobId(job.id())
                .setSpecification(job.specification())
                .setDatasetRoot(datasetRoot)
                .build();
    }

    void ask(int jobTask, boolean again, List<String> avoidMachines) {
        unsent.computeIfAbsent(
                        new Manner(again, avoidMachines),
                        manner -> RunTasks.newBuilder()
                                .setJobId(open.getJobId())
                                .setAgain(again)
                                .addAllAvoidMachines(avoidMachines))
                .addTasks(jobTask);
    }

    boolean isOpened() {
        return opened;
    }

    void connectionLost() {
        opened = false;
    }

    void flush() {
        if (!unsent.isEmpty() && !opened) {
            opened = true;
            outbox.command(EngineCommand.newBuilder().setOpenJob(open).build());
        }
        unsent.values()
                .forEach(run -> outbox.command(
                        EngineCommand.newBuilder().setRunTasks(run).build()));
        unsent.clear();
    }
}
