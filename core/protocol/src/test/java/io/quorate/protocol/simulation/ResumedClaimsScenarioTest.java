package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The standbys c and d have less memory than a and b, so only they suspend a job. */
class ResumedClaimsScenarioTest {
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aStandbyThatResumesAJobStillReplacesALiar(boolean isSuspended) {
        Scenario scenario = new Scenario(
                new World.Shape(4, 1, 2, Timing.DEFAULT, 250), 4, new QueueLimits(32, 256, new HeapBudget(3 << 20)));
        scenario.world.queueLimits = QueueLimits.DEFAULT;
        for (String site : List.of("a", "b")) {
            scenario.site(site).crash();
            scenario.site(site).start();
            scenario.await(scenario.site(site)::isReady);
        }
        scenario.pass(20_000);
        scenario.site("a").turnByzantine().withheld.addAll(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.REGISTER));
        FakeJob night = scenario.submit(scenario.job("night").submittedAt(2));
        scenario.awaitAttempts("b", night.stripes().tasks());
        scenario.pass(2_000);
        if (isSuspended) {
            FakeJob earlier = scenario.submit(
                    scenario.stripedJob("earlier", 8, List.of(28)).submittedAt(1));
            scenario.await(() -> scenario.hasEnded(earlier));
            assertThat(scenario.explanation("c", night)).contains("suspends");
        }
        scenario.pass(4 * 3_600_000);
        assertThat(scenario.hasEnded(night))
                .as(scenario.view("c", night).getStallReason() + scenario.explanation("c", night))
                .isTrue();
    }
}
