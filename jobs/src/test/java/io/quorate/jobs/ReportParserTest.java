package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.simd.LoopChoice;
import io.quorate.api.simd.TextLoops;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.Random;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;

/** The parser must accept exactly what a regular expression accepts, and read the same from it. */
class ReportParserTest {
    private static final String START = "3f2b8c1e-9a47-4d06-b5e1-0c7d2a96f3b8,BK07DEFF,BK07DEFF,BK21GB2L,EUR,";

    private final ReportParser parser = new ReportParser();
    private final ReportBatch batch = new ReportBatch();

    ReportParserTest() {
        LoopChoice.choose();
    }

    @Test
    void agreesOnEveryByteInEveryPlace() {
        for (String line :
                new String[] {START + "1250075,2028-02-29,NEW,DE8937,GB29,INV-88213", START + "1,0001-01-01,CXL,,,"}) {
            for (int place = 0; place < line.length(); place++) {
                check(line.substring(0, place));
                for (char other = 0; other < 256; other++) {
                    check(line.substring(0, place) + other + line.substring(place + 1));
                }
            }
        }
    }

    /** Digits are checked while they are converted, where a borrow from one bad byte could hide the next. */
    @Test
    void noTwoNeighboursHideEachOthersFault() {
        for (int shift = 0; shift <= 48; shift += Byte.SIZE) {
            for (long pair = 0; pair <= 0xFFFF; pair++) {
                long word = (('0' * Words.ONES) & ~(0xFFFFL << shift)) | pair << shift;
                assertThat(Words.hexFaults(word) == 0).isEqualTo(areBothOf("0123456789abcdef", pair));
                assertThat(Words.base36Faults(word) == 0)
                        .isEqualTo(areBothOf("0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZ", pair));
            }
        }
    }

    private static boolean areBothOf(String alphabet, long pair) {
        return alphabet.indexOf((int) pair >> Byte.SIZE) >= 0 && alphabet.indexOf((int) pair & 0xFF) >= 0;
    }

    @Test
    void agreesOnEveryByteInAndAfterAnAmountOfEveryLength() {
        for (int digits = 1; digits <= 25; digits++) {
            String amount = "9".repeat(digits) + ",";
            for (int place = 0; place <= digits; place++) {
                for (char other = 0; other < 256; other++) {
                    check(START + amount.substring(0, place) + other + amount.substring(place + 1)
                            + "2027-01-05,NEW,,,");
                }
            }
        }
    }

    @Test
    void agreesOnEveryLengthOfAmountAndOfTheUnusedFields() {
        for (int digits = 0; digits <= 45; digits++) {
            String amount = "9876543210".repeat(5).substring(0, digits);
            for (int padding = 0; padding < 26; padding++) {
                check(START + amount + "x".repeat(padding));
                for (String rest : new String[] {"#,,", ",#,", ",,#", "#,", ",#", "#,,,", ",,,#", ",#,,"}) {
                    check(START + amount + ",2027-01-05,NEW," + rest.replace("#", "x".repeat(padding)));
                }
            }
        }
    }

    @Test
    void agreesOnTheCalendar() {
        for (int year : new int[] {0, 1, 4, 100, 400, 1582, 1900, 2000, 2027, 2028, 9999}) {
            for (int month = 0; month <= 17; month++) {
                for (int day = 0; day <= 33; day++) {
                    check(START + String.format(Locale.ROOT, "5,%04d-%02d-%02d,NEW,,,", year, month, day));
                }
            }
        }
    }

    @Property(tries = 200)
    void agreesOnMutatedLines(@ForAll long seed) {
        Random random = new Random(seed);
        for (int round = 0; round < 500; round++) {
            StringBuilder line = new StringBuilder(validLine(random));
            for (int edits = random.nextInt(4); edits > 0; edits--) {
                int place = random.nextInt(line.length());
                char other =
                        random.nextBoolean() ? (char) random.nextInt(256) : line.charAt(random.nextInt(line.length()));
                switch (random.nextInt(3)) {
                    case 0 -> line.setCharAt(place, other);
                    case 1 -> line.insert(place, other);
                    default -> line.deleteCharAt(place);
                }
            }
            check(line.toString());
        }
    }

