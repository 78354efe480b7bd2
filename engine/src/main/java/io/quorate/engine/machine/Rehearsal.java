package io.quorate.engine.machine;

import com.google.protobuf.ByteString;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.OpenedJob;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Scene;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Specification;
import io.quorate.store.ChunkSums;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays one machine's scenes. They go through the very classes that real tasks use, since compiled code is specialised
 * to the classes that it has met; but in a store of their own, in the scratch folder, and unseen by fault injection.
 * One scene at a time.
 */
final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    /** Real jobs' serials start at one. */
    private static final int SERIAL = 0;

    /** Shuffle files are known by their bundles' numbers, and no engine lives to count this far. */
    private static final long FIRST_BUNDLE = 1L << 35;

    private static final String ROOT = "rehearsal";
    private static final String FILE = "lines";
    private static final int LINES = 120_000;
    private static final int SHORTEST_LINE_BYTES = 16;
    private static final int LONGEST_LINE_BYTES = 200;
    private static final int MAPS = 12;
    // More segments than the kernel merges, so that it sorts in slices. Only for one partition, where they cost least.
    private static final int MANY_MAPS = 72;
    // From segments of several pieces down to many small ones, which get the code for each block compiled.
    private static final List<Integer> PARTITIONS = List.of(2, 64, 1, 8);

    private final BlockStore blocks;
    private final Path folder;
    private final List<Long> shuffleFiles = new ArrayList<>();
    private Store store;
    private LocalJobs jobs;
    private Specification common;
    private long inputBytes;
    private long lastBundle = FIRST_BUNDLE;

    Rehearsal(BlockStore blocks, Path folder) {
        this.blocks = blocks;
        this.folder = folder;
    }

    /**
     * A scene that goes wrong is the last, and harms nothing.
     *
     * @param mustGiveWay whether real work has come. The scene then ends with its current task, and counts as played
     */
    synchronized Report play(Scene scene, Machine machine, BooleanSupplier mustGiveWay) {
        long startNanos = System.nanoTime();
        try {
            if (scene.number() == 0) {
                prepare();
            }
            runJob(new OpenedJob(SERIAL, ROOT, specificationOf(scene), ROOT), machine, mustGiveWay);
            if (scene.isLast()) {
                clearAway();
                LOG.info("The rehearsal is over");
            }
            return new Report.Ran(List.of(), TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
        } catch (IOException | RuntimeException e) {
            LOG.warn("The rehearsal ends early, so this machine's first job will be slower", e);
            clearAway();
            return new Report.Skipped();
        }
    }

    private Specification specificationOf(Scene scene) {
        int partitions = PARTITIONS.get(scene.number() % PARTITIONS.size());
        int maps = partitions == 1 ? MANY_MAPS : MAPS;
        return common.toBuilder()
                .setSplitBytes(inputBytes / maps + 1)
                .setMaps(maps)
                .addParameters(Parameter.newBuilder()
                        .setName(RehearsalJob.SHAPE)
                        .setValue(Integer.toString(scene.number() % RehearsalJob.SHAPES)))
                .addPartitions(partitions)
                .addPartitions(1)
                .build();
    }

    private void runJob(OpenedJob job, Machine machine, BooleanSupplier mustGiveWay) throws IOException {
        // Under another executor's name, this machine's own blocks are fetched through the network.
        Machine remote = new Machine(ROOT, machine.name(), machine.host(), machine.blockPort(), machine.cores());
        try {
            // The scan is what keeps a loader for the next scene.
            jobs.of(job).mayShareJvm();
            Edition upstream = Edition.EMPTY;
            for (int round = 0; round <= job.layout().lastRound(); round++) {
                List<Edition.Source> sources = new ArrayList<>();
                for (int task = job.layout().first(round); task < job.layout().end(round); task++) {
                    Bundle bundle = new Bundle(job, round, List.of(task), upstream, Map.of(), false, false, 0);
                    if (mustGiveWay.getAsBoolean()
                            || !runBundle(new Assignment(++lastBundle, machine, bundle), mustGiveWay)) {
                        return;
                    }
                    sources.add(new Edition.Source(task % 2 == 0 ? machine : remote, lastBundle, bundle.tasks()));
                }
                upstream = new Edition(0, ByteString.EMPTY, sources);
            }
        } finally {
            shuffleFiles.forEach(bundle -> blocks.delete(SERIAL, bundle));
            shuffleFiles.clear();
            jobs.forget(serial -> true);
            store.outputs().deleteAll(job.id());
        }
    }

    /** Returns false if the task gave way instead of waiting for a block. */
    private boolean runBundle(Assignment assignment, BooleanSupplier mustGiveWay) throws IOException {
        shuffleFiles.add(assignment.id());
        Report report;
        try (KernelComputer computer = new KernelComputer(store, jobs, false, Optional.empty())) {
            report = new BundleRun(assignment, blocks, computer, new Progress(), holder -> mustGiveWay.getAsBoolean())
                    .run();
        }
        boolean computed = report instanceof Report.Ran ran && ran.outcomes().get(0) instanceof Outcome.Computed;
        if (!computed && !mustGiveWay.getAsBoolean()) {
            throw new IOException("a task ended with " + report);
        }
        return computed;
    }

    private void prepare() throws IOException {
        store = Store.open(folder.resolve("store").toString(), Map.of(), StoreKey.random());
        jobs = new LocalJobs(store, folder);
        Path input =
                Files.createDirectories(folder.resolve("store").resolve(ROOT)).resolve(FILE);
        writeLines(input);
        inputBytes = Files.size(input);
        ChunkSums sums = store.inputs().hash(ROOT, FILE, 0, inputBytes);
        Manifest manifest = Manifest.newBuilder()
                .addFiles(store.inputs().index(FILE, inputBytes, List.of(sums)))
                .build();
        common = Specification.newBuilder()
                .setDataset(ROOT)
                .setManifestDigest(store.blobs().put(manifest.toByteString()))
                .setCodeDigest(store.blobs().put(jar()))
                .setClassName(RehearsalJob.class.getName())
                .build();
    }

    /** Lines of random letters. Each beginning occurs about twice, far apart, and half of those lines are equal. */
    private static void writeLines(Path file) throws IOException {
        SplittableRandom random = new SplittableRandom(0);
        byte[] letters = new byte[LINES / 2 + LONGEST_LINE_BYTES];
        for (int index = 0; index < letters.length; index++) {
            letters[index] = (byte) random.nextInt('a', 'z' + 1);
        }
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(file))) {
            for (int line = 0; line < LINES; line++) {
                int start = random.nextInt(LINES / 2);
                int extra = (start + random.nextInt(2)) % (LONGEST_LINE_BYTES - SHORTEST_LINE_BYTES);
                out.write(letters, start, SHORTEST_LINE_BYTES + extra);
                out.write('\n');
            }
        }
    }

    private static ByteString jar() throws IOException {
        String name = RehearsalJob.class.getName().replace('.', '/') + ".class";
        ByteString.Output bytes = ByteString.newOutput();
        try (ZipOutputStream zip = new ZipOutputStream(bytes);
                InputStream classFile = RehearsalJob.class.getResourceAsStream("/" + name)) {
            zip.putNextEntry(new ZipEntry(name));
            classFile.transferTo(zip);
        }
        return bytes.toByteString();
    }

    /** The loaders stay: unloading their classes would throw away compiled code that refers to them. */
    private void clearAway() {
        try {
            LocalJobs.deleteFolder(folder);
        } catch (IOException e) {
            LOG.debug("The rehearsal's files stay until the executor's folder is deleted", e);
        }
    }
}
