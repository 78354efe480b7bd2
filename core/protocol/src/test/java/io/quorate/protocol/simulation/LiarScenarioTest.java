package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.FIRST_REDUCE;
import static io.quorate.protocol.simulation.Scenario.MAPS;
import static io.quorate.protocol.simulation.Scenario.TASKS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Machine.Defect;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

class LiarScenarioTest {
    private final Scenario scenario = new Scenario();

    static Stream<Arguments> trickles() {
        return Stream.of(100, 1_000, 10_000, 100_000)
                .flatMap(millis ->
                        Stream.of(-1, 0, MAPS - 1, FIRST_REDUCE, TASKS - 1).map(task -> Arguments.of(millis, task)));
    }

    /** With no task to withhold, it works at 1% of its speed. */
    @ParameterizedTest
    @MethodSource("trickles")
    void aTricklingSiteCostsAtMostTwoAndAHalfRunsAndTenSeconds(int millisPerTask, int withheldTask) {
        Scenario plain = new Scenario();
        long faultFreeMillis = plain.run(plain.job("night").taking(millisPerTask));

        scenario.site("a").turnByzantine().boasts = true;
        if (withheldTask < 0) {
            scenario.engine("a").pacePercent = 10_000;
        } else {
            scenario.strikeOnce("a", withheldTask, Defect.NEVER_FINISHES);
        }

        assertThat(scenario.run(scenario.job("night").taking(millisPerTask)))
                .isLessThanOrEqualTo(faultFreeMillis * 5 / 2 + 10_000);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    static Stream<Arguments> withholdings() {
        return Stream.of(Liar.Withheld.values())
                .flatMap(what -> Stream.of(List.of("b"), List.of("c", "d"), List.of("b", "c", "d"))
                        .map(victims -> Arguments.of(what, victims)));
    }

    @ParameterizedTest
    @MethodSource("withholdings")
    void withholdingAnythingFromAnyoneCostsNoMoreThanTrickling(Liar.Withheld what, List<String> victims) {
        Scenario plain = new Scenario();
        long faultFreeMillis = plain.run(plain.job("night"));

        Liar liar = scenario.site("a").turnByzantine();
        liar.withheld.add(what);
        liar.victims = victims;

        assertThat(scenario.run(scenario.job("night"))).isLessThanOrEqualTo(faultFreeMillis * 5 / 2 + 10_000);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, FIRST_REDUCE})
    void aSiteThatCorruptsEverythingIsReplacedAndDistrusted(int fromTask) {
        Scenario plain = new Scenario();
        long faultFreeMillis = plain.run(plain.job("night"));

        scenario.site("a").turnByzantine().boasts = true;
        scenario.engine("a")
                .machines()
                .forEach(machine -> machine.afflict(Defect.FLIPS_BITS, task -> task >= fromTask, Integer.MAX_VALUE));

        assertThat(scenario.run(scenario.job("night"))).isLessThanOrEqualTo(faultFreeMillis * 5 / 2 + 10_000);
        assertThat(scenario.distrustedBy("d")).containsExactly("a");
    }

    @Test
    void aTieBreakerThatMissedOneOfTheVotesDoesNotCallInTheNextStandby() {
        Liar liar = scenario.site("b").turnByzantine();
        liar.withheld.add(Liar.Withheld.VOTES);
        liar.victims = List.of("c");
        scenario.strikeOnce("a", 1, Defect.FLIPS_BITS);
        scenario.run(scenario.job("night"));

        assertThat(scenario.tasksRunAt("c")).contains(1);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @Test
    void aSiteThatOnlyEchoesItsPeerCannotGetThatPeersFlipCertified() {
        scenario.site("a").turnByzantine().echoes = true;
        scenario.afflictAll("a", Defect.NEVER_FINISHES);
        scenario.strikeOnce("b", 1, Defect.FLIPS_BITS);
        scenario.run(scenario.job("night"));

        assertThat(scenario.tasksRerunAt("b")).contains(1);
    }

    @Test
    void forgingAndFloodingNeitherFailAJobNorBreakTheTrafficBound() {
        Liar liar = scenario.site("a").turnByzantine();
        liar.forgeryRate = 1;
        liar.replayRate = 1;
        liar.equivocates = true;

        scenario.run(scenario.job("night").taking(10_000).writing(1_000, 1_000));
    }

    @Test
    void outputThatALiarOnlyClaimsToStoreIsStillAtACorrectSite() {
        scenario.site("a").turnByzantine();
        scenario.site("a").store().pretends = true;
        scenario.run(scenario.job("night"));
        assertThat(scenario.fewestCopies()).isPositive();

        scenario.pass(10_000);
        assertThat(scenario.fewestCopies())
                .as("with the slack of a small output")
                .isEqualTo(2);
    }

    @ParameterizedTest
    @EnumSource(names = {"FULL_DISK", "LACKS_MEMORY"})
    void oneLiarAndOneWeakSiteCannotFailAJob(Defect weakness) {
        scenario.site("a").turnByzantine().forgeryRate = 0.5;
        scenario.afflictAll("a", Defect.LACKS_MEMORY);
        scenario.afflictAll("b", weakness);

        scenario.run(scenario.job("night"));
    }
}
