package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.PeerMessage;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Site a loses output that is too large to copy. Every site has the input, but not all can recompute from it. */
class RestorationScenarioTest {
    private static final long TEN_MINUTES = 600_000;

    private final Scenario scenario = new Scenario();

    @BeforeEach
    void commitAJob() {
        scenario.run(scenario.job("night").writing(1_000_000, 1_000_000_000));
        scenario.world.nodes().forEach(node -> node.refill(scenario.dataset));
        scenario.pass(60_000);
    }

    /** As after an upgrade that changed what a task writes. */
    @Test
    void aPartThatComesOutUnlikeTheReceiptsEverywhereIsRescued() {
        scenario.world.oracle().traffic().someInputIsMissing = true;
        scenario.world.federation().sites().forEach(site -> scenario.afflictAll(site, Defect.REPEATS_ERROR));
        loseOutputAtA();

        assertRestored();
        assertThat(rescueBytesSent()).isPositive();
    }

    @Test
    void failuresFromBeforeARescueDoNotCauseASecondOneLongAfter() {
        aPartThatComesOutUnlikeTheReceiptsEverywhereIsRescued();
        scenario.world.nodes().forEach(node -> node.engine().machines().forEach(Machine::repair));
        scenario.pass(2 * scenario.world.timing().scrubMillis());
        long rescuedBytes = rescueBytesSent();

        // Sites c and d could recompute it now. Site a can only ask for a copy.
        scenario.site("a").store().input().wipe();
        scenario.pass(2 * scenario.world.timing().scrubMillis());
        List.of("a", "c", "d").forEach(site -> scenario.site(site).store().loseParts());
        assertThat(scenario.fewestCopies()).isOne();
        scenario.pass(2 * scenario.world.timing().scrubMillis());

        assertThat(scenario.fewestCopies()).isGreaterThan(1);
        assertThat(rescueBytesSent()).isEqualTo(rescuedBytes);
    }

    @Test
    void nobodyGivesWayToASiteWithoutAnEngine() {
        loseOutputAtA();
        scenario.pass(100);
        scenario.site("a").detachEngine();

        assertRestored();
        assertThat(rescueBytesSent()).isZero();
    }

    @Test
    void aPartIsRescuedIfNoSiteThatLacksItHasAnEngine() {
        scenario.world.oracle().traffic().someInputIsMissing = true;
        loseOutputAtA();
        scenario.pass(100);
        List.of("a", "c", "d").forEach(site -> scenario.site(site).detachEngine());

        assertRestored();
    }

    @Test
    void aLiarThatSaysItCannotRecomputeGetsNoRescue() {
        scenario.afflictAll("a", Defect.REPEATS_ERROR);
        scenario.site("a").turnByzantine().lastWord = message -> {
            PeerMessage.Builder lie = message.toBuilder();
            if (message.getCustody().hasAnnouncements()) {
                lie.getCustodyBuilder()
                        .getAnnouncementsBuilder()
                        .getItemsBuilderList()
                        .forEach(item -> item.clearStoredParts().setCannotRecompute(true));
            }
            return lie.build();
        };
        loseOutputAtA();

        assertRestored();
        assertThat(rescueBytesSent()).isZero();
    }

    private void loseOutputAtA() {
        Node a = scenario.site("a");
        a.crash();
        a.store().loseParts();
        a.engine().forgetEverything();
        a.start();
    }

    private void assertRestored() {
        assertThat(scenario.fewestCopies()).isOne();
        scenario.pass(TEN_MINUTES);
        assertThat(scenario.fewestCopies()).isGreaterThan(1);
        assertThat(scenario.world.correctNodes()).allMatch(Node::isReady);
    }

    private long rescueBytesSent() {
        return scenario.world.correctNodes().stream()
                .mapToLong(node -> node.core().view().getCustody().getRescueBytesSent())
                .sum();
    }
}
