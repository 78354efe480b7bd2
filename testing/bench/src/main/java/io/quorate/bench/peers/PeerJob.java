package io.quorate.bench.peers;

import io.quorate.api.Bytes;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.bench.data.Lines;
import io.quorate.bench.data.Workload;
import io.quorate.jobs.Settlement;
import io.quorate.jobs.Sort;
import io.quorate.jobs.WordCount;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.Serializable;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;

/**
 * A built-in job as the peers run it: with its own parser, combiner and reducers, so that only the
 * runtimes differ.
 *
 * @param bySet whether settlement is one round keyed by netting set, or two of which the first is keyed by payment
 * @param boundaries the first lines of the sort's partitions after the first
 */
record PeerJob(String name, boolean bySet, int partitions, List<byte[]> boundaries) implements Serializable {
    static final int CORES = Runtime.getRuntime().availableProcessors();

    private static final long INPUT_BYTES_PER_PARTITION = 256 << 20;
    private static final int SAMPLES = 2_000;
    private static final int SAMPLE_BYTES = 1_024;

    static PeerJob of(String name, boolean bySet, Path input) throws IOException {
        List<Path> files = Lines.filesIn(input);
        long sizeBytes = 0;
        for (Path file : files) {
            sizeBytes += Files.size(file);
        }
        int partitions = CORES * (int) Math.max(2, Math.round((double) sizeBytes / INPUT_BYTES_PER_PARTITION / CORES));
        return new PeerJob(name, bySet, partitions, name.equals(Workload.SORT) ? sample(files, partitions) : List.of());
    }

    /** Combining the settlement job's or the sort's nearly unique keys would only cost time. */
    boolean combinesInMaps() {
        return name.equals(Workload.WORD_COUNT);
    }

    Plan plan() {
        Parameters none = new Parameters(Map.of());
        if (name.equals(Workload.WORD_COUNT)) {
            return new WordCount().plan(none);
        }
        if (name.equals(Workload.SORT)) {
            Plan plan = new Sort().plan(none);
            return withRounds(plan, plan.rounds().get(0).partitionedBy(ranges()));
        }
        Plan plan = new Settlement().plan(none);
        Round match = plan.rounds().get(0);
        Round net = plan.rounds().get(plan.rounds().size() - 1);
        return bySet
                ? withRounds(plan, MatchAndNet.round(match, net))
                : withRounds(plan, match, net.inPartitions(CORES));
    }

    int partitionsOf(int round) {
        return plan().partitions(partitions).get(round);
    }

    private static Plan withRounds(Plan plan, Round... rounds) {
        return plan.withRounds(List.of(rounds));
    }

    private Partitioner ranges() {
        List<Bytes> starts = boundaries.stream().map(Bytes::of).toList();
        return (key, unused) -> Math.abs(Collections.binarySearch(starts, key) + 1);
    }

    private static List<byte[]> sample(List<Path> files, int partitions) throws IOException {
        SplittableRandom random = new SplittableRandom(0);
        List<Bytes> lines = new ArrayList<>();
        while (lines.size() < SAMPLES) {
            Path path = files.get(random.nextInt(files.size()));
            try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "r")) {
                byte[] bytes = new byte[SAMPLE_BYTES];
                file.seek(random.nextLong(file.length() + 1));
                Bytes text = new Bytes().view(bytes, 0, Math.max(0, file.read(bytes)));
                int start = Math.min(text.find((byte) '\n', 0) + 1, text.length());
                lines.add(new Bytes().viewPart(text, start, text.find((byte) '\n', start)));
            }
        }
        Collections.sort(lines);
        List<byte[]> boundaries = new ArrayList<>();
        for (int partition = 1; partition < partitions; partition++) {
            boundaries.add(lines.get(partition * SAMPLES / partitions).toArray());
        }
        return boundaries;
    }
}
