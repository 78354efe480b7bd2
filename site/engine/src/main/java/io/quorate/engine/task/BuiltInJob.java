package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.api.Job;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.SetAsideOrders;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.engine.model.TaskBatch;
import io.quorate.exchange.Exchange;
import io.quorate.exchange.ExchangeSettings;
import io.quorate.exchange.Kind;
import io.quorate.exchange.OutputId;
import io.quorate.exchange.OutputWriter;
import io.quorate.exchange.Pull;
import io.quorate.exchange.Share;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import io.quorate.kernel.SampleExchange;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.store.ChunkSums;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import io.quorate.store.UnhashedFile;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Runs a job of the engine's own on one machine, through the classes that real tasks use. Its code, input and output are
 * in a store of its own in the scratch folder. Its exchange is its own too, so it never waits behind a spill. Fault injection does not see its tasks.
 * Not thread-safe.
 */
final class BuiltInJob {
    /** Real jobs' serials start at one. */
    private static final int SERIAL = 0;

    private static final long LEAST_MEMORY_BYTES = 1 << 20;

    private static final String ROOT = "built-in";
    private static final String FILE = "lines";

    interface InputWriter {
        void write(Path file) throws IOException;
    }

    private final Store store;
    private final LocalJobs jobs;
    private final Path input;
    private final ExchangeSettings exchangeSettings;
    private final long inputBytes;
    private final Specification common;

    /**
     * @param code a class without nested classes that uses only the job API and the JDK, since its jar holds one file
     */
    BuiltInJob(Path folder, Class<? extends Job> code, InputWriter lines) throws IOException {
        store = Store.open(folder.resolve("store").toString(), Map.of(), StoreKey.random());
        jobs = new LocalJobs(store, folder);

        input = Files.createDirectories(folder.resolve("store").resolve(ROOT)).resolve(FILE);
        lines.write(input);
        inputBytes = Files.size(input);
        exchangeSettings = new ExchangeSettings(
                List.of(folder.resolve("exchange")), 3 * inputBytes + LEAST_MEMORY_BYTES, 1, Optional.empty());
        ChunkSums sums = store.inputs().hash(ROOT, FILE, 0, inputBytes);
        Manifest manifest = Manifest.newBuilder()
                .addFiles(store.inputs().index(FILE, inputBytes, List.of(sums)))
                .build();
        common = Specification.newBuilder()
                .setDataset(ROOT)
                .setManifestDigest(store.blobs().put(manifest.toByteString()))
                .setCodeDigest(store.blobs().put(jar(code)))
                .setClassName(code.getName())
                .build();
    }

    boolean hasInput() {
        return Files.exists(input);
    }

    /** The caller adds the partitions and any parameters. */
    Specification.Builder specification(int maps) {
        return common.toBuilder().setSplitBytes(inputBytes / maps + 1).setMaps(maps);
    }

    /** Returns the result of the last task, or nothing if the job gave way before it. */
    Optional<TaskResult> run(Specification specification, MachineInfo machine, BooleanSupplier mustGiveWay)
            throws IOException {
        return run(new JobHandle(SERIAL, ROOT, specification, ROOT), machine, mustGiveWay);
    }

    /** Runs only the maps, which hash the input as they read it. */
    void prepare(Specification.Builder specification, MachineInfo machine, BooleanSupplier mustGiveWay)
            throws IOException {
        Manifest.Builder unhashed = store.blobs().readManifest(common.getManifestDigest()).toBuilder();
        unhashed.getFilesBuilder(0).setDigest(UnhashedFile.NO_DIGEST);
        Specification ofNewFile = specification
                .setManifestDigest(store.blobs().put(unhashed.build().toByteString()))
                .build();
        var unused = run(new JobHandle(SERIAL, ROOT, ofNewFile, ROOT, List.of(), true), machine, mustGiveWay);
    }

