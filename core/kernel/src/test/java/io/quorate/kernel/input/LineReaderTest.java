package io.quorate.kernel.input;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.Plan;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LineReaderTest {
    private static final String TOO_LONG = "<too long>";
    private static final Plan PLAN = Plan.map(() -> (line, context) -> {});

    @Property(tries = 300)
    void everyLineBelongsToExactlyOneSplit(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        int scale = random.nextInt(21);
        List<String> lines = new ArrayList<>();
        for (int left = 1 + random.nextInt(12); left > 0; left--) {
            // 0x0B is what the word-wise search can mistake for LF.
            lines.add(String.valueOf("a\r\u000b\u008a".charAt(left % 4)).repeat(nearPowerOfTwo(random, scale)));
        }
        boolean finalLineFeed = lines.get(lines.size() - 1).isEmpty() || random.nextBoolean();
        String text = String.join("\n", lines) + (finalLineFeed ? "\n" : "");
        int longest = Math.max(1, nearPowerOfTwo(random, scale));
        int splitBytes = Math.max(1 + text.length() / 200, nearPowerOfTwo(random, scale + 2));

        List<String> expected = lines.stream()
                .map(line -> line.length() > longest ? TOO_LONG : line)
                .toList();
        boolean oneReader = random.nextBoolean();
        for (boolean raw : List.of(true, false)) {
            assertThat(read(text, longest, splitBytes, oneReader, raw).equals(expected))
                    .isTrue();
        }
    }

    @Property(tries = 300)
    void linesTakenInBatchesAreThoseTakenOneByOne(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        int usualBytes = 1 << random.nextInt(16);
        StringBuilder text = new StringBuilder();
        for (int size = random.nextInt(1 << random.nextInt(20)), line = 0; text.length() < size; line++) {
            text.append(Character.toString('a' + line % 26).repeat(random.nextInt(usualBytes + 1)));
            text.append(random.nextInt(50) > 0 ? "\n" : "");
        }
        int longest = 1 + random.nextInt(usualBytes << random.nextInt(8));
        int splitBytes = 1 + text.length() / 100 + random.nextInt(1 + text.length());

        int[] starts = new int[2 + random.nextInt(64)];
        for (boolean raw : List.of(true, false)) {
            assertThat(readInBatches(text.toString(), longest, splitBytes, starts, raw)
                            .equals(read(text.toString(), longest, splitBytes, true, raw)))
                    .isTrue();
        }
    }

    /** Unless its input is raw, the reader looks ahead for a header when a line starts in a buffer's last bytes. */
    @Property(tries = 300)
    void shortLinesAtTheEdgesOfChunksAreReadOnce(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        StringBuilder text = new StringBuilder();
        for (int chunk = 1, chunks = random.nextInt(1, 10); chunk <= chunks; chunk++) {
            int edge = chunk * DatasetFile.CHUNK_BYTES;
            text.append("x".repeat(edge - random.nextInt(40) - text.length()));
            for (int end = edge + random.nextInt(-20, 40); text.length() < end; ) {
                text.append(random.nextInt(5) == 0 ? '\n' : (char) random.nextInt('a', 'x'));
            }
        }
        int longest = List.of(3, 65_500, 1 << 20).get(random.nextInt(3));
        int splitBytes = random.nextInt(1, 7) * DatasetFile.CHUNK_BYTES + random.nextInt(-20, 20) * random.nextInt(2);

        List<String> expected = text.toString()
                .lines()
                .map(line -> line.length() > longest ? TOO_LONG : line)
                .toList();
        assertThat(read(text.toString(), longest, splitBytes, random.nextBoolean(), false)
                        .equals(expected))
                .isTrue();
        assertThat(readInBatches(text.toString(), longest, splitBytes, new int[2 + random.nextInt(64)], false)
                        .equals(expected))
                .isTrue();
    }

    private static List<String> readInBatches(String text, int longest, int splitBytes, int[] starts, boolean raw)
            throws IOException {
        LineReader reader = reader(longest, raw);
        DatasetFile file = file(text);
        List<String> lines = new ArrayList<>();
        for (long offset = 0; offset < text.length(); offset += splitBytes) {
            reader.open(file, offset, splitBytes, 0);
            while (reader.next()) {
                lines.add(reader.isTooLong() ? TOO_LONG : text(reader.line()));
                for (int count = reader.nextLines(starts); count > 0; count = reader.nextLines(starts)) {
                    for (int index = 0; index < count; index++) {
                        lines.add(text(reader.lineAt(starts, index)));
                    }
                }
            }
        }
        return lines;
    }

    /** The limit is often a line's very length, and a CR often the last byte of a split or of the buffer. */
    @Property(tries = 500)
    void aMarkAndTheCrOfACrlfAreNoPartOfALineWhereverTheBordersFall(@ForAll long seed) throws IOException {
        Random random = new Random(seed);
        int scale = List.of(2, 16, 18).get(random.nextInt(3));
        StringBuilder text = new StringBuilder(random.nextBoolean() ? "\u00ef\u00bb\u00bf" : "");
        int longest = Math.max(1, nearPowerOfTwo(random, scale));
        List<String> expected = new ArrayList<>();
        for (int count = random.nextInt(6), index = 0; index < count; index++) {
            int toEdge = (1 << scale) - text.length() % (1 << scale);
            int length = List.of(0, longest, toEdge).get(random.nextInt(3)) + random.nextInt(-2, 2);
            String line = (index > 0 && length == 1 ? "\u00ef\u00bb\u00bf\rx" : "a").repeat(Math.max(0, length));
            expected.add(line.length() > longest ? TOO_LONG : line);
            text.append(line).append(random.nextBoolean() ? "\r\n" : "\n");
        }
        int splitBytes = Math.max(1 + text.length() / 50, nearPowerOfTwo(random, scale));

        DatasetFile file = file(text.toString());
        LineReader reader = new LineReader(
                PLAN.longestLine(longest), new byte[LineReader.BUFFER_BYTES], new LoneTask(), lines -> false);
        int[] starts = new int[1 + random.nextInt(4)];
        List<String> lines = new ArrayList<>();
        for (long offset = 0; offset < text.length(); offset += splitBytes) {
            reader.open(file, offset, splitBytes, 0);
            while (reader.next()) {
                lines.add(reader.isTooLong() ? TOO_LONG : text(reader.line()));
                for (int count = reader.nextLines(starts), index = 0; index < count; index++) {
                    lines.add(text(reader.lineAt(starts, index)));
                }
            }
        }
        assertThat(lines.equals(expected)).isTrue();
    }

    @Test
    void byteLinesKeepTheirCrAndTheMarkDoesNotCountTowardsTheLimit() throws IOException {
        String text = "\u00ef\u00bb\u00bfab\r\nabc\r\n";
        for (int splitBytes = 1; splitBytes < text.length(); splitBytes++) {
            assertThat(read(text, 3, splitBytes, false, false)).containsExactly("ab\r", TOO_LONG);
            assertThat(read(text, 9, splitBytes, false, true)).containsExactly("\u00ef\u00bb\u00bfab\r", "abc\r");
        }
    }

    @Test
    void anEmptyFileHasNoLineAndALoneLineFeedHasOne() throws IOException {
        assertThat(read("", 10, 10, false, false)).isEmpty();
        assertThat(read("\n", 10, 10, false, false)).containsExactly("");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aSplitAtTheStartOrInTheMiddleOfAnEndlessLineReadsLittleBeyondItself(boolean raw) throws IOException {
        long[] readBytes = {0};
        DatasetFile endless =
                new DatasetFile("a", 1L << 50, (position, target, offset, length) -> readBytes[0] += length);
        LineReader reader = reader(1000, raw);
        reader.open(endless, 0, 1 << 20, 0);
        assertThat(reader.next() && reader.isTooLong()).isTrue();
        assertThat(reader.next()).isFalse();
        reader.open(endless, 1L << 40, 1 << 20, 0);
        assertThat(reader.next()).isFalse();
        assertThat(readBytes[0]).isLessThan(3 << 20);
    }

    private static LineReader reader(int longest, boolean raw) {
        Plan plan = PLAN.longestLine(longest);
        return new LineReader(
                raw ? plan.rawInput() : plan.byteLines(),
                new byte[LineReader.BUFFER_BYTES],
                new LoneTask(),
                lines -> false);
    }

    private static DatasetFile file(String text) {
        byte[] bytes = text.getBytes(ISO_8859_1);
        return new DatasetFile("a", bytes.length, (position, target, offset, length) -> {
            assertThat(position % DatasetFile.CHUNK_BYTES).isZero();
            assertThat(length % DatasetFile.CHUNK_BYTES == 0 || position + length == bytes.length)
                    .isTrue();
            System.arraycopy(bytes, (int) position, target, offset, length);
        });
    }

    private static String text(Bytes bytes) {
        return new String(bytes.toArray(), ISO_8859_1);
    }

    private static int nearPowerOfTwo(Random random, int largestExponent) {
        return Math.max(0, (1 << Math.max(0, largestExponent - random.nextInt(6))) + random.nextInt(5) - 3);
    }

    private static List<String> read(String text, int longest, int splitBytes, boolean oneReader, boolean raw)
            throws IOException {
        DatasetFile file = file(text);
        LineReader shared = reader(longest, raw);
        List<String> lines = new ArrayList<>();
        for (long offset = 0; offset == 0 || offset < text.length(); offset += splitBytes) {
            LineReader reader = oneReader ? shared : reader(longest, raw);
            reader.open(file, offset, splitBytes, 0);
            while (reader.next()) {
                lines.add(reader.isTooLong() ? TOO_LONG : text(reader.line()));
            }
        }
        return lines;
    }
}
