package io.quorate.generator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.withinPercentage;

import io.quorate.generator.NaiveSettlement.Line;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.math.BigInteger;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class NightTest {
    private static final long SIZE_BYTES = 8 << 20;

    @Test
    void theNaiveReadingGivesTheWorkedExample() throws IOException {
        assertThat(new NaiveSettlement(List.of(example("input.csv"))).answer()).isEqualTo(example("expected.csv"));
    }

    @ParameterizedTest
    @EnumSource
    void theAnswerIsWhatTheRulesMakeOfTheFiles(NightKind kind) throws IOException {
        long seed = 0;
        for (long sizeBytes : List.of(1L, 10_000L, 300_000L, SIZE_BYTES)) {
            for (long fileBytes : List.of(sizeBytes / 300 + 1, Night.DEFAULT_FILE_BYTES)) {
                Night night = Night.of(kind, sizeBytes, seed++, fileBytes);
                assertThat(answer(night)).isEqualTo(new NaiveSettlement(contents(night)).answer());
            }
        }
    }

    @Test
    void noFileOfADirtyNightStopsItHoweverSmall() throws IOException {
        for (long fileBytes : List.of(1L, 1_000L, Night.DEFAULT_FILE_BYTES)) {
            Night night = Night.of(NightKind.DIRTY, 300_000, fileBytes, fileBytes);
            assertThat(contents(night)).noneMatch(NaiveSettlement::stopsTheNight);
            assertThat(answer(night)).isEqualTo(new NaiveSettlement(contents(night)).answer());
        }
    }

    @ParameterizedTest
    @EnumSource
    void aNightHasTheSizeAskedFor(NightKind kind) throws IOException {
        List<String> files = contents(Night.of(kind, SIZE_BYTES, 1, 100_000));
        long bytes = files.stream().mapToLong(String::length).sum();
        assertThat(bytes).isCloseTo(SIZE_BYTES, withinPercentage(3));
        assertThat((double) bytes / lines(files).size()).isCloseTo(150, withinPercentage(3));
    }

    @Test
    void filesWrittenTogetherEqualFilesWrittenAlone(@TempDir Path folder) throws IOException {
        byte[] answer = Night.of(NightKind.DIRTY, 2 << 20, 7, 20_000).writeTo(folder);

        Night again = Night.of(NightKind.DIRTY, 2 << 20, 7, 20_000);
        assertThat(answer).isEqualTo(again.answer());
        assertThat(folder.toFile().list()).hasSameSizeAs(again.files());
        for (NightFile file : again.files()) {
            assertThat(Files.readString(folder.resolve(file.name()), ISO_8859_1))
                    .isEqualTo(content(file));
        }
    }

    @Test
    void aSeedGivesTheSameBytesOnEveryMachine() throws Exception {
        byte[] bytes =
                String.join("", contents(Night.of(NightKind.DIRTY, 1 << 20, 1))).getBytes(ISO_8859_1);
        assertThat(HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(bytes)))
                .isEqualTo("8e693a49226abdafe456ba1a8919cc5123f7d720f1516af4c20eb91468eb72bc");
        assertThat(answer(Night.of(NightKind.DIRTY, 1 << 20, 2)))
                .isNotEqualTo(answer(Night.of(NightKind.DIRTY, 1 << 20, 1)));
    }

    @ParameterizedTest
    @CsvSource({"ORDINARY, 0.03", "QUARTER_END, 0.30"})
    void theLargestSetHoldsItsShare(NightKind kind, double share) throws IOException {
        List<Line> lines = parsed(lines(contents(Night.of(kind, SIZE_BYTES, 1))));
        assertThat(largestShare(lines, Line::set)).isCloseTo(share, withinPercentage(5));
    }

    @Test
    void aLargeNightHasFortyBanksAndTensOfThousandsOfSets() {
        Night night = Night.of(NightKind.ORDINARY, 2L << 30, 1);
        assertThat(night.files().stream()
                        .map(file -> file.name().substring(0, 8))
                        .distinct())
                .hasSize(40);
        assertThat(answer(night).lines().count()).isGreaterThan(30_000);
    }

    @Test
    void theTargetNightCanBePlannedAndAnyFileWrittenAlone() throws IOException {
        List<NightFile> files =
                Night.of(NightKind.QUARTER_END, 60_000_000_000_000L, 1).files();
        assertThat(files.get(files.size() / 2).writeTo(OutputStream.nullOutputStream()))
                .isCloseTo(Night.DEFAULT_FILE_BYTES, withinPercentage(3));
    }

    @Test
    void eachFileHoldsOneBanksReportsOfManySets() throws IOException {
        for (NightFile file : Night.of(NightKind.ORDINARY, 1 << 20, 1).files()) {
            List<Line> lines = parsed(NaiveSettlement.lines(content(file)));
            assertThat(lines)
                    .extracting(Line::reporter)
                    .containsOnly(file.name().substring(0, 8));
            assertThat(largestShare(lines, Line::set)).isLessThan(0.5);
        }
    }

    @Test
    void anOrdinaryNightHasSharedUetrsAndSumsBeyond64Bits() throws IOException {
        Night night = Night.of(NightKind.ORDINARY, 1 << 20, 1);
        Map<String, Long> setsByUetr = new NaiveSettlement(contents(night))
                .paymentsBySet().values().stream()
                        .flatMap(payments -> payments.keySet().stream())
                        .collect(groupingBy(uetr -> uetr, counting()));
        assertThat(setsByUetr).containsValue(2L);
        assertThat(answer(night).lines().map(line -> new BigInteger(line.split(",", -1)[7]).bitLength()))
                .anyMatch(bits -> bits > 64);
    }

    @Test
    void aStormRepeatsOneLineInEveryFile() throws IOException {
        List<String> files = contents(Night.of(NightKind.STORM, SIZE_BYTES, 1));
        String repeated = NaiveSettlement.lines(files.get(0)).get(0);
        assertThat(files).allMatch(file -> file.contains(repeated));
        assertThat(Collections.frequency(lines(files), repeated) * (repeated.length() + 1.0) / SIZE_BYTES)
                .isCloseTo(0.2, withinPercentage(3));
    }

    @Test
    void aDirtyNightRejectsOneLineInTwentyAndGoesToTheLimits() throws IOException {
        List<String> files = contents(Night.of(NightKind.DIRTY, SIZE_BYTES, 1));
        List<String> lines = lines(files);
        assertThat(1 - (double) parsed(lines).size() / lines.size()).isCloseTo(0.05, withinPercentage(3));
        assertThat(lines.stream().map(String::length).distinct()).contains(0, 65_536, 65_537);
        assertThat(files).anyMatch(file -> !file.endsWith("\n"));
    }

    @Test
    void anUnknownKindIsAnsweredWithTheKnownOnes() {
        assertThat(NightKind.parse("quarter-end")).isEqualTo(NightKind.QUARTER_END);
        assertThatThrownBy(() -> NightKind.parse("calm")).hasMessageContaining("ordinary, quarter-end");
    }

    private static double largestShare(List<Line> lines, Function<Line, String> key) {
        return (double) Collections.max(
                        lines.stream().collect(groupingBy(key, counting())).values())
                / lines.size();
    }

    private static List<Line> parsed(List<String> lines) {
        return lines.stream()
                .flatMap(line -> NaiveSettlement.parse(line).stream())
                .toList();
    }

    private static List<String> lines(List<String> files) {
        return files.stream()
                .flatMap(file -> NaiveSettlement.lines(file).stream())
                .toList();
    }

    private static String answer(Night night) {
        return new String(night.answer(), ISO_8859_1);
    }

    private static List<String> contents(Night night) throws IOException {
        List<String> contents = new ArrayList<>();
        for (NightFile file : night.files()) {
            contents.add(content(file));
        }
        return contents;
    }

    private static String content(NightFile file) throws IOException {
        ByteArrayOutputStream out = new ByteArrayOutputStream();
        assertThat(file.writeTo(out)).isEqualTo(out.size());
        return out.toString(ISO_8859_1);
    }

    private static String example(String name) throws IOException {
        try (InputStream in = NightTest.class.getResourceAsStream("/settlement-example/" + name)) {
            return new String(in.readAllBytes(), ISO_8859_1);
        }
    }
}
