package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Scene;
import io.quorate.engine.work.SurveyStep;
import io.quorate.engine.work.Work;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class RehearsalsTest {
    private static final Machine MACHINE = new Machine("0", "a1", "host", 0, 4);
    private static final Report PLAYED = new Report.Ran(List.of(), 1);

    private static List<Work> playAll(Rehearsals rehearsals, Report report) {
        List<Work> played = new ArrayList<>();
        rehearsals.heardFrom(MACHINE);
        for (List<Assignment> due = rehearsals.takeDue(); !due.isEmpty(); due = rehearsals.takeDue()) {
            rehearsals.heardFrom(MACHINE);
            assertThat(due).hasSize(1);
            assertThat(due.get(0).id()).isNegative();
            assertThat(rehearsals.takeDue()).isEmpty();
            played.add(due.get(0).work());
            rehearsals.ended(due.get(0), report);
        }
        assertThat(played.remove(0)).isInstanceOf(SurveyStep.class);
        return played;
    }

    @Test
    void playsOneSceneAtATimeAndThenRests() {
        assertThat(playAll(new Rehearsals(3), PLAYED))
                .containsExactly(new Scene(0, false), new Scene(1, false), new Scene(2, true));
    }

    @Test
    void canBeTurnedOff() {
        assertThat(playAll(new Rehearsals(0), PLAYED)).isEmpty();
    }

    @Test
    void endsAtTheFirstSceneThatGoesWrong() {
        assertThat(playAll(new Rehearsals(3), new Report.Skipped())).containsExactly(new Scene(0, false));
    }

    @Test
    void cancelsOnceWhatIsInTheWayOfRealWorkAndGoesOnAfterwards() {
        Rehearsals rehearsals = new Rehearsals(3);
        rehearsals.heardFrom(MACHINE);
        rehearsals.ended(rehearsals.takeDue().get(0), PLAYED);
        Assignment scene = rehearsals.takeDue().get(0);
        Work real = new SurveyStep.ListFiles("delivery", false);

        Machine other = new Machine("1", "a2", "host", 0, 4);
        assertThat(rehearsals.takeInTheWayOf(new Assignment(1, other, real))).isEmpty();
        assertThat(rehearsals.takeInTheWayOf(new Assignment(2, MACHINE, real))).contains(scene);
        assertThat(rehearsals.takeInTheWayOf(new Assignment(3, MACHINE, real))).isEmpty();
        rehearsals.ended(scene, PLAYED);
        assertThat(rehearsals.takeDue()).extracting(Assignment::work).containsExactly(new Scene(1, false));
    }

    @Test
    void givesNothingToAnExecutorThatIsGone() {
        Rehearsals rehearsals = new Rehearsals(3);
        rehearsals.heardFrom(MACHINE);
        Assignment first = rehearsals.takeDue().get(0);
        rehearsals.executorRemoved(MACHINE.executor());
        rehearsals.ended(first, new Report.Lost());

        assertThat(rehearsals.takeDue()).isEmpty();
    }
}
