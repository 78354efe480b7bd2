package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Jobs in stripes on four sites. The input is too small to get stripes, so the tests ask for them. */
@Order(14)
class StripesIT {
    private static final int STRIPES = 6;
    private static final String IN_STRIPES = " --stripes 6 --partitions 12 --split-size 2M --separate-splits";
    private static final String NIGHT = "--input striped --job settlement" + IN_STRIPES;
    private static final String ALL_SHARE = " --prefer a,b,c,d --sharing-sites 4";

    private static Lab lab;
    private static String expected;

    @BeforeAll
    static void generateANightWithRejectedLines() {
        lab = Lab.shared(Labs.EMBEDDED);
        expected = lab.generate("striped", "--size 16M --night dirty --seed 18");
    }

    @AfterEach
    void restore() {
        Drill.restore(lab);
    }

    @Test
    void everyTaskRunsTwiceAndTheBytesAreTheSameWhicheverSitesRanWhat() {
        Finished.Status shared = lab.commit("shared", NIGHT + ALL_SHARE);
        Finished.Status paired = lab.commit("paired", NIGHT + " --prefer d,b");

        int half = shared.tasks() / 2;
        assertThat(shared.attempts()).isEqualTo(Map.of("a", half, "b", half, "c", half, "d", half));
        assertThat(paired.attempts()).isEqualTo(Map.of("a", 0, "b", paired.tasks(), "c", 0, "d", paired.tasks()));
        assertThat(paired.resultDigest()).isEqualTo(shared.resultDigest());
        Path result = lab.get("shared");
        lab.run("verify %s", result).expect(0);
        assertThat(Lab.joinParts(result)).isEqualTo(expected);
        assertThat(expected).contains("REJECTED," + shared.counters().get("rejected lines") + "\n");
    }

    @Test
    void aSmallJobStaysInOneStripeAndGivesTheSameLines() {
        Finished.Status status = lab.commit("small", "--input striped --job settlement");

        assertThat(status.attempts().values()).containsExactlyInAnyOrder(0, 0, status.tasks(), status.tasks());
        assertThat(lab.get("small").resolve("part-r-00001")).doesNotExist();
        assertThat(lab.result("small")).isEqualTo(expected);
    }

    @Test
    void theSurvivorsShareALostSitesStripesAndDoNotRedoTheCertifiedOne() {
        lab.run("lab lie a --how withhold --what statements,register --from-statement 2")
                .expect(0);
        lab.run("submit lost --detach " + NIGHT + ALL_SHARE).expect(0);
        Lab.awaitUntil(
                "a has signed for a second stripe",
                () -> lab.describe().toString().contains("withheld statements on job lost "));
        lab.run("lab kill a").expect(0);

        Finished.Status status =
                lab.run("wait lost --json --timeout 4m").expect(0).status();

        assertThat(stripesRunBy(status, "b", "c", "d")).containsExactlyInAnyOrder(3.0, 4.0, 4.0);
        assertThat(lab.result("lost")).isEqualTo(expected);
    }

    @Test
    void theOtherThreeShareTheJobWhenASiteIsDarkFromTheStart() {
        lab.run("lab cut c").expect(0);

        Finished.Status status = lab.commit("dark-start", NIGHT + " --sharing-sites 4");

        assertThat(stripesRunBy(status, "a", "b", "d")).containsExactly(4.0, 4.0, 4.0);
        assertThat(lab.result("dark-start")).isEqualTo(expected);
    }

    @Test
    void threeHoldersOfTheInputShareTheJobAndTwoOfThemCanFinishIt() {
        List<String> lines = IntStream.range(0, 20_000)
                .mapToObj(n -> n * 7_919 % 20_011 + "\n")
                .toList();
        Path folder = lab.write("held-by-three", Map.of("numbers", String.join("", lines)));
        List.of("a", "b", "d")
                .forEach(site -> lab.run("lab deliver %s held-by-three --to %s", folder, site)
                        .expect(0));
        lab.run("dataset adopt held-by-three held-by-three").expect(0);
        String sort = "--input held-by-three --job sort --sharing-sites 4" + IN_STRIPES;

        Finished.Status status = lab.commit("three-holders", sort);
        lab.run("lab corrupt a --at map --rate 1").expect(0);
        Finished.Status outvoted = lab.commit("two-good-holders", sort);

        assertThat(stripesRunBy(status, "a", "b", "c", "d")).containsExactly(4.0, 4.0, 0.0, 4.0);
        assertThat(outvoted.disputes()).isPositive();
        assertThat(outvoted.resultDigest()).isEqualTo(status.resultDigest());
        assertThat(lab.result("two-good-holders"))
                .isEqualTo(lines.stream().sorted().collect(Collectors.joining()));
    }

    @Test
    void aJobWhoseDeclarationIsFalseStillGivesTheResultOfOneStripe() {
        lab.commit(
                "false-stripes",
                "--input striped --jar " + JobJar.PATH + " --class io.quorate.acceptance.jobs.FalselyStriped"
                        + IN_STRIPES);

        assertThat(lab.result("false-stripes")).isEqualTo("all\tall\n");
    }

    private static List<Double> stripesRunBy(Finished.Status status, String... sites) {
        return List.of(sites).stream()
                .map(site -> (double) status.attempts().get(site) * STRIPES / status.tasks())
                .toList();
    }
}
