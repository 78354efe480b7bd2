package io.quorate.engine.machine;

import com.google.protobuf.ByteString;
import io.quorate.api.Job;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.OpenedJob;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.store.ChunkSums;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;

/**
 * Runs a job of the engine's own on one machine, through the classes that real tasks use. Its code, input and output are
 * in a store of its own in the scratch folder, and fault injection does not see its tasks. Not thread-safe.
 */
final class BuiltInJob {
    /** Real jobs' serials start at one. */
    private static final int SERIAL = 0;

    private static final String ROOT = "built-in";
    private static final String FILE = "lines";

    interface InputWriter {
        void write(Path file) throws IOException;
    }

    private final BlockStore blocks;
    private final List<Long> shuffleFiles = new ArrayList<>();
    private final Store store;
    private final LocalJobs jobs;
    private final Path input;
    private final long inputBytes;
    private final Specification common;
    private long lastBundle;

    /**
     * @param firstBundle its shuffle files are numbered from here, and no other job's may reach these numbers
     * @param code a class without nested classes that uses only the job API and the JDK, since its jar holds one file
     */
    BuiltInJob(BlockStore blocks, Path folder, long firstBundle, Class<? extends Job> code, InputWriter lines)
            throws IOException {
        this.blocks = blocks;
        lastBundle = firstBundle;
        store = Store.open(folder.resolve("store").toString(), Map.of(), StoreKey.random());
        jobs = new LocalJobs(store, folder);
        input = Files.createDirectories(folder.resolve("store").resolve(ROOT)).resolve(FILE);
        lines.write(input);
        inputBytes = Files.size(input);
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
    Optional<TaskResult> run(Specification specification, Machine machine, BooleanSupplier mustGiveWay)
            throws IOException {
        OpenedJob job = new OpenedJob(SERIAL, ROOT, specification, ROOT);
        Optional<TaskResult> result = Optional.empty();
        // Under another executor's name, this machine's own blocks are fetched through the network.
        Machine remote = new Machine(ROOT, machine.name(), machine.host(), machine.blockPort(), machine.cores());
        try {
            // The scan is what keeps a loader for the next run.
            jobs.of(job).mayShareJvm();
            Edition upstream = Edition.EMPTY;
            for (int round = 0; round <= job.layout().lastRound(); round++) {
                List<Edition.Source> sources = new ArrayList<>();
                for (int task = job.layout().first(round); task < job.layout().end(round); task++) {
                    Bundle bundle = new Bundle(job, round, List.of(task), upstream, Map.of(), false, false, 0);
                    result = mustGiveWay.getAsBoolean()
                            ? Optional.empty()
                            : runBundle(new Assignment(++lastBundle, machine, bundle), mustGiveWay);
                    if (result.isEmpty()) {
                        return result;
                    }
                    sources.add(new Edition.Source(task % 2 == 0 ? machine : remote, lastBundle, bundle.tasks()));
                }
                upstream = new Edition(0, ByteString.EMPTY, sources);
            }
            return result;
        } finally {
            shuffleFiles.forEach(bundle -> blocks.delete(SERIAL, bundle));
            shuffleFiles.clear();
            jobs.forget(serial -> true);
            store.outputs().deleteAll(job.id());
        }
    }

    /** Returns nothing if the task gave way instead of waiting for a block. */
    private Optional<TaskResult> runBundle(Assignment assignment, BooleanSupplier mustGiveWay) throws IOException {
        shuffleFiles.add(assignment.id());
        Report report;
        try (KernelComputer computer = new KernelComputer(store, jobs, false, Optional.empty())) {
            report = new BundleRun(assignment, blocks, computer, new Progress(), holder -> mustGiveWay.getAsBoolean())
                    .run();
        }
        Outcome outcome = ((Report.Ran) report).outcomes().get(0);
        if (outcome instanceof Outcome.Computed computed) {
            return Optional.of(computed.attempt().getResult());
        }
        if (mustGiveWay.getAsBoolean()) {
            return Optional.empty();
        }
        throw new IOException(
                outcome instanceof Outcome.Fruitless failed
                        ? failed.attempt().getTrouble().getDescription()
                                + failed.attempt().getDetail()
                        : "a task ended with " + outcome);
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
