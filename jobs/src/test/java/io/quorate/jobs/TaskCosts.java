package io.quorate.jobs;

import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.generator.Night;
import io.quorate.generator.NightFile;
import io.quorate.generator.NightKind;
import io.quorate.kernel.FaultHook;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import io.quorate.kernel.InputFiles;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Resources;
import io.quorate.kernel.Split;
import io.quorate.kernel.TaskOutput;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.EOFException;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Measures one task of each round at the size that it has in a night of 60 TB. See docs/scale.md. */
final class TaskCosts {
    private static final long NIGHT_BYTES = 60_000_000_000_000L;
    private static final int MAPS = 90_000;
    private static final int PARTITIONS = 4_000;
    private static final int RUNS = 3;
    // What the engine gives a task that has 4 GB.
    private static final long MEMORY_BYTES = 1L << 30;

    private final Path scratch;
    private final Resources resources;

    private TaskCosts(Path scratch) {
        this.scratch = scratch;
        this.resources = new Resources(MEMORY_BYTES, scratch, false, FaultHook.NONE, () -> {});
    }

    /** The arguments are an empty folder, and how many of a partition's 90,000 segments to merge. */
    public static void main(String[] arguments) throws Exception {
        TaskCosts costs = new TaskCosts(Path.of(arguments[0]));
        costs.measureMaps();
        costs.measureReduce(Integer.parseInt(arguments[1]));
        costs.measureLaterRounds();
    }