    /** Its loops stop at each new date and at each line that has dropped out, and must go on in the right place. */
    @Property(tries = 50)
    void aBatchOfMixedLinesAgreesLineByLine(@ForAll long seed) {
        Random random = new Random(seed);
        int count = random.nextInt(300);
        int spoiltOneIn = random.nextBoolean() ? 3 : 200;
        StringBuilder lines = new StringBuilder();
        int[] starts = new int[count + 1];
        for (int line = 0; line < count; line++) {
            String valid = validLine(random);
            List<String> spoilt = List.of(valid + ",", valid.substring(1), START + "1,2027-02-30,NEW,,,", "");
            lines.append(random.nextInt(spoiltOneIn) == 0 ? spoilt.get(random.nextInt(spoilt.size())) : valid);
            starts[line + 1] = lines.append('\n').length();
        }
        Bytes text = Bytes.of(lines.toString().getBytes(ISO_8859_1));

        long[] words = batch.scan(text, starts, count);

        for (int line = 0, at = 0; line < count; line++, at += ReportBatch.WORDS) {
            if (parser.parse(new Bytes().viewPart(text, starts[line], starts[line + 1] - 1))) {
                assertThat(Arrays.copyOfRange(words, at, at + ReportBatch.WORDS))
                        .containsExactly(
                                parser.uetrHigh(),
                                parser.uetrLow(),
                                parser.setHigh(),
                                parser.setLow(),
                                parser.report());
            } else {
                assertThat(ReportBatch.nextRejected(words, line, count)).isEqualTo(line);
            }
        }
    }

    /** Most lines of a night have a known date, and take a shortcut. The first two dates share their place in its table. */
    @Property(tries = 100)
    void batchesWithFewDatesAgreeWithSingleLines(@ForAll long seed) {
        Random random = new Random(seed);
        List<String> dates = List.of("2027-01-05", "2043-01-05", "2027-01-06", "2027-02-30", "0000-00-00");
        for (int turn = 0; turn < 4; turn++) {
            int count = 1 + random.nextInt(200);
            int spoiltOneIn = 1 << random.nextInt(12);
            StringBuilder lines = new StringBuilder();
            int[] starts = new int[count + 1];
            for (int line = 0; line < count; line++) {
                String date = dates.get(random.nextInt(random.nextInt(spoiltOneIn) == 0 ? dates.size() : 3));
                lines.append(validLine(random).replaceFirst(",\\d{4}-\\d\\d-\\d\\d,", "," + date + ","));
                if (random.nextInt(spoiltOneIn) == 0) {
                    lines.setCharAt(random.nextInt(starts[line], lines.length()), ",0Aa".charAt(random.nextInt(4)));
                }
                starts[line + 1] = lines.append('\n').length();
            }
            Bytes text = Bytes.of(lines.toString().getBytes(ISO_8859_1));

            long[] scanned = batch.scan(text, starts, count).clone();
            long[] parsed = batch.parse(text, starts, count);

            boolean hasRejected = false;
            for (int line = 0; line < count; line++) {
                long[] expected = wordsOf(new Bytes().viewPart(text, starts[line], starts[line + 1] - 1));
                hasRejected |= expected.length == 0;
                assertThat(lineOf(scanned, line)).isEqualTo(expected);
                assertThat(lineOf(parsed, line)).isEqualTo(expected);
            }
            assertThat(batch.hasRejected()).isEqualTo(hasRejected);
        }
    }

    private long[] wordsOf(Bytes line) {
        return parser.parse(line)
                ? new long[] {parser.uetrHigh(), parser.uetrLow(), parser.setHigh(), parser.setLow(), parser.report()}
                : new long[0];
    }

