package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.io.OutputStream;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;

/** What checking input costs, on one thread and a file in the page cache. Takes an empty folder to use as its store. */
public final class ReadBenchmark {
    private static final long FILE_BYTES = 1L << 30;
    private static final int ROUNDS = 7;

    private interface Pass {
        void run() throws IOException;
    }

    private ReadBenchmark() {}

    public static void main(String[] arguments) throws IOException {
        Path folder = Path.of(arguments[0]);
        try (OutputStream out = Files.newOutputStream(
                Files.createDirectories(folder.resolve("in")).resolve("f"))) {
            for (int block = 0; block < FILE_BYTES >> 20; block++) {
                out.write(Fixtures.randomBytes(1 << 20, block));
            }
        }
        Volume volume = new LocalVolume(folder);
        Inputs inputs = new Store(volume, Fixtures.KEY).inputs();
        ManifestFile file = inputs.index("f", FILE_BYTES, List.of(inputs.hash("in", "f", 0, FILE_BYTES)));
        byte[] buffer = new byte[4 * CHUNK_BYTES];
        Pass checked = () -> {
            try (InputFile input = inputs.open("in", file)) {
                for (long at = 0; at < FILE_BYTES; ) {
                    at += input.read(at, buffer, 0, buffer.length);
                }
            }
        };
        measure("unchecked read", () -> {
            try (Volume.Source source = volume.open("in/f")) {
                for (long at = 0; at < FILE_BYTES; ) {
                    at += source.read(at, buffer, 0, buffer.length);
                }
            }
        });
        measure("read checked by keyed tag", checked);
        try (InputFile input = inputs.open("in", file)) {
            inputs.restoreIndex(file, input.chunkDigests().orElseThrow());
        }
        measure("read checked by SHA-256", checked);
        measure("survey (both sums)", () -> inputs.hash("in", "f", 0, FILE_BYTES));
    }

    private static void measure(String name, Pass pass) throws IOException {
        double[] costs = new double[ROUNDS];
        for (int round = 0; round < ROUNDS; round++) {
            long before = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            pass.run();
            // Nanoseconds per byte are seconds per GB.
            costs[round] =
                    (double) (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - before) / FILE_BYTES;
        }
        Arrays.sort(costs);
        System.out.printf(
                Locale.ROOT,
                "%-26s %.3f core-s per GB (%.3f to %.3f)%n",
                name,
                costs[ROUNDS / 2],
                costs[0],
                costs[ROUNDS - 1]);
    }
}
