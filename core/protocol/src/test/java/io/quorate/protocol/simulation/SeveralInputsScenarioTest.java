package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import org.junit.jupiter.api.Test;

class SeveralInputsScenarioTest {
    private static final FakeDataset RATES = FakeDataset.of("rates", "rates", 4);
    private static final List<String> SITES = List.of("a", "b", "c", "d");

    private final Scenario scenario = new Scenario();
    private final FakeJob join = new FakeJob(
                    "join",
                    "join",
                    List.of(scenario.dataset, RATES),
                    List.of(4, 2),
                    RATES.splitBytes(),
                    Specification.getDefaultInstance())
            .taking(1_000)
            .preferring(SITES);

    private void adoptRates(List<String> holders) {
        scenario.world.client().adopt(RATES, holders);
        scenario.pass(10_000);
    }

    @Test
    void aChangedChunkIsRepairedInItsOwnDataset() {
        adoptRates(SITES);
        FakeInput input = scenario.site("a").store().input();
        input.change(scenario.dataset, 1, 5);
        input.change(RATES, 2, 7);
        scenario.run(join);

        assertThat(List.of(scenario.dataset, RATES)).allMatch(input::isWhole);
        assertThat(scenario.attempts("c")).isEmpty();
        assertThat(scenario.attempts("d")).isEmpty();
    }

    @Test
    void aJobThatCanNeverBeBoundSinceOneInputHasExpiredLetsTheOtherBePruned() {
        adoptRates(SITES);
        scenario.world.define(join);
        scenario.world.nodes().forEach(node -> node.upload(join.specification().getCodeDigest()));
        scenario.pass(1_000);
        Node site = scenario.site("a");
        scenario.world.network().lossByKind.put(PeerMessage.KindCase.REGISTER, 1.0);
        site.offer(scenario.world.client().binding(join).build());
        Proposal first = scenario.world.client().expiry(RATES, "first", List.of());
        List.of("b", "c", "d").forEach(other -> scenario.site(other).offer(first));
        scenario.pass(200);
        site.crash();
        scenario.world.network().lossByKind.clear();
        scenario.await(() ->
                scenario.world.oracle().valueOf(Names.REMOVAL + RATES.name()).isPresent());
        site.start();
        scenario.await(site::isCaughtUp);
        scenario.site("d").crash();

        Proposal second = scenario.world.client().expiry(scenario.dataset, "second", List.of());
        List.of("a", "b", "c").forEach(each -> scenario.site(each).offer(second));

        scenario.await(() -> scenario.world.oracle().valueOf(second.getName()).isPresent());
        assertThat(scenario.world.oracle().valueOf(second.getName())).contains(second);
    }

    @Test
    void aSiteThatLacksOneInputRunsNothing() {
        adoptRates(List.of("b", "c", "d"));
        scenario.run(join);

        assertThat(scenario.order(join)).endsWith("a");
        assertThat(scenario.attempts("a")).isEmpty();
    }

    @Test
    void noInputIsDeletedWhileTheJobIsOpen() {
        adoptRates(SITES);
        scenario.submit(join.taking(30_000));
        scenario.pass(1_000);
        scenario.world.client().remove(RATES);
        scenario.pass(120_000);
        assertThat(scenario.hasEnded(join)).isFalse();
        assertThat(scenario.world.nodes()).allMatch(node -> node.store().purges == 0);

        scenario.awaitCommit(join);
        scenario.await(() -> scenario.world.nodes().stream().allMatch(node -> node.store().purges == 1));
    }
}
