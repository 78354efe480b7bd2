package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.engine.model.TaskBatch;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.store.ChunksRead;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * For how long a prepared night of the full size holds a new planner, and so keeps 100 machines waiting: from the job's opening to its first
 * reduce, and for a takeover.
 */
final class PaperPreparedNight {
    private static final int FILES = 6_022;
    private static final int MAPS_OF_A_FILE = 15;
    private static final long SPLIT_BYTES = 8_900 << 10;
    private static final String JOB = "job";

    private final Planner planner = new Planner();
    private final List<MachineInfo> machines = IntStream.range(0, 100)
            .mapToObj(index -> new MachineInfo("e" + index, "m" + index, "m" + index, 1))
            .toList();

    private final Manifest manifest = Manifests.of(IntStream.range(0, FILES)
            .mapToObj(index -> ManifestFile.newBuilder()
                    .setPath(String.format(Locale.ROOT, "bank-%05d", index))
                    .setLengthBytes(MAPS_OF_A_FILE * SPLIT_BYTES)
                    .setDigest(Digests.sha256(ByteString.copyFromUtf8("file " + index)))
                    .build())
            .toList());

    private final Specification specification = Specification.newBuilder()
            .setMaps(FILES * MAPS_OF_A_FILE)
            .setSplitBytes(SPLIT_BYTES)
            .setStripes(6)
            .addStripeStarts(ByteString.copyFromUtf8("m"))
            .addAllPartitions(List.of(667, 42, 1))
            .build();

    private PlannerEffects effects;

    public static void main(String[] arguments) {
        new PaperPreparedNight().run();
    }

    private void run() {
        beat();
        prepare();
        System.gc();
        planner.open(
                OpenJob.newBuilder()
                        .setJobId(JOB)
                        .setSpecification(specification)
                        .setReusePrepared(true)
                        .build(),
                List.of());
        JobStages job = planner.find(JOB).orElseThrow();
        time("The maps' keys", () -> job.reuse().setManifest(manifest));
        RunTasks own = allTasksOf(0, 1, 2);
        time("Taking the request for three stripes", () -> planner.run(own));
        time("Finding their maps", () -> effects = planner.step());
        time("The first reduces", () -> machines.forEach(this::fill));
        time(
                "Reporting the maps, which needs no planner",
                () -> checkState(effects.events().stream()
                                .filter(event -> event.getAttempt().getReused())
                                .count()
                        == 3L * specification.getMaps()));
        finishAll();
        RunTasks lost = allTasksOf(3);
        time("Queueing a takeover", () -> {
            planner.run(lost);
            planner.step();
        });
        time("Running it", this::finishAll);
    }

    private void beat() {
        List<ProbeResult> passed = List.of(new ProbeResult(ProbeResult.Finding.PASSED, ""));
        machines.forEach(machine -> planner.heartbeat(new Heartbeat(machine, true, false, passed)));
    }

    private void prepare() {
        PreparationJob preparation = planner.prepare(
                "prepare:night",
                PrepareFiles.newBuilder()
                        .setRoot("night")
                        .setSpecification(specification)
                        .addAllStripes(List.of(0, 1, 2))
                        .build(),
                manifest);
        planner.run(preparation.start());
        finishAll();
        preparation.advance();
        checkState(preparation.finish().getMissingMaps() == 0);
        planner.close(preparation.job());
        planner.step();
    }

    private RunTasks allTasksOf(int... wanted) {
        Stripes stripes = new Stripes(specification);
        RunTasks.Builder request = RunTasks.newBuilder().setJobId(JOB);
        for (int stripe : wanted) {
            IntStream.range(0, stripes.layout().tasks())
                    .forEach(task -> request.addTasks(stripes.jobTask(stripe, task)));
        }
        return request.build();
    }

    private List<Assignment> fill(MachineInfo machine) {
        return planner.fill(new SlotReport(machine.executor(), 1, Set.of(), List.of()))
                .assignments();
    }

    private void finishAll() {
        while (planner.hasWork()) {
            machines.forEach(machine -> fill(machine).forEach(this::finish));
            beat();
            planner.tick();
        }
    }

    private void finish(Assignment run) {
        TaskBatch batch = run.taskBatch();
        planner.find(batch.job().serial())
                .orElseThrow()
                .tasksEnded(
                        run.id(),
                        batch.tasks().stream().map(task -> reportOf(run, task)).toList());
        planner.step();
    }

    private static TaskReport reportOf(Assignment run, int task) {
        TaskBatch batch = run.taskBatch();
        JobHandle job = batch.job();
        return new TaskReport.Computed(
                batch.stripes().stream()
                        .map(stripe -> Attempt.newBuilder()
                                .setJobId(job.id())
                                .setTask(task)
                                .setMachine(run.machine().name())
                                .addCounters(
                                        Counter.newBuilder().setName("lines").setValue(task))
                                .setResult(TaskResult.newBuilder()
                                        .setOutputBytes(300_000)
                                        .setDigest(ByteString.copyFrom(new byte[Digests.BYTES])))
                                .build())
                        .toList(),
                new SegmentSums(job.layout(), batch.round()),
                new MapBasis(true, List.of(), new ChunksRead())
                        .with(batch.setAside().stripes().stream()
                                .map(stripe -> new SetAsideRange(job.serial(), run.id(), stripe, task, run.owner(), 1))
                                .toList()));
    }

    private static void time(String step, Runnable work) {
        long startNanos = System.nanoTime();
        work.run();
        System.out.printf(Locale.ROOT, "| %s | %d ms |%n", step, (System.nanoTime() - startNanos) / 1_000_000);
    }
}
