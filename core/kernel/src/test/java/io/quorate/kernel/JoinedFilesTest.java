package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.zip.Deflater;
import java.util.zip.DeflaterOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** One table of what may have been joined to a text, against mappers of lines and those that find their own records. */
class JoinedFilesTest extends InputFixture {
    private static final int READ_BYTES = 4 * 65_536;

    static List<Arguments> badPieces() throws IOException {
        List<Arguments> pieces = new ArrayList<>();
        for (String content : List.of("a line\n", LINES.substring(0, 99_999) + "\n")) {
            for (String format : List.of("gzip", "bzip2", "zstd", "xz", "LZMA", "LZ4", "zip")) {
                pieces.add(Arguments.of(format, "compressed data", pack(format, content)));
            }
            for (int level : List.of(0, 1, 3, 6, 9)) {
                pieces.add(Arguments.of("deflate " + level, "compressed data", deflate(content, level)));
            }
            for (String encoding : List.of("UTF-16", "UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE")) {
                pieces.add(Arguments.of(encoding, "UTF-16", new String(content.getBytes(encoding), ISO_8859_1)));
            }
        }
        for (String content : List.of("Омск и Тверь\n", "名前\r\n", "很长的段落很长的段落\n")) {
            pieces.add(Arguments.of(content.strip(), "UTF-16", new String(content.getBytes(UTF_16LE), ISO_8859_1)));
        }
        return pieces;
    }

    /** The piece starts at a line's start or inside one, near the end of a read, which may be that of a split too. */
    @ParameterizedTest(name = "{0}")
    @MethodSource("badPieces")
    void aPieceThatIsNoTextFailsTheJobWhereverItStarts(String kind, String reason, String piece) throws IOException {
        for (int before : List.of(-40, -1, 0, 1, 5, 1_000, 1_024, 1_030, 200_000)) {
            for (String last : List.of("\n", "x")) {
                String text = LINES.substring(0, READ_BYTES - before - 1) + last + piece;
                for (int split : List.of(READ_BYTES, 1 << 20)) {
                    splitBytes = split;
                    assertFails(text, reason);
                    assertFails(text + LINES, reason);
                }
                assertFails(pack("zstd", text), reason);
            }
        }
    }

    @Test
    void deflateThatTheFilesEndCutsShortFailsTheJob() throws IOException {
        assertFails(RECORD + deflate(LINES, 6).substring(0, 200), "compressed data");
    }

    @Test
    void deflateWithAnyWindowFailsTheJob() throws IOException {
        for (int window = 0; window < 7; window++) {
            for (int level : List.of(0, 3, 6, 9)) {
                for (String content : List.of("a line\n", LINES.substring(0, 30_000))) {
                    String packed = deflate(content, level);
                    // The JDK writes only the largest window, so the header is replaced.
                    int header = window << 12 | 0x800 | (packed.charAt(1) & 0xC0);
                    header += 31 - header % 31;
                    assertFails(
                            LINES.substring(0, 99_999) + "\n" + (char) (header >> 8) + (char) (header & 0xFF)
                                    + packed.substring(2),
                            "compressed data");
                }
            }
        }
    }

    @Test
    void paddedTextThatStartsLikeDeflateWithASmallWindowIsRead() throws Exception {
        for (String name : List.of("(Schön)", "HKB Zürich", "HK2 é", "XGRö", "8OK ä")) {
            for (String padding : List.of(" ", "0", "-", ",")) {
                String text = RECORD + name + padding.repeat(200) + "\n";
                assertThat(read(ofSplits, "a", text)).isEqualTo(text);
            }
        }
    }

    @Test
    void aTableWithZerosBetweenShortFieldsIsNoWideText() throws Exception {
        for (String row : List.of("a customer|D|N|7000", "a customer|D|N|7", "a customer|D|N|", "|D|N|a customer")) {
            String text = LINES.substring(0, 99_999) + "\n" + (row.replace('|', '\0') + "\n").repeat(100);
            for (String stored : List.of(text, text.substring(0, text.length() - 1))) {
                assertThat(read(ofSplits, "a", stored)).isEqualTo(stored);
            }
        }
    }

