package io.quorate.jobs;

import static io.quorate.jobs.InvalidFilesTest.stoppedByNoFile;
import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.generator.Night;
import io.quorate.generator.NightFile;
import io.quorate.generator.NightKind;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.UUID;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class SettlementTest {
    private static final int NIGHT_BYTES = 16 << 20;
    private static final long LARGEST_AMOUNT = 999_999_999_999_999_999L;

    @ParameterizedTest
    @ValueSource(ints = {1, 7, 150, 1000, 1 << 20})
    void settlesTheExampleAtAnySplitSize(int splitBytes) throws Exception {
        LocalRun run = new LocalRun(new Settlement(), List.of(example("input.csv")), 5, splitBytes);
        assertThat(text(run.result())).isEqualTo(text(example("expected.csv")));
    }

    @ParameterizedTest
    @EnumSource(NightKind.class)
    void settlesEveryKindOfNightAlikeWithAndWithoutSpills(NightKind kind) throws Exception {
        Night night = Night.of(kind, NIGHT_BYTES, 7);
        List<byte[]> files = files(night);
        LocalRun roomy = new LocalRun(new Settlement(), files, 8, 1 << 20);
        LocalRun cramped = new LocalRun(new Settlement(), files, 8, 1 << 20, 100_000);
        assertThat(Arrays.mismatch(roomy.result(), night.answer())).isEqualTo(-1);
        for (int round = 0; round <= 2; round++) {
            assertThat(cramped.outcomes(round)).isEqualTo(roomy.outcomes(round));
        }
    }

    @ParameterizedTest
    @EnumSource(NightKind.class)
    void spreadsEveryKindOfNightEvenlyOverRoundOne(NightKind kind) throws Exception {
        LocalRun run = new LocalRun(new Settlement(), files(Night.of(kind, NIGHT_BYTES, 7)), 8, 1 << 20);
        long mean = run.outputBytes(0) / 8;
        assertThat(run.outputBytes(0)).isBetween(NIGHT_BYTES / 5L, NIGHT_BYTES / 3L);
        for (int partition = 0; partition < 8; partition++) {
            assertThat(run.inputBytes(1, partition)).isBetween(mean * 9 / 10, mean * 11 / 10);
        }
    }

    @ParameterizedTest
    @EnumSource(NightKind.class)
    void settlesEveryKindOfNightInStripesAlikeWhicheverShareAScan(NightKind kind) throws Exception {
        Night night = Night.of(kind, NIGHT_BYTES, 7);
        List<byte[]> files = files(night);
        LocalRun together =
                new LocalRun(new Settlement(), files, 3, 1 << 20, 200_000, List.of(List.of(0, 1, 2, 3, 4, 5)));
        LocalRun apart = new LocalRun(
                new Settlement(),
                files,
                3,
                1 << 20,
                64 << 20,
                List.of(List.of(0), List.of(1, 2), List.of(3, 4), List.of(5)));
        assertThat(Arrays.mismatch(together.result(), night.answer())).isEqualTo(-1);
        for (int round = 0; round <= 2; round++) {
            assertThat(apart.outcomes(round)).isEqualTo(together.outcomes(round));
        }
    }

    @Test
    void aRoundOfSubtotalsLeavesTheLastTaskLessToReadAndChangesNoResult() throws Exception {
        Night night = Night.of(NightKind.DIRTY, NIGHT_BYTES, 7);
        LocalRun run = new LocalRun(new Settlement(), files(night), 200, 1 << 20);
        assertThat(Arrays.mismatch(run.result(), night.answer())).isEqualTo(-1);
        assertThat(run.outputBytes(2)).isLessThan(run.outputBytes(1) / 2);
    }

    @Test
    void onlyManyPartitionsGetARoundOfSubtotals() {
        Plan plan = new Settlement().plan(new Parameters(Map.of()));
        assertThat(plan.partitions(63)).containsExactly(63, 1);
        assertThat(plan.partitions(64)).containsExactly(64, 4, 1);
        assertThat(plan.partitions(4000)).containsExactly(4000, 250, 1);
    }

    @Test
    void spreadsOneUetrThatIsUsedInManySets() throws Exception {
        StringBuilder lines = new StringBuilder();
        for (int bank = 10_000_000; bank < 10_020_000; bank++) {
            lines.append(line(1, "AAAAAAAA", "AAAAAAAA", "" + bank, 5, "2027-01-05", "NEW"))
                    .append('\n');
        }
        LocalRun run = new LocalRun(new Settlement(), List.of(bytes(lines.toString())), 8, 1 << 30);
        for (int partition = 0; partition < 8; partition++) {
            assertThat(run.inputBytes(1, partition)).isLessThan(run.outputBytes(0) / 7);
        }
    }

    @Test
    void aMapHandsOnOneRecordForALineThatWasSentManyTimes() throws Exception {
        String line = line(1, "AAAAAAAA", "AAAAAAAA", "BBBBBBBB", 5, "2027-01-05", "NEW") + "\n";
        LocalRun once = new LocalRun(new Settlement(), List.of(bytes(line)), 4, 1 << 30);
        LocalRun storm = new LocalRun(new Settlement(), List.of(bytes(line.repeat(50_000))), 4, 1 << 30, 500_000);
        // The count of the split's lines takes two more bytes.
        assertThat(storm.outputBytes(0)).isEqualTo(once.outputBytes(0) + 2);
    }

    @Test
    void sumsBeyondSixtyFourBitsExactly() throws Exception {
        List<String> lines = new ArrayList<>();
        for (int payment = 0; payment < 3000; payment++) {
            String debtor = payment % 3 == 0 ? "AAAAAAAA" : "BBBBBBBB";
            String creditor = payment % 3 == 0 ? "BBBBBBBB" : "AAAAAAAA";
            lines.add(line(payment, debtor, debtor, creditor, LARGEST_AMOUNT, "2027-01-05", "NEW"));
            lines.add(line(payment, creditor, debtor, creditor, LARGEST_AMOUNT, "2027-01-05", "NEW"));
        }
        assertThat(settle(lines, 64, 50_000))
                .isEqualTo("2027-01-05,EUR,AAAAAAAA,BBBBBBBB,3000,999999999999999999000,1999999999999999998000,"
                        + "-999999999999999999000,0,0\n");
    }

    @Test
    void settlesMoreSetsThanOneTaskKeepsTotalsFor() throws Exception {
        List<String> lines = new ArrayList<>();
        for (int payment = 0; payment < 200_000; payment++) {
            String date = LocalDate.ofEpochDay(payment % 150_000).toString();
            lines.add(line(payment, "AAAAAAAA", "AAAAAAAA", "BBBBBBBB", 5, date, "NEW"));
        }
        assertThat(Arrays.mismatch(bytes(settle(lines, 1, 1 << 22)), bytes(NaiveSettlement.settle(lines))))
                .isEqualTo(-1);
    }

    @Test
    void rejectsALineOnlyAboveTheLimit() throws Exception {
        String start = line(1, "AAAAAAAA", "AAAAAAAA", "BBBBBBBB", 5, "2027-01-05", "NEW");
        String longest = start + "x".repeat(65_536 - start.length());
        assertThat(settle(List.of(longest + "x", longest, longest + "x".repeat(1 << 20)), 2, 10_000))
                .isEqualTo("2027-01-05,EUR,AAAAAAAA,BBBBBBBB,0,0,0,0,1,0\nREJECTED,2\n");
    }

    @Test
    void rejectedLinesAreCountedInACounterToo() throws Exception {
        LocalRun run = new LocalRun(stoppedByNoFile(), List.of(new byte[] {'x', '\n', '\n'}, new byte[] {'y'}), 3, 100);
        assertThat(run.outcomes(2).get(0).counters()).containsEntry("rejected lines", 3L);
    }

    @Test
    void theCounterShowsZeroIfNoLineWasRejected() throws Exception {
        LocalRun run = new LocalRun(new Settlement(), List.of(new byte[0]), 3, 100);
        assertThat(run.outcomes(2).get(0).counters()).containsExactly(Map.entry("rejected lines", 0L));
    }

    @Test
    void emptyFilesGiveAnEmptyResult() throws Exception {
        assertThat(new LocalRun(new Settlement(), List.of(new byte[0], new byte[0]), 3, 100).result())
                .isEmpty();
    }

    @Test
    void thousandsOfTinyFilesWithoutFinalLineFeedsSettleOverThousandsOfPartitions() throws Exception {
        List<String> lines = crowdedLines(new Random(1), 5000);
        LocalRun run = new LocalRun(
                stoppedByNoFile(), lines.stream().map(SettlementTest::bytes).toList(), 4000, 1 << 20);
        assertThat(text(run.result())).isEqualTo(NaiveSettlement.settle(lines));
    }

    @Property(tries = 200)
    void followsTheRuleWhenReportsOfFewPaymentsContradictEachOther(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<String> lines = crowdedLines(random, 1 + random.nextInt(300));
        assertThat(settle(lines, 1 + random.nextInt(5), 200 + random.nextInt(20_000)))
                .isEqualTo(NaiveSettlement.settle(lines));
    }

    @Property(tries = 200)
    void stopsTheNightExactlyWhenTheRuleSaysSo(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        List<String> lines = crowdedLines(random, random.nextInt(1 << random.nextInt(10)));
        for (int count = random.nextInt(1 << random.nextInt(12)); count > 0; count--) {
            String valid = line(count, "AAAAAAAA", "AAAAAAAA", "BBBBBBBB", 5, "2027-01-05", "NEW");
            lines.add(
                    random.nextInt(lines.size() + 1),
                    List.of(valid, valid, "\r", NaiveSettlement.HEADER).get(count % 4));
        }
        List<byte[]> file = List.of(bytes(String.join("\n", lines)));

        Throwable stop = catchThrowable(() -> new LocalRun(new Settlement(), file, 3, 2_000 + random.nextInt(20_000)));

        assertThat(stop != null).as("%s", stop).isEqualTo(NaiveSettlement.stopsTheNight(lines));
    }

    private static List<String> crowdedLines(Random random, int count) {
        String[] banks = {"00000000", "A0000009", "ZZZZZZZZ"};
        List<String> lines = new ArrayList<>();
        while (lines.size() < count) {
            int payment = random.nextInt(1 + count / 20);
            String one = banks[random.nextInt(3)];
            String other = banks[random.nextInt(3)];
            boolean inOrder = (one.compareTo(other) < 0) == (payment % 2 == 0 ^ random.nextInt(12) == 0);
            long amount = LARGEST_AMOUNT / (1 + payment % 3) - (random.nextInt(12) == 0 ? 1 : 0);
            String date = random.nextInt(8) == 0 ? "0001-01-01" : "9999-12-31";
            lines.add(line(
                    payment,
                    one,
                    inOrder ? one : other,
                    inOrder ? other : one,
                    amount,
                    date,
                    random.nextInt(20) == 0 ? "CXL" : "NEW"));
        }
        return lines;
    }

    private static String line(
            int payment, String reporter, String debtor, String creditor, long amount, String date, String status) {
        String uetr = new UUID(payment / 2, payment % 2).toString();
        return String.join(
                ",", uetr, reporter, debtor, creditor, "EUR", Long.toString(amount), date, status, "", "", "");
    }

    private static String settle(List<String> lines, int partitions, int splitBytes) throws Exception {
        return text(new LocalRun(stoppedByNoFile(), List.of(bytes(String.join("\n", lines))), partitions, splitBytes)
                .result());
    }

    private static List<byte[]> files(Night night) throws IOException {
        List<byte[]> files = new ArrayList<>();
        for (NightFile file : night.files()) {
            ByteArrayOutputStream content = new ByteArrayOutputStream();
            file.writeTo(content);
            files.add(content.toByteArray());
        }
        return files;
    }

    private static byte[] example(String name) throws IOException {
        try (InputStream stream = SettlementTest.class.getResourceAsStream("/settlement-example/" + name)) {
            return stream.readAllBytes();
        }
    }

    private static byte[] bytes(String text) {
        return text.getBytes(ISO_8859_1);
    }

    private static String text(byte[] bytes) {
        return new String(bytes, ISO_8859_1);
    }

    @Test
    void noBankCanSendAllItsLinesToOneReduce() throws Exception {
        String rest = ",AAAAAAAA,AAAAAAAA,BBBBBBBB,EUR,125,2027-01-05,NEW,,,";
        ReportParser set = new ReportParser();
        assertThat(set.parse(Bytes.of("01234567-89ab-cdef-fedc-ba9876543210" + rest)))
                .isTrue();
        BytesBuilder lines = new BytesBuilder();
        for (long low = 0; low < 4_000; low++) {
            ReportParser.printUetr(Settlement.Parse.unscramble(0, low, set.setHigh(), set.setLow()), low, lines);
            lines.append(Bytes.of(rest + "\n"));
        }

        LocalRun foreseen = new LocalRun(new Settlement(), List.of(lines.toArray()), 8, 1 << 20);
        assertThat(foreseen.inputBytes(1, 0)).isGreaterThan(foreseen.outputBytes(0) * 9 / 10);

        for (String seed : List.of("0000000000000000", "f00dfeedc0ffee01")) {
            Job seeded = none -> new Settlement().plan(new Parameters(Map.of(Parameters.SEED, seed)));
            LocalRun run = new LocalRun(seeded, List.of(lines.toArray()), 8, 1 << 20);

            for (int partition = 0; partition < 8; partition++) {
                assertThat(run.inputBytes(1, partition)).isLessThan(run.outputBytes(0) / 4);
            }
            assertThat(run.result()).isEqualTo(foreseen.result());
        }
    }
}
