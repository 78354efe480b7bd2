package io.quorate.protocol.simulation;

import io.quorate.protocol.simulation.Machine.Defect;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A bit flips at correct site a, and site b lies: it finds the error by guessing, and seconds it. */
class GuessingLiarScenarioTest {
    private final Scenario scenario = new Scenario();

    @Test
    @ExpectedToFail(
            value = "a seal lets a liar check a guess, so it can second a correct site's passing error",
            withExceptions = AssertionError.class)
    void aGuessedErrorIsNeverAgreed() {
        scenario.site("b").turnByzantine().guesses = true;
        scenario.strikeOnce("a", Scenario.FIRST_FINAL, Defect.FLIPS_BITS);

        scenario.run(scenario.job("night"));
    }
}
