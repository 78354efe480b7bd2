package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSet;
import com.google.common.collect.Sets;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.protocol.wire.Proposal;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** P114: a dataset is pruned only if no job is bound on it that the pruning client has not seen. */
class ExpiryScenarioTest {
    private static final List<String> SITES = List.of("a", "b", "c", "d");

    private final Scenario scenario = new Scenario();
    private final String removal = Names.REMOVAL + scenario.dataset.name();

    @Test
    void theSitesRemoveAnUnusedDatasetThoughItsClientIsGone() {
        FakeJob old = scenario.job("old");
        scenario.run(old);
        restartAll();

        scenario.site("a").offer(expiry("first", old));

        scenario.await(() -> scenario.world.nodes().stream().allMatch(node -> node.store().purges == 1));
    }

    @Test
    void aJobThatHasEndedSinceTheLookKeepsItsDatasetUntilALaterLook() {
        FakeJob job = scenario.job("new");
        scenario.run(job);
        restartAll();
        Proposal stale = expiry("first");

        offerAt(SITES, stale);
        scenario.await(() -> isBound(stale.getName()));
        offerAt(
                SITES,
                Proposal.newBuilder()
                        .setName(removal)
                        .setRemoval(stale.getExpired())
                        .build());
        scenario.pass(60_000);
        assertThat(isBound(removal)).isFalse();

        offerAt(SITES, expiry("second", job));
        scenario.await(() -> isBound(removal));
    }

    enum Fault {
        NONE,
        ALL_RESTART,
        ONE_IS_LOST
    }

    static Stream<Arguments> races() {
        return Sets.powerSet(ImmutableSet.copyOf(SITES)).stream()
                .flatMap(jobFirst -> Stream.of(Fault.values()).map(fault -> Arguments.of(jobFirst, fault)));
    }

    /** Each site takes both requests before it hears what any peer thinks of them. */
    @ParameterizedTest
    @MethodSource("races")
    void ofAJobAndAnExpiryThatRaceExactlyOneTakesEffect(Set<String> jobFirst, Fault fault) {
        FakeJob job = scenario.job("racer");
        scenario.world.define(job);
        scenario.world.nodes().forEach(node -> node.upload(job.specification().getCodeDigest()));
        Proposal binding = scenario.world.client().binding(job).build();
        Proposal expiry = expiry(jobFirst + " " + fault);
        scenario.world.network().lossByKind.put(PeerMessage.KindCase.REGISTER, 1.0);
        offerAt(jobFirst, binding);
        offerAt(SITES, expiry);
        if (fault == Fault.ALL_RESTART) {
            scenario.world.nodes().forEach(Node::crash);
            scenario.world.nodes().forEach(Node::start);
        } else if (fault == Fault.ONE_IS_LOST) {
            scenario.site("d").crash();
        }
        offerAt(List.of("a", "b", "c"), binding);
        scenario.world.network().lossByKind.clear();
        scenario.submit(job);

        scenario.await(() -> isBound(removal) || scenario.hasEnded(job));
        scenario.pass(60_000);

        assertThat(isBound(binding.getName())).isNotEqualTo(isBound(removal));
        if (isBound(removal)) {
            scenario.await(() -> Stream.of("a", "b", "c")
                    .allMatch(site -> scenario.site(site).store().purges == 1));
        } else {
            scenario.awaitCommit(job);
        }
    }

    private Proposal expiry(String nonce, FakeJob... seen) {
        return scenario.world.client().expiry(scenario.dataset, nonce, List.of(seen));
    }

    private void offerAt(Collection<String> sites, Proposal value) {
        sites.forEach(site -> scenario.site(site).offer(value));
        scenario.pass(200);
    }

    private void restartAll() {
        scenario.world.nodes().forEach(Node::crash);
        scenario.world.nodes().forEach(Node::start);
        scenario.await(() -> scenario.world.nodes().stream().allMatch(Node::isCaughtUp));
    }

    private boolean isBound(String name) {
        return scenario.world.oracle().valueOf(name).isPresent();
    }
}