    private void measureMaps() throws Exception {
        Night night = Night.of(NightKind.ORDINARY, NIGHT_BYTES, 1, NIGHT_BYTES / MAPS);
        LoadedJob job = settlement(PARTITIONS);
        Path input = scratch.resolve("split");
        Path output = scratch.resolve("segments");
        MessageDigest sha256 = MessageDigest.getInstance("SHA-256");
        for (int run = 0; run < RUNS; run++) {
            try (OutputStream out = Files.newOutputStream(input)) {
                night.files().get(run * MAPS / RUNS).writeTo(out);
            }
            dropFromPageCache(input);
            long length = Files.size(input);
            try (RandomAccessFile file = new RandomAccessFile(input.toFile(), "r")) {
                InputFiles checked = new OneFile(length, (position, target, offset, count) -> {
                    file.seek(position);
                    file.readFully(target, offset, count);
                    sha256.update(target, offset, count);
                });
                time("map", length, () -> {
                    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(output), 1 << 17)) {
                        for (Frame piece : drain(job.map(0, checked, new Split(0, 0, length), resources))) {
                            out.write(piece.bytes());
                        }
                    }
                    return Files.size(output);
                });
            }
        }
        Files.delete(input);
        Files.delete(output);
    }

    /** One partition of the night is like all of a night that is 4,000 times smaller, in as many maps. */
    private void measureReduce(int segments) throws Exception {
        long bytesPerMap = NIGHT_BYTES / PARTITIONS / MAPS;
        LoadedJob job = settlement(1);
        Path input = scratch.resolve("partition");
        try (DataOutputStream out = new DataOutputStream(new BufferedOutputStream(Files.newOutputStream(input)))) {
            List<NightFile> files = Night.of(NightKind.ORDINARY, bytesPerMap * segments, 1, bytesPerMap)
                    .files();
            IntStream.range(0, files.size()).parallel().forEach(task -> save(map(job, task, files.get(task)), out));
        }
        for (int run = 0; run < RUNS; run++) {
            dropScratchFromPageCache();
            try (DataInputStream in =
                    new DataInputStream(new BufferedInputStream(new FileInputStream(input.toFile()), 1 << 17))) {
                time("reduce", Files.size(input), () -> bytesOf(drain(job.reduce(0, 1, 0, coldSource(in), resources))));
            }
        }
        Files.delete(input);
    }

    private static synchronized void save(List<Frame> pieces, DataOutputStream out) {
        try {
            for (Frame piece : pieces) {
                out.writeInt(piece.task());
                out.writeInt(piece.length());
                out.write(piece.bytes());
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** At its end the spills are synced and dropped too, so that the merge reads them from the disk. */
    private FrameSource coldSource(DataInputStream in) {
        byte[] buffer = new byte[1 << 20];
        return () -> {
            int task;
            try {
                task = in.readInt();
            } catch (EOFException end) {
                dropScratchFromPageCache();
                return null;
            }
            int length = in.readInt();
            in.readFully(buffer, 0, length);
            return new Frame(task, 0, buffer, 0, length);
        };
    }

    /** Their real input cannot be made without the whole night, so this gives a cost for each byte. */
    private void measureLaterRounds() throws Exception {
        LoadedJob job = settlement(PARTITIONS);
        List<NightFile> files = Night.of(NightKind.ORDINARY, 4L << 30, 1).files();
        List<Frame> mapped = new ArrayList<>();
        for (int task = 0; task < files.size(); task++) {
            mapped.addAll(map(job, task, files.get(task)));
        }
        List<Frame> partials = reduceAll(job, 1, byPartition(mapped));
        Map<Integer, List<Frame>> input = byPartition(partials);
        List<Frame> subtotals = reduceAll(job, 2, input);
        for (int run = 0; run < RUNS; run++) {
            time("all subtotals", bytesOf(partials), () -> bytesOf(reduceAll(job, 2, input)));
            time(
                    "last reduce",
                    bytesOf(subtotals),
                    () -> job.reduceLast(0, sourceOf(subtotals), OutputStream.nullOutputStream(), resources)
                            .outputBytes());
        }
    }

    private static Map<Integer, List<Frame>> byPartition(List<Frame> pieces) {
        return pieces.stream().collect(Collectors.groupingBy(Frame::partition));
    }

    private List<Frame> reduceAll(LoadedJob job, int round, Map<Integer, List<Frame>> input) throws Exception {
        List<Frame> output = new ArrayList<>();
        for (int partition : input.keySet()) {
            output.addAll(drain(job.reduce(partition, round, partition, sourceOf(input.get(partition)), resources)));
        }
        return output;
    }

    private List<Frame> map(LoadedJob job, int task, NightFile file) {
        try {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            long length = file.writeTo(text);
            byte[] bytes = text.toByteArray();
            InputFiles dataset = new OneFile(
                    length,
                    (position, target, offset, count) ->
                            System.arraycopy(bytes, (int) position, target, offset, count));
            return drain(job.map(task, dataset, new Split(0, 0, length), resources));
        } catch (IOException | JobFailure e) {
            throw new IllegalStateException("cannot map a generated file", e);
        }
    }

    private static void time(String task, long inputBytes, Callable<Long> work) throws Exception {
        long wallNanos = System.nanoTime();
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long outputBytes = work.call();
        System.out.printf(
                "%-13s %,13d bytes in, %,11d out, %6.2f s on its core, %6.2f s in all%n",
                task,
                inputBytes,
                outputBytes,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuNanos) / 1e9,
                (System.nanoTime() - wallNanos) / 1e9);
    }

    private void dropScratchFromPageCache() throws IOException {
        try (Stream<Path> files = Files.list(scratch)) {
            for (Path file : files.toList()) {
                dropFromPageCache(file);
            }
        }
    }

    private static void dropFromPageCache(Path file) throws IOException {
        String[] command = {"dd", "of=" + file, "oflag=nocache", "conv=notrunc,fdatasync", "count=0", "status=none"};
        if (new ProcessBuilder(command).inheritIO().start().onExit().join().exitValue() != 0) {
            throw new IOException("dd could not drop " + file + " from the page cache");
        }
    }

    private static LoadedJob settlement(int partitions) {
        Plan plan = new Settlement().plan(new Parameters(Map.of()));
        return new LoadedJob(plan, plan.partitions(partitions), Map.of());
    }

    private static List<Frame> drain(TaskOutput output) throws IOException, JobFailure {
        List<Frame> pieces = new ArrayList<>();
        try (output) {
            for (Frame piece = output.next(); piece != null; piece = output.next()) {
                pieces.add(new Frame(piece.task(), piece.partition(), piece.toArray(), 0, piece.length()));
            }
        }
        return pieces;
    }

    private static FrameSource sourceOf(List<Frame> pieces) {
        Iterator<Frame> each = pieces.iterator();
        return () -> each.hasNext() ? each.next() : null;
    }

    private static long bytesOf(List<Frame> pieces) {
        return pieces.stream().mapToLong(Frame::length).sum();
    }

    private interface Reader {
        void read(long positionBytes, byte[] target, int offset, int length) throws IOException;
    }

    private record OneFile(long length, Reader reader) implements NumberedFiles {
        @Override
        public int files() {
            return 1;
        }

        @Override
        public long lengthBytes(int file) {
            return length;
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
            reader.read(positionBytes, target, offset, length);
        }
    }
}
