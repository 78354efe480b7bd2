package io.quorate.acceptance.hadoop;

import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.GZIPOutputStream;

/** Makes the catalogue's input. A sale is a customer, a day, an amount and a note; customers and words are uneven. */
public final class Shop {
    private static final int FILES = 4;
    private static final int CUSTOMERS = 50_000;
    private static final int WORDS = 100_000;

    private Shop() {}

    /** {@code Shop FOLDER BYTES SEED} */
    public static void main(String[] arguments) throws IOException {
        write(Path.of(arguments[0]), Long.parseLong(arguments[1]), Long.parseLong(arguments[2]));
    }

    /** The sales are there twice: as text, and packed with gzip. */
    public static void write(Path folder, long salesBytes, long seed) throws IOException {
        Random random = new Random(seed);
        long[] seeds = random.longs(FILES).toArray();
        IntStream.range(0, FILES)
                .parallel()
                .forEach(day -> writeDay(folder, day, salesBytes / FILES, new Random(seeds[day])));
        StringBuilder customers = new StringBuilder();
        for (int customer = 0; customer < CUSTOMERS; customer += 3) {
            customers
                    .append("c")
                    .append(customer)
                    .append("\tMüller ")
                    .append(random.nextInt(1_000))
                    .append('\n');
        }
        Files.writeString(Files.createDirectories(folder.resolve("customers")).resolve("all"), customers);
        Files.writeString(folder.resolve("stop-words"), "w1\nw2\nw3\nw17\n");
    }

    private static void writeDay(Path folder, int day, long bytes, Random random) {
        try {
            Path plain = Files.createDirectories(folder.resolve("sales")).resolve("day-" + day);
            try (Writer out = Files.newBufferedWriter(plain)) {
                for (long written = 0; written < bytes; ) {
                    String line = sale(random);
                    out.write(line);
                    written += line.length();
                }
            }
            Path packed = Files.createDirectories(folder.resolve("packed")).resolve("day-" + day + ".gz");
            try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(packed))) {
                Files.copy(plain, out);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static String sale(Random random) {
        StringBuilder line = new StringBuilder("c" + uneven(random, CUSTOMERS) + "\td" + random.nextInt(365));
        line.append('\t').append(random.nextInt(20_000) - 2_000).append('\t');
        for (int words = 3 + random.nextInt(10); words > 0; words--) {
            line.append('w').append(uneven(random, WORDS)).append(' ');
        }
        return line.append(random.nextInt(50) == 0 ? "end\r\n" : "end\n").toString();
    }

    private static int uneven(Random random, int range) {
        return (int) StrictMath.pow(range, random.nextDouble());
    }
}