    private Optional<TaskResult> run(JobHandle job, MachineInfo machine, BooleanSupplier mustGiveWay)
            throws IOException {
        try (Exchange exchange = Exchange.start(exchangeSettings, selection -> Optional.empty())) {
            Streams streams = new Streams(exchange);
            // The scan is what keeps a loader for the next run.
            jobs.of(job).mayShareJvm();
            for (int round = 0; round <= (job.preparing() ? 0 : job.layout().lastRound()); round++) {
                streams.startRound();
                for (int task = job.layout().first(round); task < job.layout().end(round); task++) {
                    if (mustGiveWay.getAsBoolean()) {
                        return Optional.empty();
                    }

                    if (round == 0 && job.stripes().count() > 1) {
                        scanAndTakeOver(job, task, machine, streams);
                    } else {
                        int stripe = round == 0
                                ? 0
                                : job.layout().indexOf(task)
                                        / job.stripes().layout().size(round);
                        run(batchOf(job, task, List.of(stripe), SetAsideOrders.NONE), machine, streams);
                    }
                }
            }
            return streams.lastResult;
        } finally {
            jobs.forget(serial -> true);
            store.outputs().deleteAll(job.id());
        }
    }

    /** A map sets one stripe aside, and a second attempt reads it back. A site's first real takeover may be its only one. */
    private void scanAndTakeOver(JobHandle job, int map, MachineInfo machine, Streams streams) throws IOException {
        List<Integer> taken = List.of(map % job.stripes().count());
        List<Integer> own = IntStream.range(0, job.stripes().count())
                .filter(stripe -> !taken.contains(stripe))
                .boxed()
                .toList();
        run(batchOf(job, map, own, new SetAsideOrders(taken, Map.of())), machine, streams);
        run(batchOf(job, map, taken, new SetAsideOrders(List.of(), Map.of(map, streams.setAside))), machine, streams);
    }

    private static TaskBatch batchOf(JobHandle job, int task, List<Integer> stripes, SetAsideOrders orders) {
        return new TaskBatch(job, job.layout().roundOf(task), stripes, List.of(task), List.of(), false, false, orders);
    }

    private void run(TaskBatch batch, MachineInfo machine, Streams streams) throws IOException {
        int task = batch.tasks().get(0);
        int partition = batch.job().layout().indexOf(task);
        Progress progress = new Progress();
        try (DirectTaskStore taskStore = new DirectTaskStore(
                        store, jobs, MachineSettings.Compression.NONE, SampleExchange.NONE, progress);
                SetAsideExecutor executor = new SetAsideExecutor(
                        new KernelTaskExecutor(taskStore, jobs, Optional.empty()),
                        new SetAsideStore(streams.exchange),
                        batch.setAside(),
                        SERIAL,
                        0);
                Pull upstream = streams.exchange.read(streams.upstream, partition, partition + 1);
                OutputWriter output = streams.exchange.open(streams.nextOutput(task), Kind.LIVE, 1)) {
            streams.input = () -> upstream.next(partition);
            streams.output = output;
            new TaskLoop(batch, machine, executor, progress, streams).run();
        }
    }

    private static final class Streams implements TaskStreams {
        private long serial;

        private final Map<OutputId, Integer> written = new HashMap<>();

        final Exchange exchange;
        Share upstream;
        FrameSource input;
        OutputWriter output;
        Optional<TaskResult> lastResult = Optional.empty();

        /** By the latest task. */
        List<SetAsideRange> setAside = List.of();

        Streams(Exchange exchange) {
            this.exchange = exchange;
        }

        void startRound() {
            upstream = new Share(written);
            written.clear();
        }

        OutputId nextOutput(int task) {
            OutputId id = new OutputId(SERIAL, serial++);
            written.put(id, task);
            return id;
        }

        @Override
        public Frame read() throws IOException {
            return input.next();
        }

        @Override
        public void write(Frame piece) throws IOException {
            output.write(piece);
        }

        @Override
        public boolean computed(AttemptOutcome.Computed outcome) throws IOException {
            output.commit();
            lastResult = Optional.of(outcome.attempts().get(0).getResult());
            setAside = outcome.basis().setAside();
            return true;
        }

        @Override
        public boolean failed(AttemptOutcome outcome) throws IOException {
            throw new IOException(
                    outcome instanceof AttemptOutcome.Failed failed
                            ? failed.attempt().getTrouble().getDescription()
                                    + failed.attempt().getDetail()
                            : "a task ended with " + outcome);
        }
    }

    private static ByteString jar(Class<? extends Job> code) throws IOException {
        String name = code.getName().replace('.', '/') + ".class";
        ByteString.Output bytes = ByteString.newOutput();
        try (ZipOutputStream zip = new ZipOutputStream(bytes);
                InputStream classFile = code.getResourceAsStream("/" + name)) {
            zip.putNextEntry(new ZipEntry(name));
            classFile.transferTo(zip);
        }
        return bytes.toByteString();
    }
}