    @Test
    void aTableOfEvenRowsWithAnEmptyLastFieldIsRead() {
        assertThatCode(() -> read(ofSplits, "a", "a customer\0D\0N\0\n".repeat(100)))
                .doesNotThrowAnyException();
    }

    @Test
    void soIsOneOfCodesAndAmounts() throws Exception {
        StringBuilder table = new StringBuilder();
        for (int row = 0; row < 30; row++) {
            table.append(String.join("\0", "DEUTDEFF", "EUR", Integer.toString(10_000 + 997 * row), "\n"));
        }
        assertThat(read(ofSplits, "a", table.toString())).isEqualTo(table.toString());
    }

    @Test
    @ExpectedToFail(value = "its bytes are also UTF-16", withExceptions = AssertionError.class)
    void soIsOneWhoseFieldsHaveOneCharacter() {
        String row = String.join("\0", "A", "D", "N", "7", "B", "C", "\n");
        assertThatCode(() -> read(ofSplits, "a", row.repeat(100))).doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(value = "its bytes are also UTF-16", withExceptions = AssertionError.class)
    void soIsOneOfEvenRowsWithFewDifferentCharacters() {
        assertThatCode(() -> read(ofSplits, "a", "1000\0\n".repeat(100))).doesNotThrowAnyException();
    }

    @Test
    void wideTextWhoseBytesAreAllAsciiStillFailsTheJob() throws Exception {
        for (String line : List.of("あいうえおかきくけこさしすせそたちつてと\n", "中山\n", "中山,7\n")) {
            String stored = new String(line.repeat(100).getBytes(UTF_16BE), ISO_8859_1);
            assertThatThrownBy(() -> read(ofSplits, "a", stored)).hasMessageContaining("UTF-16");
        }
    }

    @Test
    void oneShortLineOfWideTextFailsTheJob() throws IOException {
        for (String encoding : List.of("UTF-16LE", "UTF-16BE", "UTF-32LE", "UTF-32BE")) {
            for (String line : List.of("70\n", "700", "700 €\n")) {
                assertFails(
                        LINES.substring(0, 99_999) + "\n" + new String(line.getBytes(encoding), ISO_8859_1), "UTF-16");
            }
        }
    }

    @Test
    void textThatIsFullOfTheFirstBytesOfDeflateIsRead() throws Exception {
        Random random = new Random(0);
        List<String> words =
                List.of("x^", "x\1", "xÚ", "xœ", "xڀ", "\1", "\n", "\nx^", "größer ", "é", "10", "2", ",", "Омск");
        StringBuilder text = new StringBuilder(RECORD);
        while (text.length() < 1_000_000) {
            text.append(words.get(random.nextInt(words.size()))).append((char) random.nextInt(' ', '~'));
        }
        splitBytes = 1 << 20;
        for (String encoding : List.of("UTF-8", "windows-1252", "windows-1251")) {
            String stored = new String((text + "\n").getBytes(encoding), ISO_8859_1);
            option = plan -> plan;
            assertReads("a", stored, stored);
            option = Plan::byteLines;
            assertReads("a", stored, stored);
        }
    }

    @Test
    void zerosBetweenRecordsAreDataToAMapperThatFindsItsOwn() throws Exception {
        String text = RECORD + "one\0two\0\nthree\0four\0".repeat(9);
        assertThat(read(ofSplits, "a", text)).isEqualTo(text);
    }

    private void assertFails(String stored, String reason) {
        for (Mapper mapper : List.of(ofLines, ofSplits)) {
            assertThatThrownBy(
                            () -> read(mapper, "bank", stored), "%s bytes in splits of %s", stored.length(), splitBytes)
                    .isInstanceOf(JobFailure.class)
                    .hasMessageContainingAll("the input file bank", reason);
        }
    }

    private static String deflate(String content, int level) throws IOException {
        ByteArrayOutputStream packed = new ByteArrayOutputStream();
        try (OutputStream out = new DeflaterOutputStream(packed, new Deflater(level))) {
            out.write(content.getBytes(ISO_8859_1));
        }
        return packed.toString(ISO_8859_1);
    }
}
