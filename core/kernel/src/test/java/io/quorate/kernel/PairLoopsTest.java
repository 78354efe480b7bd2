package io.quorate.kernel;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.BytesBuilder;
import io.quorate.api.PairForm;
import io.quorate.api.PairWidth;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Every size of pair has its own copy of the loops, and each copy agrees with code that knows no sizes. */
class PairLoopsTest {
    private static final int PAIRS = 1_000;

    static IntStream sizes() {
        return IntStream.rangeClosed(1, 2 * PairWidth.MAX_WORDS);
    }

    @ParameterizedTest
    @MethodSource("sizes")
    void listedPairsAreEncodedAndPackedWithoutLoss(int size) throws Exception {
        PairWidth width = widthOf(size);
        long[] words = randomPairs(size);
        int[] firsts =
                new Random(size).ints(PAIRS, 0, PAIRS).map(pair -> pair * size).toArray();
        PairForm form = PairForm.of(width).withFewValues(Long.BYTES * size - 5, Long.BYTES * size);
        FrameBuilder builder = new FrameBuilder(false, Optional.of(form));
        // Every remainder of eight codes, and pieces that find the values of earlier ones.
        for (int count : new int[] {40, 41, 42, 43, 44, 45, 46, 47, 900, 48}) {
            BytesBuilder expected = new BytesBuilder();
            Arrays.stream(firsts, count, count + Math.min(count, PAIRS - count))
                    .forEach(first -> appendRecord(width, words, first, expected));
            builder.addListed(width, words, firsts, count, Math.min(count, PAIRS - count));

            Frame piece = builder.build(0, 0, 0, builder.checksum(), true);

            byte[] unpacked = new byte[expected.length()];
            Trailer.of(piece).unpack(piece, unpacked, 0);
            assertThat(Trailer.of(piece).coding()).isEqualTo(Trailer.Coding.PACKED);
            assertThat(unpacked).isEqualTo(expected.toArray());
        }
    }

    @ParameterizedTest
    @MethodSource("sizes")
    void pairsComeOutOfTheirBucketsInOrder(int size) throws Exception {
        PairWidth width = widthOf(size);
        long[] words = randomPairs(size);
        BytesBuilder records = new BytesBuilder();
        List<byte[]> expected = new ArrayList<>();
        for (int first = 0; first < words.length; first += size) {
            appendRecord(width, words, first, records);
            expected.add(appendRecord(width, words, first, new BytesBuilder()).toArray());
        }
        expected.sort(Arrays::compareUnsigned);
        WordBuffer buffer = new WordBuffer(Workspace.borrow(), width, 1, 8, 0);

        buffer.addAll(records.toArray(), 0, PAIRS);

        List<byte[]> sorted = new ArrayList<>();
        SortedRecords run = WordRun.of(buffer, new SortIndex(), () -> null);
        for (Cursor record = run.next(); record != null; record = run.next()) {
            sorted.add(Arrays.copyOfRange(record.array, record.start, record.end()));
        }
        assertThat(sorted).containsExactlyElementsOf(expected);
    }

    private static PairWidth widthOf(int size) {
        return new PairWidth(size - size / 2, size / 2);
    }

    /** A key comes about twice, with values that differ in the last word, or in any. The last word has a few low values. */
    private static long[] randomPairs(int size) {
        Random random = new Random(size);
        long[] words = new long[PAIRS * size];
        for (int first = 0; first < words.length; first += size) {
            long key = (random.nextInt(PAIRS / 2) * 0xD6E8FEB86659FD93L) >> 3;
            Arrays.fill(words, first, first + size, key);
            words[first + random.nextInt(size)] ^= random.nextInt(8) == 0 ? Long.MIN_VALUE >>> random.nextInt(64) : 0;
            words[first + size - 1] =
                    words[first + size - 1] << 40 | random.nextInt(5) | (long) random.nextInt(2) << 63;
        }
        return words;
    }

    private static BytesBuilder appendRecord(PairWidth width, long[] words, int first, BytesBuilder target) {
        target.append(Long.BYTES * width.keyWords()).append(Long.BYTES * width.valueWords());
        Arrays.stream(words, first, first + width.words()).forEach(target::appendLong);
        return target;
    }
}
