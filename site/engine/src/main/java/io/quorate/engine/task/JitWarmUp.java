package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.api.BytesBuilder;
import io.quorate.api.simd.LoopChoice;
import io.quorate.engine.model.MachineInfo;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.Specification;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs tiny made-up jobs on an idle machine, so that the kernel is compiled before real work comes. They go through the
 * very classes that real tasks use, since compiled code is specialised to the classes that it has met.
 */
final class JitWarmUp {
    private static final Logger LOG = LoggerFactory.getLogger(JitWarmUp.class);

    private static final int LINES = 120_000;
    private static final int SHORTEST_LINE_BYTES = 16;
    private static final int LONGEST_LINE_BYTES = 200;
    private static final int MAPS = 12;
    private static final int STRIPES = 3;
    // With so many a striped job has segments of about 15 records, as a large site has.
    private static final int MANY_PARTITIONS = 200;
    // More segments than the kernel merges, so that it sorts in slices. Only for one partition, where they cost least.
    private static final int MANY_MAPS = 72;
    // From segments of several pieces down to many small ones.
    private static final List<Integer> PARTITIONS = List.of(2, 64, 1, 8);

    /** Every fourth job follows a preparation in a large site's shape: long maps of a new file, with a few records in each segment. */
    private static final int JOBS_PER_PREPARATION = 4;

    private static final int PREPARED_MAPS = 4;
    private static final int PREPARED_PARTITIONS = 700;

    private final Path folder;
    private BuiltInJob job;

    JitWarmUp(Path folder) {
        this.folder = folder;
    }

    /**
     * Runs one of a series of jobs, and returns whether it went well. One that goes wrong harms nothing.
     *
     * @param number counts from zero, and chooses the job's shape
     * @param mustGiveWay whether real work has come. The job then ends with its current task, and counts as run
     */
    synchronized boolean run(int number, boolean isLast, MachineInfo machine, BooleanSupplier mustGiveWay) {
        try {
            if (number == 0) {
                LoopChoice.chooseSoon();
                job = new BuiltInJob(folder, WarmUpJob.class, JitWarmUp::writeLines);
            }
            if ((number + 1) % JOBS_PER_PREPARATION == 0) {
                job.prepare(preparation(), machine, mustGiveWay);
            }
            job.run(specificationOf(number), machine, mustGiveWay);
            if (isLast) {

                clearAway();
                LOG.info("The warm-up is over");
            }
            return true;
        } catch (IOException | RuntimeException e) {
            LOG.warn("The warm-up ends early, so this machine's first job will be slower", e);
            clearAway();
            return false;
        }
    }

    private Specification.Builder preparation() {
        return job.specification(PREPARED_MAPS)
                .setStripes(STRIPES)
                .addAllStripeStarts(IntStream.range(1, STRIPES)
                        .mapToObj(stripe -> ByteString.copyFrom(new BytesBuilder()
                                .appendLong(0)
                                .appendLong(WarmUpJob.SETS * stripe / STRIPES)
                                .toArray()))
                        .toList())
                .addPartitions(PREPARED_PARTITIONS)
                .addPartitions(1);
    }

    private Specification specificationOf(int number) {
        int partitions = PARTITIONS.get(number % PARTITIONS.size());
        int maps = partitions == 1 ? MANY_MAPS : MAPS;
        // Only the first shape declares stripes, so that the compiler can still inline a real job's stripe key.
        boolean striped = number % WarmUpJob.SHAPES == 0 && partitions != PARTITIONS.get(1);
        if (striped && partitions == PARTITIONS.get(3)) {
            partitions = MANY_PARTITIONS;
        }
        return job.specification(maps)
                .setStripes(striped ? STRIPES : 0)
                .addParameters(Parameter.newBuilder()
                        .setName(WarmUpJob.SHAPE)
                        .setValue(Integer.toString(number % WarmUpJob.SHAPES)))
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
            LOG.debug("The warm-up's files stay until the executor's folder is deleted", e);
        }
    }
}
