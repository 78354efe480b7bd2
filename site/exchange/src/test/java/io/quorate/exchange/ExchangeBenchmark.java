package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkState;

import io.quorate.kernel.Frame;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Prints the speed and the cost of writing and pulling. Both ends run in this JVM, so a remote pull's core-seconds are
 * those of holder and reader together. Arguments: an empty folder, and the MiB of each case.
 */
final class ExchangeBenchmark {
    private static final int PARTITIONS = 1024;
    private static final int PIECE_BYTES = 64 * 1024;

    private ExchangeBenchmark() {}

    public static void main(String[] arguments) throws Exception {
        Path folder = Path.of(arguments[0]);
        long bytes = Long.parseLong(arguments[1]) << 20;
        byte[] source = new byte[64 << 20];
        byte[] target = new byte[source.length];
        for (int round = 0; round < 3; round++) {
            time("copy within the heap", 16L * source.length, () -> {
                for (int copy = 0; copy < 16; copy++) {
                    System.arraycopy(source, 0, target, 0, source.length);
                }
            });
        }
        for (int segmentBytes : List.of(1024, 256 * 1024)) {
            run(folder, "memory", bytes, segmentBytes, 2 * bytes, false);
            run(folder, "encrypted", bytes, segmentBytes, 2 * bytes, true);
            run(folder, "disk", bytes, segmentBytes, bytes / 4, false);
        }
    }

    private static void run(Path folder, String name, long bytes, int segmentBytes, long budgetBytes, boolean encrypts)
            throws Exception {
        try (Site site = new Site(folder)) {
            site.disks = Disk::new;
            site.budgetBytes = budgetBytes;
            site.encrypts = encrypts;
            Exchange holder = site.start("holder");
            Exchange reader = site.start("reader");
            int tasks = (int) (bytes / segmentBytes / PARTITIONS);
            for (int round = 0; round < 3; round++) {
                long owner = round;
                String label = "%s, segments of %d KiB, round %d: ".formatted(name, segmentBytes / 1024, round);
                List<Site.Written> outputs = IntStream.range(0, tasks)
                        .mapToObj(task -> new Site.Written(new OutputId(owner, task), task, 1, List.of()))
                        .toList();
                time(label + "write", bytes, () -> write(holder, outputs, segmentBytes));
                List<Holding> holdings = List.of(site.holding(holder.holder(), outputs));
                time(label + "local pull", bytes, () -> pull(holder, holdings, bytes));
                time(label + "remote pull", bytes, () -> pull(reader, holdings, bytes));
                holder.delete(any -> true);
            }
        }
    }

    private static void write(Exchange exchange, List<Site.Written> outputs, int segmentBytes) throws IOException {
        byte[] piece = new byte[Math.min(segmentBytes, PIECE_BYTES)];
        for (Site.Written output : outputs) {
            try (OutputWriter writer = exchange.open(output.id(), Kind.LIVE, 1)) {
                for (long done = 0; done < (long) PARTITIONS * segmentBytes; done += piece.length) {
                    writer.write(new Frame(output.task(), (int) (done / segmentBytes), piece, 0, piece.length));
                }
                writer.commit();
            }
        }
    }

    /** One pull for each partition, as reduces do. */
    private static void pull(Exchange exchange, List<Holding> holdings, long bytes) throws IOException {
        long pulled = 0;
        for (int partition = 0; partition < PARTITIONS; partition++) {
            try (Pull pull = exchange.pull(holdings, partition, partition + 1)) {
                for (Frame frame; (frame = pull.next(partition)) != null; ) {
                    pulled += frame.length();
                }
            }
        }
        checkState(pulled == bytes, "%s bytes came of %s", pulled, bytes);
    }

    private static void time(String what, long bytes, Site.Step step) throws Exception {
        Duration cpuBefore = cpu();
        long start = System.nanoTime();
        step.run();
        double nanos = (double) (System.nanoTime() - start);
        System.out.printf(
                "%-60s %6.2f GB/s %6.2f core-s/GB%n",
                what, bytes / nanos, (double) cpu().minus(cpuBefore).toNanos() / bytes);
    }

    static Duration cpu() {
        return ProcessHandle.current().info().totalCpuDuration().orElseThrow();
    }
}
