package io.quorate.bench.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.quorate.api.BytesBuilder;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Text whose words follow Zipf's law, as a language's do. It counts them as it writes them. */
final class Prose {
    private static final int VOCABULARY = 1_000_000;
    private static final int WORDS_PER_LINE = 12;
    private static final int FILE_BYTES = 64 << 20;

    private final byte[][] words = new byte[VOCABULARY][];
    private final long[] counts = new long[VOCABULARY];
    private final long seed;

    Prose(long seed) {
        this.seed = seed;
        SplittableRandom random = new SplittableRandom(seed);
        for (int rank = 0; rank < VOCABULARY; rank++) {
            // A stem that makes the word unique, and an ending of capitals that varies its length.
            StringBuilder word = new StringBuilder(Integer.toString(rank, 36)).reverse();
            random.ints(random.nextInt(7), 'A', 'Z' + 1).forEach(word::appendCodePoint);
            words[rank] = word.toString().getBytes(US_ASCII);
        }
    }

    /** Returns the word count's right answer. */
    byte[] writeTo(Path folder, long sizeBytes) throws IOException {
        Files.createDirectories(folder);
        IntStream.range(0, (int) ((sizeBytes + FILE_BYTES - 1) / FILE_BYTES))
                .parallel()
                .forEach(index -> write(folder, index, Math.min(FILE_BYTES, sizeBytes - (long) index * FILE_BYTES)));
        BytesBuilder answer = new BytesBuilder();
        for (int rank = 0; rank < VOCABULARY; rank++) {
            if (counts[rank] > 0) {
                answer.append(words[rank])
                        .append('\t')
                        .appendDecimal(counts[rank])
                        .append('\n');
            }
        }
        return answer.toArray();
    }

    private void write(Path folder, int index, long sizeBytes) {
        SplittableRandom random = new SplittableRandom(seed + 1 + index);
        int[] used = new int[VOCABULARY];
        BytesBuilder text = new BytesBuilder();
        while (text.length() < sizeBytes) {
            for (int position = 1; position <= WORDS_PER_LINE; position++) {
                int rank = (int) Math.exp(random.nextDouble() * Math.log(VOCABULARY)) - 1;
                used[rank]++;
                text.append(words[rank]).append(position == WORDS_PER_LINE ? '\n' : ' ');
            }
        }
        try (OutputStream file = Files.newOutputStream(folder.resolve("text-%05d".formatted(index)))) {
            text.writeTo(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        synchronized (counts) {
            for (int rank = 0; rank < VOCABULARY; rank++) {
                counts[rank] += used[rank];
            }
        }
    }
}
