package io.quorate.protocol.voting;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.Attempt;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

/** When a site has reproduced a result, and so may vote for it whatever its peers know. */
class TaskStateTest {
    private final Trust trust = new Trust(Fixtures.context("a"), new Recovered(new TreeMap<>()));
    private final TaskState state = new TaskState();

    @Test
    void itTakesASecondMachineIfTheSiteHasOne() {
        trust.machinesAlive(List.of("a1", "a2"));

        assertThat(isReproducedAfter(attempt("a1", "x"))).isFalse();
        assertThat(isReproducedAfter(attempt("a1", "x"))).isFalse();
        assertThat(isReproducedAfter(attempt("a2", "y"))).isFalse();
        assertThat(isReproducedAfter(attempt("a1", "x"))).isFalse();
        assertThat(isReproducedAfter(attempt("a2", "x"))).isTrue();
    }

    @Test
    void anOnlyMachineMustComputeItTwiceInARow() {
        trust.machinesAlive(List.of("a1"));

        assertThat(isReproducedAfter(attempt("a1", "x"))).isFalse();
        assertThat(isReproducedAfter(attempt("a1", "y"))).isFalse();
        assertThat(isReproducedAfter(attempt("a1", "x"))).isFalse();
        assertThat(isReproducedAfter(attempt("a1", "x"))).isTrue();
    }

    @Test
    void aRepeatedReportOrAKeptOutputIsNoComputation() {
        trust.machinesAlive(List.of("a1"));

        assertThat(isReproducedAfter(attempt("a1", "x"))).isFalse();
        assertThat(isReproducedAfter(attempt("a1", "x").setRepeated(true))).isFalse();
        assertThat(isReproducedAfter(attempt("a2", "x").setReused(true))).isFalse();
    }

    private boolean isReproducedAfter(Attempt.Builder attempt) {
        state.record(attempt.build());
        return state.isReproduced(trust);
    }

    private static Attempt.Builder attempt(String machine, String result) {
        return Attempt.newBuilder().setMachine(machine).setResult(Fixtures.result(result));
    }
}
