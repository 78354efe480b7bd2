package io.quorate.runner;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.runner.Machine.Place;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class MachineTest {
    private static final Needs LAB = row("*IT 3 1 4 100 1");
    private static final Needs LIGHT = row("* 2 2 1 1 1");
    private static final Needs FILLER = row("* 8 1 1 1 1 filler");

    private static Needs row(String line) {
        return Needs.parse(List.of(line)).get(0);
    }

    @Test
    void aLabsCoresAreItsOwnUntilItGivesThemBack() {
        Machine machine = new Machine(Machine.parseCores("2-5,9"), 100);
        Place lab = machine.take(LAB).orElseThrow();
        assertThat(lab.cores()).containsExactly(2, 3, 4);
        assertThat(machine.take(LAB)).isEmpty();
        assertThat(machine.take(LIGHT).orElseThrow().cores()).containsExactly(5, 9);
        assertThat(machine.take(LIGHT).orElseThrow().cores()).containsExactly(5, 9);
        assertThat(machine.take(LIGHT)).isEmpty();
        machine.giveBack(lab);
        assertThat(machine.take(LAB)).contains(lab);
    }

    @Test
    void aLabTakesNoCoreThatALightClassHas() {
        Machine machine = new Machine(Machine.parseCores("0-3"), 100);
        assertThat(machine.take(LIGHT)).isPresent();
        assertThat(machine.take(LAB)).isEmpty();
    }

    @Test
    void aClassPassesOneThatWaitsOnlyIfItTakesNothingThatThatCouldUse() {
        Machine machine = new Machine(Machine.parseCores("0-3"), 6);
        assertThat(machine.takeAheadOf(LAB, LIGHT)).isEmpty();
        assertThat(machine.take(LIGHT).orElseThrow().cores()).containsExactly(0, 1);
        assertThat(machine.takeAheadOf(row("*IT 3 1 5 100 1"), LIGHT)).isEmpty();
        assertThat(machine.takeAheadOf(LAB, LIGHT).orElseThrow().cores()).containsExactly(0, 1);
    }

    @Test
    void memoryIsPromisedOnce() {
        Machine machine = new Machine(Machine.parseCores("0-31"), 8);
        assertThat(machine.take(LAB)).isPresent();
        assertThat(machine.take(LAB)).isPresent();
        assertThat(machine.take(LIGHT)).isEmpty();
        assertThat(machine.take(FILLER)).isEmpty();
    }

    @Test
    void aClassThatNeedsMoreThanThereIsRunsAlone() {
        Machine machine = new Machine(List.of(0, 1), 2);
        assertThat(machine.take(LAB).orElseThrow().cores()).containsExactly(0, 1);
        assertThat(machine.take(FILLER)).isEmpty();
    }

    @Test
    void aFillerReservesNoCore() {
        Machine machine = new Machine(List.of(0, 1, 2), 100);
        assertThat(machine.take(FILLER).orElseThrow().cores()).containsExactly(0, 1, 2);
        assertThat(machine.take(LAB)).isPresent();
        assertThat(machine.take(FILLER)).isEmpty();
    }

    @Test
    void aClassGetsTheFirstRowThatMatchesWholeNames() {
        Needs named = row("SqlIT 4 1 4 100 1");
        List<Needs> rows = List.of(named, LAB, LIGHT);
        assertThat(Needs.of("testing/acceptance/io.quorate.SqlIT", rows)).isSameAs(named);
        assertThat(Needs.of("testing/acceptance/io.quorate.NoSqlIT", rows)).isSameAs(LAB);
        assertThat(Needs.of("api/io.quorate.SqlITTest", rows)).isSameAs(LIGHT);
    }

    @ParameterizedTest
    @ValueSource(strings = {"SqlIT 4 1 4 100", "SqlIT 4 1 4 100 0", "SqlIT 4 1 4 100 1 vector"})
    void aMistypedRowIsRefused(String line) {
        assertThatThrownBy(() -> row(line)).hasMessageContaining(line);
    }

    @Test
    void everyMethodIsInExactlyOnePart() {
        assertThat(TestModule.deal(List.of("a", "b", "c"), 2)).containsExactly(List.of("a", "c"), List.of("b"));
        assertThat(TestModule.deal(List.of("a"), 3)).containsExactly(List.of("a"));
    }
}
