package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Scenario.ALL_TASKS;
import static io.quorate.protocol.simulation.Scenario.FIRST_FINAL;
import static io.quorate.protocol.simulation.Scenario.FIRST_REDUCE;
import static io.quorate.protocol.simulation.Scenario.MAPS;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.PeerMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class CorruptionScenarioTest {
    private final Scenario scenario = new Scenario();

    @Test
    void oneCorruptMapCostsOneTieBreakAndOneRunOnAnotherMachine() {
        scenario.strikeOnce("a", 1, Defect.FLIPS_BITS);
        FakeJob job = scenario.job("night");
        scenario.run(job);

        assertThat(scenario.tasksRerunAt("a")).containsExactly(1);
        assertThat(scenario.tasksRerunAt("b")).isEmpty();
        assertThat(scenario.tasksRunAt("c")).containsExactly(1);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
        List<String> machines = scenario.attempts("a").stream()
                .filter(each -> each.getTask() == 1)
                .map(Attempt::getMachine)
                .toList();
        assertThat(machines).doesNotHaveDuplicates();
        assertThat(scenario.quarantined()).containsExactly(machines.get(0));
        assertThat(scenario.explanation("a", job))
                .contains("Map 1", "disputed", "sites b, c", machines.get(0), "run again");
    }

    /** A short map is run again between the tie-breaker's confirmation and its vote. */
    @ParameterizedTest
    @ValueSource(ints = {1, 10, 30})
    void theLoserOfATieBreakIsNamedHoweverSoonItCorrectsItself(int taskMillis) {
        scenario.strikeOnce("a", 1, Defect.FLIPS_BITS);
        FakeJob job = scenario.job("night").taking(taskMillis);
        scenario.run(job);

        for (String site : List.of("a", "b")) {
            assertThat(scenario.explanation(site, job))
                    .contains("Site a voted otherwise, and is outvoted")
                    .doesNotContain("Site b voted otherwise");
        }
    }

    @ParameterizedTest
    @CsvSource({"15, 100", "13, 190"})
    void aLateDisputeRunsAgainOnlyTheReducersWhoseInputChanged(int map, int peerPacePercent) {
        scenario.engine("b").pacePercent = peerPacePercent;
        scenario.strikeOnce("a", map, Defect.FLIPS_BITS);
        scenario.run(scenario.job("night"));

        // The flip spoils the first partition of each round. The first round had read it before the tie was broken.
        assertThat(scenario.tasksRerunAt("a"))
                .contains(map, FIRST_REDUCE)
                .doesNotHaveDuplicates()
                .isSubsetOf(map, FIRST_REDUCE, FIRST_FINAL);
        assertThat(scenario.tasksRerunAt("b")).isEmpty();
        assertThat(scenario.tasksRunAt("c")).containsExactly(map);
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(ints = {FIRST_REDUCE, FIRST_FINAL})
    void aCorruptReduceIsRunAgainByTheActiveSitesWithNoTakeover(int task) {
        scenario.strikeOnce("a", task, Defect.FLIPS_BITS);
        scenario.run(scenario.job("night"));

        assertThat(scenario.tasksRerunAt("a"))
                .contains(task)
                .doesNotHaveDuplicates()
                .isSubsetOf(task, FIRST_FINAL);
        assertThat(scenario.tasksRerunAt("b")).containsExactly(task);
        assertNoStandbyRan();
    }

    @Test
    void aDamagedSpillCostsOneRunAndItsMachineIsQuarantined() {
        scenario.strikeOnce("a", 5, Defect.DAMAGES_SPILLS);
        scenario.run(scenario.job("night"));

        assertThat(scenario.tasksRerunAt("a")).containsExactly(5);
        assertThat(scenario.quarantined()).hasSize(1);
        assertNoStandbyRan();
    }

    @Test
    void aDamagedSegmentIsMendedInsideItsSite() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", 8);
        scenario.engine("a").rot(2);
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRerunAt("a")).containsExactly(2);
        assertThat(scenario.explanation("a", job)).contains("Map 2 has a damaged segment");
        assertNoStandbyRan();
    }

    @Test
    void aCorruptRecomputationOfAnAgreedMapIsCaughtWithoutAsking() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", 12);
        scenario.engine("a").rot(2);
        scenario.strikeOnce("a", 2, Defect.FLIPS_BITS);
        scenario.awaitCommit(job);

        assertThat(scenario.tasksRerunAt("a")).startsWith(2, 2).isSubsetOf(2, FIRST_REDUCE, FIRST_FINAL);
        assertThat(scenario.tasksRerunAt("b")).isEmpty();
        assertNoStandbyRan();
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 4})
    void withABadMachineAtEverySiteExactlyThoseThatSpoiledATaskAreQuarantined(int machines) {
        Scenario bad = new Scenario(World.Shape.of(1, machines), MAPS);
        bad.world.nodes().forEach(node -> node.engine().machines().get(0).afflict(Defect.REPEATS_ERROR));
        bad.run(bad.job("night"));

        List<String> spoilers = bad.world.nodes().stream()
                .flatMap(node -> node.engine().machines().stream())
                .filter(machine -> machine.spoiledATask)
                .map(machine -> machine.name)
                .toList();
        assertThat(bad.quarantined()).isEqualTo(spoilers).contains("a1", "b1");
        assertThat(bad.site("a").core().release("a1")).isTrue();
        assertThat(bad.quarantined()).doesNotContain("a1");
    }

    @Test
    void aSiteThatLostAVoteMovesDownTheOrderAndEarnsItsWayBack() {
        scenario.strikeOnce("a", 1, Defect.FLIPS_BITS);
        scenario.run(scenario.job("night"));
        assertThat(scenario.distrustedBy("d")).containsExactly("a");

        List<Integer> places = new ArrayList<>();
        for (int index = 0; index < 16; index++) {
            FakeJob job = scenario.unplacedJob("night-" + index).taking(10);
            scenario.run(job);
            places.add(scenario.order(job).indexOf("a"));
        }
        assertThat(places).startsWith(3, 3, 3).containsAnyOf(0, 1);
        assertThat(scenario.distrustedBy("d")).isEmpty();
    }

    @Test
    void aChangedChunkOfInputIsFetchedFromAPeer() {
        scenario.site("a").store().input().change(scenario.dataset, 3, 7);
        scenario.run(scenario.job("night"));

        assertThat(scenario.site("a").store().input().isWhole(scenario.dataset)).isTrue();
        assertThat(scenario.tasksRerunAt("a")).containsExactly(3);
        assertNoStandbyRan();
    }

    @Test
    void aLiarThatSpendsTheBudgetForRepairsCostsASiteWithAChangedChunkOnlyATakeover() {
        scenario.site("a").store().input().change(scenario.dataset, Scenario.MAPS - 1, 7);
        Node liar = scenario.site("d");
        liar.turnByzantine().withheld.add(Liar.Withheld.CUSTODY);
        FakeJob job = scenario.submit(scenario.job("night"));
        for (int request = 0; request < 6_000 && !scenario.hasEnded(job); request++) {
            PeerMessage.Builder fetch = PeerMessage.newBuilder();
            fetch.getCustodyBuilder()
                    .getFetchBuilder()
                    .setTransfer(request)
                    .setJobId(job.id())
                    .getChunkBuilder();
            List.of("b", "c").forEach(site -> scenario.world.network().send(liar, site, fetch.build()));
            scenario.pass(10);
        }
        scenario.awaitCommit(job);

        assertThat(scenario.site("a").store().input().isWhole(scenario.dataset)).isFalse();
        assertThat(scenario.tasksRunAt("c")).isEqualTo(ALL_TASKS);
    }

    @Test
    void aSiteWhoseInputTheBudgetCannotRepairStepsAside() {
        scenario.site("a").store().input().cutShort(scenario.dataset, 3, 0);
        FakeJob job = scenario.job("night").writing(1_000, 1_000);
        scenario.run(job);

        assertThat(scenario.tasksRunAt("c")).isEqualTo(ALL_TASKS);
        assertThat(scenario.explanation("a", job)).contains("Site a does not hold dataset night");
    }

    @Test
    void aFullDiskNeverYieldsAStatementAndAStandbyStoresTheOutput() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", 1);
        scenario.site("a").store().full = true;

        assertThat(scenario.outcome(job).getCommitted().getStatementsList().stream()
                        .map(each -> each.getSigner()))
                .contains("b", "c");
        assertThat(scenario.fewestCopies()).isGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({"rots, 1000", "vanishes, 1000", "vanishes, 1000000000000"})
    void aPartLostWhileATakeoverRunsIsComputedAgainBeforeItIsVouchedFor(String fate, long bytesPerPart) {
        FakeJob job = scenario.submit(scenario.job("night").writing(1_000_000, bytesPerPart));
        scenario.awaitAttempts("b", Scenario.FIRST_FINAL);
        scenario.pass(500);
        scenario.world.network().cut(scenario.site("b"));
        scenario.awaitAttempts("a", Scenario.TASKS);
        if (fate.equals("rots")) {
            scenario.site("a").store().rotParts();
        } else {
            scenario.site("a").store().loseParts();
        }
        scenario.await(() -> scenario.hasEnded(job));

        assertThat(scenario.world.oracle().acknowledgedParts())
                .hasSize(2)
                .allMatch(scenario.site("a").store()::holds)
                .allMatch(scenario.site("c").store()::holds);
        assertThat(scenario.tasksRerunAt("a")).containsExactly(Scenario.FIRST_FINAL, Scenario.FIRST_FINAL + 1);
    }

    @Test
    void aSiteWhoseStoreCannotBeReadAtTheEndSignsNothing() {
        scenario.engine("b").pacePercent = 120;
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("a", Scenario.TASKS);
        scenario.site("a").store().failing = true;

        assertThat(scenario.outcome(job).getCommitted().getStatementsList().stream()
                        .map(each -> each.getSigner()))
                .containsExactly("b", "c");
    }

    @ParameterizedTest
    @ValueSource(longs = {1_000, 1_000_000_000})
    void scrubbingRestoresRottenOutputByCopyingOrRecomputing(long bytesPerPart) {
        scenario.run(scenario.job("night").writing(1_000_000, bytesPerPart));
        scenario.site("a").store().rotParts();
        scenario.pass(Timing.DEFAULT.scrubMillis() + 60_000);

        assertThat(scenario.fewestCopies()).isEqualTo(bytesPerPart == 1_000 ? 3 : 2);
    }

    private void assertNoStandbyRan() {
        assertThat(scenario.tasksRunAt("c")).isEmpty();
        assertThat(scenario.tasksRunAt("d")).isEmpty();
    }
}
