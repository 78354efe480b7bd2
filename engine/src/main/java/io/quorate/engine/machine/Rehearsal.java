package io.quorate.engine.machine;

import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Scene;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Specification;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Plays one machine's scenes. They go through the very classes that real tasks use, since compiled code is specialised
 * to the classes that it has met; but in a store of their own, in the scratch folder, and unseen by fault injection.
 * One scene at a time.
 */
final class Rehearsal {
    private static final Logger LOG = LoggerFactory.getLogger(Rehearsal.class);

    /** Shuffle files are known by their bundles' numbers, and no engine lives to count this far. */
    private static final long FIRST_BUNDLE = 1L << 35;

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
    private BuiltInJob job;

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
                job = new BuiltInJob(blocks, folder, FIRST_BUNDLE, RehearsalJob.class, Rehearsal::writeLines);
            }
            job.run(specificationOf(scene), machine, mustGiveWay);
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
        return job.specification(maps)
                .addParameters(Parameter.newBuilder()
                        .setName(RehearsalJob.SHAPE)
                        .setValue(Integer.toString(scene.number() % RehearsalJob.SHAPES)))
                .addPartitions(partitions)
                .addPartitions(1)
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

    /** The loaders stay: unloading their classes would throw away compiled code that refers to them. */
    private void clearAway() {
        try {
            LocalJobs.deleteFolder(folder);
        } catch (IOException e) {
            LOG.debug("The rehearsal's files stay until the executor's folder is deleted", e);
        }
    }
}
