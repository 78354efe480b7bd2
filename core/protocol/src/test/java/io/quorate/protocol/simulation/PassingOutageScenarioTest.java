package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.StoredPart;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A folder of a site's store is away for a moment, as a mount can be. */
class PassingOutageScenarioTest {
    @Test
    void allMapsThatMissedTheirInputRunAgainTogether() {
        Scenario scenario = new Scenario(World.Shape.of(1, 2), 400);
        FakeJob job = scenario.submit(scenario.job("night").taking(10));
        scenario.awaitAttempts("a", 1);
        scenario.site("a").store().input().wipe();
        scenario.site("c").store().input().wipe();
        scenario.world.network().cut(scenario.site("d"));
        scenario.pass(10_000);

        scenario.site("a").refill(scenario.dataset);

        assertThat(scenario.awaitCommit(job)).isLessThan(60_000);
    }

    @Test
    void oldOutputThatWasAwayAtBothHoldersIsFoundAgainSoon() {
        Scenario scenario = new Scenario();
        scenario.run(scenario.job("night").writing(1_000_000, 1_000_000_000));
        scenario.world.nodes().forEach(node -> node.store().input().wipe());
        scenario.pass(2 * scenario.world.timing().scrubMillis());
        List<StoredPart> parts = scenario.world.oracle().acknowledgedParts();
        List<Node> holders = List.of(scenario.site("a"), scenario.site("b"));
        for (Node holder : holders) {
            holder.crash();
            holder.store().loseParts();
            holder.start();
        }
        scenario.pass(6_000);
        assertThat(holders).noneMatch(PassingOutageScenarioTest::hasEnoughCopies);

        holders.forEach(holder -> parts.forEach(holder.store()::write));
        scenario.pass(60_000);

        assertThat(holders).allMatch(PassingOutageScenarioTest::hasEnoughCopies);
    }

    private static boolean hasEnoughCopies(Node node) {
        return node.core().view().getCustody().getShortOutputsList().isEmpty();
    }

    @Test
    void aSiteGivesUpItsCopyWhileItsStoreFailsAndBlamesTheStoreNoLonger() {
        Scenario scenario = new Scenario();
        Node site = scenario.site("a");
        site.store().failing = true;
        scenario.submit(scenario.job("night"));
        scenario.await(() -> problemAt(site).contains("its store fails"));

        site.store().input().wipe();
        site.store().failing = false;
        scenario.pass(120_000);

        assertThat(problemAt(site)).contains("missing").doesNotContain("its store fails");
    }

    @Test
    void itHoldsItsCopyAgainOnceTheStoreIsBackWithIt() {
        Scenario scenario = new Scenario();
        Node site = scenario.site("a");
        site.store().failing = true;
        scenario.submit(scenario.job("night"));
        scenario.pass(60_000);
        assertThat(site.core().view().getCustody().getDatasets(0).getHoldersList())
                .doesNotContain("a");

        site.store().failing = false;
        scenario.pass(120_000);

        assertThat(site.core().view().getCustody().getDatasets(0).getHoldersList())
                .contains("a");
    }

    @Test
    @ExpectedToFail(value = "a site learns of it only by looking", withExceptions = AssertionError.class)
    void inputThatTurnsUnreadableWhileNothingUsesItStopsCountingWithinAMinute() {
        Scenario scenario = new Scenario();
        scenario.site("a").store().failing = true;
        scenario.pass(60_000);

        assertThat(problemAt(scenario.site("a"))).isNotEmpty();
    }

    private static String problemAt(Node site) {
        return site.core().view().getCustody().getDatasets(0).getProblem();
    }
}
