package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.Descriptors.Descriptor;
import com.google.protobuf.Descriptors.FieldDescriptor;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.JobChart;
import io.quorate.protocol.wire.JobView;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** What the console is told about a job. */
class ChartScenarioTest {
    private final Scenario scenario = new Scenario();

    @Test
    void oneCorruptMapShowsAtEverySiteThatVotedAndOutlivesARestart() {
        scenario.strikeOnce("a", 1, Machine.Defect.FLIPS_BITS);
        scenario.run(scenario.job("night"));
        scenario.pass(1_000);

        for (String site : List.of("a", "b", "c")) {
            JobChart chart = chartAt(site);
            assertThat(chart.getDisputedList()).containsExactly(1, 2);
            assertThat(chart.getSites(0).getOutvotedList()).containsExactly(1, 2);
            assertThat(chart.getSites(0).getRerunList()).containsExactly(1, 2);
            assertThat(chart.getSites(1).getOutvotedList()).isEmpty();
            assertThat(chart.getSites(1).getVotedList()).hasSize(2).startsWith(0);
            assertThat(chart.getSites(2).getVotedList()).containsExactly(1, 2);
            assertThat(chart.getSites(3).getVotedList()).isEmpty();
        }
        JobChart before = chartAt("b");
        scenario.site("b").crash();
        scenario.site("b").start();
        assertThat(chartAt("b")).isEqualTo(before);
    }

    @Test
    void anOutageAndItsTakeoverShowAtASiteThatTookNoPartInThem() {
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("b", 4);
        scenario.site("b").crash();
        scenario.awaitCommit(job);
        scenario.pass(1_000);

        assertThat(chartAt("a").getChangesList())
                .map(change -> change.getKind() + " " + change.getText().substring(0, 6))
                .containsExactlyInAnyOrder("OUTAGE Site b", "TAKEOVER Site c");
    }

    /** A lazy site that could read its peer's console must find nothing there to copy. */
    @Test
    void nothingThatTheSiteTellsOfAJobHoldsADigestBeforeItIsAgreed() {
        scenario.afflictAll("a", Machine.Defect.FLIPS_BITS);
        scenario.site("c").crash();
        FakeJob job = scenario.submit(scenario.job("night"));
        scenario.awaitAttempts("b", 1);
        scenario.site("d").crash();
        scenario.pass(20_000);

        assertThat(chartAt("b").getDisputedList()).isNotEmpty();
        assertThat(chartAt("b").getAgreedList()).isEmpty();
        for (String site : List.of("a", "b")) {
            String told = scenario.view(site, job)
                    + scenario.explanation(site, job)
                    + chartAt(site)
                    + scenario.site(site).core().view();
            assertThat(scenario.attempts(site))
                    .isNotEmpty()
                    .map(attempt -> Digests.hex(attempt.getResult().getDigest()).substring(0, 8))
                    .noneMatch(told::contains);
        }
        assertThat(Stream.of(JobChart.getDescriptor(), JobView.getDescriptor()).flatMap(ChartScenarioTest::fieldsOf))
                .noneMatch(field -> field.getType() == FieldDescriptor.Type.BYTES);
    }

    private JobChart chartAt(String site) {
        return scenario.site(site).core().jobChart("night").orElseThrow();
    }

    private static Stream<FieldDescriptor> fieldsOf(Descriptor message) {
        return message.getFields().stream()
                .flatMap(field -> field.getType() == FieldDescriptor.Type.MESSAGE
                        ? fieldsOf(field.getMessageType())
                        : Stream.of(field));
    }
}
