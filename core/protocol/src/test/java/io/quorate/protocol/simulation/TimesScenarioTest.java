package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.JobTimes;
import io.quorate.protocol.wire.StripeTimes;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** What {@code quorate explain} is told about a job's time. */
class TimesScenarioTest {
    private final Scenario scenario = new Scenario();

    @Test
    void everyStepOfAJobHasItsMomentAndTheyAddUpToTheJobsTime() {
        FakeJob job = scenario.job("night");
        long millis = scenario.run(job);

        JobTimes times = scenario.view("a", job).getTimes();
        StripeTimes stripe = times.getStripes(0);
        List<Long> moments = new ArrayList<>();
        stripe.getRoundsList()
                .forEach(round -> moments.addAll(
                        List.of(round.getFirstTaskMillis(), round.getLastTaskMillis(), round.getAgreedMillis())));
        moments.addAll(List.of(
                stripe.getSignedMillis(),
                stripe.getCertifiedMillis(),
                times.getDecidedMillis(),
                times.getSavedMillis()));
        assertThat(moments).hasSize(13).isSorted();
        assertThat(moments.get(0)).isBetween(1_000L, 1_200L);
        assertThat(moments.get(1)).isBetween(4_000L, 4_200L);
        assertThat(times.getBindingMillis()).isPositive();
        assertThat(times.getBindingMillis() + times.getDecidedMillis()).isBetween(millis - 200, millis + 200);
        assertThat(stripe.hasTakeoverMillis()).isFalse();
    }

    @Test
    void aTakeoverHasItsMomentAndItsReasonAlsoAfterARestart() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("b", 4);
        scenario.site("b").crash();
        scenario.awaitCommit(job);
        scenario.site("c").crash();
        scenario.site("c").start();

        StripeTimes stripe = scenario.view("c", job).getTimes().getStripes(0);
        assertThat(stripe.getTakeoverReason()).isEqualTo("absence");
        assertThat(stripe.getTakeoverMillis())
                .isBetween(1_000L, stripe.getRounds(0).getFirstTaskMillis());
    }
}
