package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.kernel.FaultHook;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.PartSink;
import io.quorate.kernel.Resources;
import io.quorate.kernel.Split;
import io.quorate.kernel.TaskOutcome;
import io.quorate.kernel.TaskOutput;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntFunction;

/** Runs all of a job's tasks in turn, with the files and the segments in memory. */
final class LocalRun {
    private final List<List<TaskOutcome>> outcomes = new ArrayList<>();
    private final List<byte[]> parts = new ArrayList<>();
    private final Map<String, ByteArrayOutputStream> folders = new TreeMap<>();
    private final List<Map<Integer, List<Frame>>> inputs = new ArrayList<>();
    private Map<Integer, List<Frame>> shuffle = new HashMap<>();
    private int tasks;

    record MemoryDataset(List<byte[]> contents, IntFunction<String> paths) implements NumberedFiles {
        MemoryDataset(List<byte[]> contents) {
            this(contents, Integer::toString);
        }

        @Override
        public String path(int file) {
            return paths.apply(file);
        }

        @Override
        public int files() {
            return contents.size();
        }

        @Override
        public long lengthBytes(int file) {
            return contents.get(file).length;
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) {
            System.arraycopy(contents.get(file), (int) positionBytes, target, offset, length);
        }
    }

    LocalRun(Job job, List<byte[]> files, int partitions, int splitBytes) throws IOException, JobFailure {
        this(job, files, partitions, splitBytes, 64 << 20);
    }

    LocalRun(Job job, List<byte[]> files, int partitions, int splitBytes, long memoryBytes)
            throws IOException, JobFailure {
        this(job, files, partitions, splitBytes, memoryBytes, List.of(List.of(0)));
    }

    /** Each scan lists the stripes that share it. The maps' outcomes are ordered by split, then by scan. */
    LocalRun(Job job, List<byte[]> files, int partitions, int splitBytes, long memoryBytes, List<List<Integer>> scans)
            throws IOException, JobFailure {
        this(job, new MemoryDataset(files), partitions, splitBytes, memoryBytes, scans);
    }

    LocalRun(
            Job job, MemoryDataset dataset, int partitions, int splitBytes, long memoryBytes, List<List<Integer>> scans)
            throws IOException, JobFailure {
        List<byte[]> files = dataset.contents();
        Plan plan = job.plan(new Parameters(Map.of()));
        List<Integer> sizes = plan.partitions(partitions);
        int stripes = scans.stream().mapToInt(List::size).sum();
        LoadedJob loaded = new LoadedJob(plan, sizes, stripes, Map.of());
        Path scratch = Path.of(System.getProperty("java.io.tmpdir"));
        Resources resources = new Resources(memoryBytes, scratch, false, FaultHook.NONE, () -> {});

        outcomes.add(new ArrayList<>());
        for (int file = 0; file < files.size(); file++) {
            for (long offset = 0; offset == 0 || offset < files.get(file).length; offset += splitBytes) {
                for (List<Integer> scan : scans) {
                    keep(0, loaded.map(tasks, dataset, List.of(new Split(file, offset, splitBytes)), scan, resources));
                }
                tasks++;
            }
        }
        for (int round = 1; round <= sizes.size(); round++) {
            Map<Integer, List<Frame>> input = shuffle;
            inputs.add(input);
            shuffle = new HashMap<>();
            outcomes.add(new ArrayList<>());
            for (int partition = 0; partition < stripes * sizes.get(round - 1); partition++) {
                Iterator<Frame> pieces =
                        input.getOrDefault(partition, List.of()).iterator();
                FrameSource source = () -> pieces.hasNext() ? pieces.next() : null;
                if (round < sizes.size()) {
                    keep(round, loaded.reduce(tasks++, round, partition, source, dataset, resources));
                } else {
                    ByteArrayOutputStream part = new ByteArrayOutputStream();
                    PartSink sink = (folder, bytes, offset, length) -> (folder.isEmpty()
                                    ? part
                                    : folders.computeIfAbsent(folder, unused -> new ByteArrayOutputStream()))
                            .write(bytes, offset, length);
                    outcomes.get(round).add(loaded.reduceLast(partition, source, sink, resources));
                    parts.add(part.toByteArray());
                }
            }
        }
    }

    List<byte[]> parts() {
        return parts;
    }

    /** Each folder's lines, of all parts in order. */
    Map<String, List<String>> folders() {
        Map<String, List<String>> lines = new TreeMap<>();
        folders.forEach((folder, bytes) ->
                lines.put(folder, bytes.toString(UTF_8).lines().toList()));
        return lines;
    }

    byte[] result() {
        ByteArrayOutputStream joined = new ByteArrayOutputStream();
        parts.forEach(joined::writeBytes);
        return joined.toByteArray();
    }

    int rounds() {
        return outcomes.size() - 1;
    }

    /** Round 0 is the maps. */
    List<TaskOutcome> outcomes(int round) {
        return outcomes.get(round);
    }

    long outputBytes(int round) {
        return outcomes(round).stream().mapToLong(TaskOutcome::outputBytes).sum();
    }

    /** The last byte tells a brief trailer. */
    private static int recordsLengthOf(Frame piece) {
        ByteBuffer bytes = ByteBuffer.wrap(piece.bytes()).order(ByteOrder.LITTLE_ENDIAN);
        int end = piece.length();
        return bytes.get(end - 1) == 0x78 ? bytes.getInt(end - 8) & 0xFF_FFFF : bytes.getInt(end - 17 + 4);
    }

    /** Of its pieces before they were packed. Each counts with a whole trailer, of 17 bytes. */
    long inputBytes(int round, int partition) {
        return inputs.get(round - 1).get(partition).stream()
                .mapToLong(piece -> recordsLengthOf(piece) + 17)
                .sum();
    }

    private void keep(int round, TaskOutput output) throws IOException, JobFailure {
        try (output) {
            for (Frame piece = output.next(); piece != null; piece = output.next()) {
                shuffle.computeIfAbsent(piece.partition(), partition -> new ArrayList<>())
                        .add(new Frame(piece.task(), piece.partition(), piece.toArray(), 0, piece.length()));
            }
            outcomes.get(round).addAll(output.outcomes());
        }
    }
}
