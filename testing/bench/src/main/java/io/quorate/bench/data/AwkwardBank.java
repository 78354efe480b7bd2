package io.quorate.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.UUID;
import java.util.stream.IntStream;

/** One more bank in a night, with a fifth of all bytes. Each kind reports as many payments, so the answer is the same. */
public enum AwkwardBank {
    PLAIN(16),
    /** It knows the settlement job's code, and picks identifiers that the job's own hash sends to one reduce. */
    ONE_REDUCE(16),
    SMALL_FILES(100_000);

    private static final long MULTIPLIER = 0x9E3779B97F4A7C15L;

    private static final byte[] AFTER_IDENTIFIER =
            ",ZZ01DEFF,ZZ01DEFF,ZZ02DEFF,EUR,1250075,2027-01-05,NEW,DE89370400440532013000,GB29NWBK60161331926819,INV-88213\n"
                    .getBytes(US_ASCII);
    private static final int LINE_BYTES = 36 + AFTER_IDENTIFIER.length;

    /** The netting set of that line, in the job's two words. */
    private static final long SET_HIGH = ((long) (2027 << 9 | 1 << 5 | 5) << 15 | 5 << 10 | 21 << 5 | 18) << 26
            | Long.parseLong("ZZ01DEFF", 36) >>> 16;

    private static final long SET_LOW =
            (Long.parseLong("ZZ01DEFF", 36) & 0xFFFF) << 42 | Long.parseLong("ZZ02DEFF", 36);

    private final int files;

    AwkwardBank(int files) {
        this.files = files;
    }

    /** Links the night's files into the folder, and writes this bank's beside them. They are synced, like the night's. */
    public Workload joining(Workload night, Path folder) throws IOException, InterruptedException {
        Files.createDirectory(folder);
        for (Path file : Lines.filesIn(night.folder())) {
            Files.createLink(folder.resolve(file.getFileName()), file);
        }
        long lines = Math.max(1, night.sizeBytes() / 4 / LINE_BYTES / SMALL_FILES.files) * SMALL_FILES.files;
        IntStream.range(0, files)
                .parallel()
                .forEach(file -> write(folder.resolve("ZZ01DEFF-" + file + ".csv"), file, lines / files));
        new ProcessBuilder("sync", "--file-system", folder.toString()).start().waitFor();
        Lines known = night.answer();
        Lines more = Lines.of(("2027-01-05,EUR,ZZ01DEFF,ZZ02DEFF,0,0,0,0," + lines + ",0\n").getBytes(US_ASCII));
        Lines answer = new Lines(known.count() + 1, known.sum() + more.sum(), true, known.first(), known.last());
        return new Workload(night.name(), night.job(), folder, night.sizeBytes() + lines * LINE_BYTES, answer);
    }

    private void write(Path path, int seed, long lines) {
        SplittableRandom random = new SplittableRandom(seed);
        try (OutputStream out = new BufferedOutputStream(Files.newOutputStream(path), 1 << 16)) {
            for (long line = 0; line < lines; line++) {
                long low = random.nextLong();
                long high = this == ONE_REDUCE ? aimed(low) : random.nextLong();
                out.write(identifier(high, low).getBytes(US_ASCII));
                out.write(AFTER_IDENTIFIER);
            }
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** The job reads each half's digits in pairs that lie eight apart. */
    private static String identifier(long high, long low) {
        return new UUID(asRead(high), asRead(low)).toString();
    }

    private static long asRead(long word) {
        long digits = 0;
        for (int digit = 0; digit < 16; digit++) {
            digits = digits << 4 | (word >>> (60 - 8 * (digit % 8) - 4 * (digit / 8)) & 15);
        }
        return digits;
    }

    /** Undoes the job's scrambling of zero, so that all keys also begin alike. */
    private static long aimed(long low) {
        return stir(low) + stir(stir(SET_HIGH) + SET_LOW);
    }

    private static long stir(long word) {
        return (word ^ word >>> 32) * MULTIPLIER;
    }
}