    private static String validLine(Random random) {
        String hex = "0123456789abcdef";
        String capitals = "ABCDEFGHIJKLMNOPQRSTUVWXYZ";
        String debtor = draw(random, capitals + "0123456789", 8);
        String creditor = debtor.substring(0, random.nextInt(8)) + draw(random, capitals + "0123456789", 8);
        creditor = creditor.substring(0, 8);
        return String.join(
                ",",
                String.join(
                        "-",
                        draw(random, hex, 8),
                        draw(random, hex, 4),
                        draw(random, hex, 4),
                        draw(random, hex, 4),
                        draw(random, hex, 12)),
                random.nextBoolean() ? debtor : creditor,
                debtor,
                creditor,
                draw(random, capitals, 3),
                draw(random, "123456789", 1) + draw(random, "0123456789", random.nextInt(18)),
                String.format(
                        Locale.ROOT,
                        "%04d-%02d-%02d",
                        1 + random.nextInt(9999),
                        1 + random.nextInt(12),
                        1 + random.nextInt(28)),
                random.nextInt(4) == 0 ? "CXL" : "NEW",
                draw(random, "x-\r\0\u00ac\u00ff", random.nextInt(12)),
                draw(random, "x-\r\0\u00ac\u00ff", random.nextInt(12)),
                draw(random, "x-\r\0\u00ac\u00ff", random.nextInt(12)));
    }

    private static String draw(Random random, String alphabet, int length) {
        StringBuilder text = new StringBuilder();
        random.ints(length, 0, alphabet.length()).forEach(index -> text.append(alphabet.charAt(index)));
        return text.toString();
    }

    private void check(String text) {
        // Commas on both sides show up a parser that looks beyond its line.
        Bytes line = new Bytes().view((",,," + text + ",,,").getBytes(ISO_8859_1), 3, text.length());
        Optional<String> expected = NaiveSettlement.parse(text)
                .map(naive -> naive.uetr().replace("-", "") + " " + naive.set() + " "
                        + (naive.cancels()
                                ? Reports.CANCELLED
                                : (naive.fromA() ? 1L << 61 : 1L << 62)
                                        | (naive.aPays() ? 1L << 60 : 0)
                                        | naive.amount()));
        assertThat(parser.parse(line) ? Optional.of(parsed()) : Optional.<String>empty())
                .as(text)
                .isEqualTo(expected);
        checkInBatch(
                text,
                expected.isPresent()
                        ? new long[] {
                            parser.uetrHigh(), parser.uetrLow(), parser.setHigh(), parser.setLow(), parser.report()
                        }
                        : new long[0]);
    }

    /** The vector path alone must accept every valid line too, or the parser would hide that it does nothing. */
    private void checkInBatch(String line, long[] expected) {
        String before = START + "1,0001-01-01,NEW,,,\n";
        byte[] array = (",,," + before + line + ",".repeat(TextLoops.SLACK_BYTES)).getBytes(ISO_8859_1);
        Bytes text = new Bytes().view(array, 3, before.length() + line.length());
        int[] starts = {0, before.length(), text.length() + 1};
        assertThat(secondLineOf(batch.scan(text, starts, 2))).as(line).isEqualTo(expected);
        assertThat(secondLineOf(batch.parse(text, starts, 2))).as(line).isEqualTo(expected);
    }

    private static long[] secondLineOf(long[] words) {
        return lineOf(words, 1);
    }

    private static long[] lineOf(long[] words, int line) {
        int end = (line + 1) * ReportBatch.WORDS;
        return words[end - 1] == ReportBatch.REJECTED
                ? new long[0]
                : Arrays.copyOfRange(words, end - ReportBatch.WORDS, end);
    }

    private static String digitsInOrder(long alternating) {
        String digits = HexFormat.of().toHexDigits(alternating);
        return digits.replaceAll("(.).", "$1") + digits.replaceAll(".(.)", "$1");
    }

    private String parsed() {
        BytesBuilder set = new BytesBuilder();
        NettingSet.print(parser.setHigh(), parser.setLow(), set);
        return digitsInOrder(parser.uetrHigh()) + digitsInOrder(parser.uetrLow()) + " " + set + " " + parser.report();
    }
}
