package io.quorate.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.Bytes;
import io.quorate.api.FolderNames;
import io.quorate.generator.Night;
import io.quorate.generator.NightFile;
import io.quorate.generator.NightKind;
import io.quorate.kernel.JobFailure;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

class StatementsTest {
    private static final List<List<Integer>> SIX_STRIPES = List.of(List.of(0, 2, 4), List.of(1, 3, 5));
    private static final String UETR = "01234567-89ab-cdef-fedc-ba9876543210";
    private static final String LINE = UETR + ",BBBBBBBB,AAAAAAAA,BBBBBBBB,EUR,125,2027-01-05,NEW,,,\n";

    private static LocalRun run(String... files) throws IOException, JobFailure {
        return new LocalRun(
                new Statements(),
                Stream.of(files).map(file -> file.getBytes(UTF_8)).toList(),
                2,
                1_000);
    }

    @ParameterizedTest
    @EnumSource(NightKind.class)
    void agreesWithTheNaiveStatementsAndWithTheNightsSettlement(NightKind kind) throws Exception {
        Night night = Night.of(kind, 12 << 20, 40);
        List<byte[]> files = new ArrayList<>();
        Map<String, byte[]> byName = new TreeMap<>();
        for (NightFile file : night.files()) {
            ByteArrayOutputStream bytes = new ByteArrayOutputStream();
            file.writeTo(bytes);
            files.add(bytes.toByteArray());
            byName.put(new LocalRun.MemoryDataset(files).path(files.size() - 1), bytes.toByteArray());
        }
        Map<String, List<String>> expected = NaiveStatements.of(byName);
        assertThat(expected).hasSize(80 + (kind == NightKind.DIRTY ? files.size() : 0));

        for (LocalRun run : List.of(
                new LocalRun(new Statements(), files, 3, 1 << 30),
                new LocalRun(new Statements(), files, 17, 100_003, 1 << 20, SIX_STRIPES))) {
            Map<String, List<String>> found = run.folders();
            assertThat(positionsIn(found)).isEqualTo(positionsBy(new String(night.answer(), UTF_8)));
            found.replaceAll((folder, lines) -> folder.startsWith("bank=")
                    ? lines.stream().sorted().toList()
                    : lines.stream()
                            .map(line -> line.replaceFirst(",[^,]+$", ""))
                            .toList());
            assertThat(found).isEqualTo(expected);
        }
    }

    private static Map<String, BigInteger> positionsIn(Map<String, List<String>> folders) {
        Map<String, BigInteger> positions = new TreeMap<>();
        folders.forEach((folder, lines) -> lines.stream()
                .filter(line -> folder.endsWith("/positions"))
                .map(line -> line.split(",", -1))
                .forEach(field -> positions.put(folder + field[0] + field[1], new BigInteger(field[2]))));
        return positions;
    }

    /** Each set's net is added once and taken away once, so these add up to zero for each date and currency. */
    private static Map<String, BigInteger> positionsBy(String settlement) {
        Map<String, BigInteger> positions = new TreeMap<>();
        settlement
                .lines()
                .map(line -> line.split(",", -1))
                .filter(field -> field.length > 2 && !field[4].equals("0"))
                .forEach(field -> {
                    BigInteger net = new BigInteger(field[7]);
                    positions.merge(
                            "bank=" + field[2] + "/positions" + field[0] + field[1], net.negate(), BigInteger::add);
                    positions.merge("bank=" + field[3] + "/positions" + field[0] + field[1], net, BigInteger::add);
                });
        return positions;
    }

    /** The client makes room for a folder for each file, but cannot know how many banks the lines name. */
    @Test
    @ExpectedToFail(
            value = "a small night has one last task, and a task may write to 32,768 folders",
            withExceptions = AssertionError.class)
    void aSmallNightMayNameVeryManyBanks() {
        StringBuilder night = new StringBuilder();
        IntStream.range(0, 33_000).forEach(bank -> night.append(LINE.replace("AAAAAAAA", "%08d".formatted(bank))));
        List<byte[]> files = List.of(night.toString().getBytes(UTF_8));

        assertThatCode(() -> new LocalRun(new Statements(), files, 1, 1 << 30)).doesNotThrowAnyException();
    }

    @Test
    void anUnmatchedPaymentGoesToBothBanks() throws Exception {
        assertThat(run(LINE).folders())
                .isEqualTo(Map.of(
                        "bank=AAAAAAAA/unmatched", List.of(UETR + ",2027-01-05,EUR,BBBBBBBB,only-theirs,AAAAAAAA,125"),
                        "bank=BBBBBBBB/unmatched", List.of(UETR + ",2027-01-05,EUR,AAAAAAAA,only-yours,AAAAAAAA,125")));
    }

    @Test
    void aPositionIsWhatTheBankReceivesLessWhatItPays() throws Exception {
        assertThat(run(LINE, LINE.replaceFirst("BBBBBBBB", "AAAAAAAA")).folders())
                .isEqualTo(Map.of(
                        "bank=AAAAAAAA/positions", List.of("2027-01-05,EUR,-125"),
                        "bank=BBBBBBBB/positions", List.of("2027-01-05,EUR,125")));
    }

    @Test
    void everyRejectedLineHasItsOffsetInTheFileAndItsReason() throws Exception {
        assertThat(run("\ufeff\n" + "x".repeat(70_000) + "\n" + LINE + LINE.replace("NEW", "OLD"))
                        .folders()
                        .values())
                .contains(List.of(
                        "3,the line is blank",
                        "4,the line is over 65536 bytes long as when lines end in CR and not in LF",
                        (70_005 + LINE.length()) + ",status is neither NEW nor CXL"));
    }

    @Test
    void manyRejectedLinesOfOneSplitStayInOrder() throws Exception {
        LocalRun run =
                new LocalRun(new Statements(), List.of("\n".repeat(20_000).getBytes(UTF_8)), 2, 15_000);

        assertThat(run.folders().values())
                .containsExactly(IntStream.range(0, 20_000)
                        .mapToObj(offset -> offset + ",the line is blank")
                        .toList());
    }

    @Test
    void noCounterShowsABankTheOthersFiles() throws Exception {
        LocalRun run = run(LINE + "bad\n");

        assertThat(IntStream.rangeClosed(0, run.rounds()).boxed().flatMap(round -> run.outcomes(round).stream()))
                .allMatch(task -> task.counters().isEmpty());
    }

    @Test
    void aFileThatStopsTheSettlementStopsTheStatements() {
        assertThatThrownBy(() -> run(LINE, "bad\n"))
                .isInstanceOfSatisfying(
                        JobFailure.class,
                        failure -> assertThat(failure.blamesInput()).isTrue());
    }

    @Test
    void everyFileHasAFolderOfItsOwn() {
        String tooLong = "bank/" + "\ud83d\ude00".repeat(200);
        assertThat(Stream.of(
                                "a\nb",
                                "a\tb",
                                "a?b",
                                "a\\b",
                                "_day=1/a",
                                "_day=1/a\n",
                                tooLong,
                                tooLong + "x",
                                "a/".repeat(200) + "b")
                        .map(file -> RejectedLines.folderOf(Bytes.of(file))))
                .doesNotHaveDuplicates()
                .allMatch(FolderNames::isValid)
                .contains("rejected/a?b", "rejected/_day=1/a");
    }
}
