package io.quorate.jobs;

import io.quorate.api.Parameters;
import io.quorate.generator.Night;
import io.quorate.generator.NightFile;
import io.quorate.generator.NightKind;
import io.quorate.kernel.Dataset;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import io.quorate.kernel.Resources;
import io.quorate.kernel.Split;
import io.quorate.kernel.Tamper;
import io.quorate.kernel.TaskOutput;
import java.io.BufferedOutputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;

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
        this.resources = new Resources(MEMORY_BYTES, scratch, false, Tamper.NONE, () -> {});
    }

    /** The arguments are an empty folder, and how many of a partition's 90,000 segments to merge. */
    public static void main(String[] arguments) throws Exception {
        TaskCosts costs = new TaskCosts(Path.of(arguments[0]));
        costs.measureMaps();
        costs.measureReduce(Integer.parseInt(arguments[1]));
        costs.measureLastReduce();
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
                Dataset checked = new OneFile(length, (position, target, offset, count) -> {
                    file.seek(position);
                    file.readFully(target, offset, count);
                    sha256.update(target, offset, count);
                });
                time("map", length, () -> {
                    try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(output), 1 << 17)) {
                        for (Piece piece : drain(job.map(0, checked, new Split(0, 0, length), resources))) {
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
        List<Piece> input = mapAll(job, Night.of(NightKind.ORDINARY, bytesPerMap * segments, 1, bytesPerMap));
        for (int run = 0; run < RUNS; run++) {
            time("reduce", bytesOf(input), () -> bytesOf(drain(job.reduce(0, 1, 0, sourceOf(input), resources))));
        }
    }

    /** Its real input cannot be made without the whole night, so this gives a cost for each byte. */
    private void measureLastReduce() throws Exception {
        LoadedJob job = settlement(PARTITIONS);
        List<List<Piece>> byPartition = IntStream.range(0, PARTITIONS)
                .<List<Piece>>mapToObj(any -> new ArrayList<>())
                .toList();
        mapAll(job, Night.of(NightKind.ORDINARY, 4L << 30, 1))
                .forEach(piece -> byPartition.get(piece.partition()).add(piece));
        List<Piece> input = new ArrayList<>();
        for (int partition = 0; partition < PARTITIONS; partition++) {
            input.addAll(drain(job.reduce(partition, 1, partition, sourceOf(byPartition.get(partition)), resources)));
        }
        for (int run = 0; run < RUNS; run++) {
            time(
                    "last reduce",
                    bytesOf(input),
                    () -> job.reduceLast(0, sourceOf(input), OutputStream.nullOutputStream(), resources)
                            .outputBytes());
        }
    }

    private List<Piece> mapAll(LoadedJob job, Night night) throws IOException, JobFailure {
        List<Piece> pieces = new ArrayList<>();
        int task = 0;
        for (NightFile file : night.files()) {
            ByteArrayOutputStream text = new ByteArrayOutputStream();
            long length = file.writeTo(text);
            byte[] bytes = text.toByteArray();
            Dataset dataset = new OneFile(
                    length,
                    (position, target, offset, count) ->
                            System.arraycopy(bytes, (int) position, target, offset, count));
            pieces.addAll(drain(job.map(task++, dataset, new Split(0, 0, length), resources)));
        }
        return pieces;
    }

    private static void time(String task, long inputBytes, Callable<Long> work) throws Exception {
        long wallNanos = System.nanoTime();
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        long outputBytes = work.call();
        System.out.printf(
                "%-11s %,13d bytes in, %,11d out, %6.2f s on its core, %6.2f s in all%n",
                task,
                inputBytes,
                outputBytes,
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuNanos) / 1e9,
                (System.nanoTime() - wallNanos) / 1e9);
    }

    private static void dropFromPageCache(Path file) throws IOException, InterruptedException {
        String[] command = {"dd", "of=" + file, "oflag=nocache", "conv=notrunc,fdatasync", "count=0", "status=none"};
        if (new ProcessBuilder(command).inheritIO().start().waitFor() != 0) {
            throw new IOException("dd could not drop " + file + " from the page cache");
        }
    }

    private static LoadedJob settlement(int partitions) {
        return new LoadedJob(new Settlement().plan(new Parameters(Map.of())), List.of(partitions, 1), Map.of());
    }

    private static List<Piece> drain(TaskOutput output) throws IOException, JobFailure {
        List<Piece> pieces = new ArrayList<>();
        try (output) {
            for (Piece piece = output.next(); piece != null; piece = output.next()) {
                pieces.add(new Piece(piece.task(), piece.partition(), piece.toArray(), 0, piece.length()));
            }
        }
        return pieces;
    }

    private static PieceSource sourceOf(List<Piece> pieces) {
        Iterator<Piece> each = pieces.iterator();
        return () -> each.hasNext() ? each.next() : null;
    }

    private static long bytesOf(List<Piece> pieces) {
        return pieces.stream().mapToLong(Piece::length).sum();
    }

    private interface Reader {
        void read(long positionBytes, byte[] target, int offset, int length) throws IOException;
    }

    private record OneFile(long length, Reader reader) implements Dataset {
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
