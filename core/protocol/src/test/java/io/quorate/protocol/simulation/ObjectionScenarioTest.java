package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Specification;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** What a site tells a client that has not yet sent its signed request. */
class ObjectionScenarioTest {
    private final Scenario scenario = new Scenario();
    private final FakeJob job = scenario.job("night");

    @Test
    void aJobThatDoesNotFitIsRefusedWhateverItsNumbersAre() {
        assertThat(objectionTo("night", job.specification())).isEmpty();
        assertThat(objectionTo("night", withMaps(1_000_000))).get().asString().contains("larger splits");
        assertThat(objectionTo("night", withMaps(Integer.MAX_VALUE)))
                .get()
                .asString()
                .contains("at most");
        assertThat(objectionTo("", Specification.getDefaultInstance())).isEmpty();
    }

    @Test
    void aJobOnARemovedDatasetIsRefusedUnlessItIsBound() {
        scenario.run(job);
        scenario.world.client().remove(scenario.dataset);
        scenario.pass(5_000);

        assertThat(objectionTo("night", job.specification())).isEmpty();
        assertThat(objectionTo("next", job.specification())).get().asString().contains("was removed");
    }

    private Specification withMaps(int maps) {
        return job.specification().toBuilder().setMaps(maps).build();
    }

    private Optional<String> objectionTo(String id, Specification specification) {
        return scenario.site("a").core().objectionTo(Names.JOB + id, specification);
    }
}
