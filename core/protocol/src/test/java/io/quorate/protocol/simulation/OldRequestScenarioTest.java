package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.RemoveDataset;
import io.quorate.protocol.wire.Request;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A liar keeps a request on which its client has given up. */
class OldRequestScenarioTest {
    private final Scenario scenario = new Scenario(new World.Shape(4, 1, 2, Timing.DEFAULT, 250), 2);

    @Test
    @ExpectedToFail(value = "a signed request has no end", withExceptions = AssertionError.class)
    void aRemovalThatWasSignedHoursAgoTakesNoEffect() {
        Request request = Request.newBuilder()
                .setAsOperator(true)
                .setRemoveDataset(RemoveDataset.newBuilder().setName(scenario.dataset.name()))
                .build();
        Proposal removal = Proposal.newBuilder()
                .setName(Names.REMOVAL + scenario.dataset.name())
                .setRemoval(scenario.world.keys().sign(Keys.CLIENT, request))
                .build();
        scenario.pass(2 * 3_600_000);

        Node liar = scenario.site("d");
        liar.core().offer(removal, liar.nowMillis());
        scenario.pass(60_000);

        assertThat(scenario.site("a").core().decidedNames(Names.REMOVAL)).isEmpty();
    }
}
