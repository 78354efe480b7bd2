package io.quorate.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.Map;
import org.junit.jupiter.api.Test;

class JobsTest {
    /** Has as many rounds as its parameter says; all but the first have one partition. */
    public static final class Rounds implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            Plan plan = Plan.map(() -> (line, context) -> {});
            Round round = Round.of(() -> (key, values, context) -> {});
            for (long index = 0; index < parameters.getLong("rounds", 0); index++) {
                plan = plan.reduce(index == 0 ? round : round.inPartitions(1));
            }
            return plan;
        }
    }

    public static final class Gathering implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            Round round = Round.of(() -> (key, values, context) -> {});
            Plan map = Plan.map(() -> (line, context) -> {});
            return (parameters.getLong("rounds", 0) == 1 ? map : map.reduce(round)).reduce(round.gathering(2));
        }
    }

    public static final class Asserting implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            throw new AssertionError("in the plan");
        }
    }

    public static final class Uninitialisable implements Job {
        private static final Plan PLAN = new Asserting().plan(new Parameters(Map.of()));

        @Override
        public Plan plan(Parameters parameters) {
            return PLAN;
        }
    }

    @Test
    void anErrorInTheJobsOwnCodeIsARefusalToo() {
        assertRefused(Asserting.class.getName(), "1", "AssertionError: in the plan");
        assertRefused(Uninitialisable.class.getName(), "1", "AssertionError: in the plan");
    }

    @Test
    void theSubmitterLearnsTheRoundsAndTheirPartitions() throws InvalidJobException {
        assertThat(plan(Rounds.class.getName(), "2").partitions(64)).containsExactly(64, 1);
    }

    @Test
    void aLastRoundThatGathersIsNeverLeftOut() throws InvalidJobException {
        assertThat(plan(Gathering.class.getName(), "2").partitions(64)).containsExactly(64, 32);
        assertThat(plan(Gathering.class.getName(), "2").partitions(1)).containsExactly(1, 1);
    }

    @Test
    void aClassThatCannotRunIsRefusedWithTheReason() {
        assertRefused("no.such.Job", "1", "the jar has no class no.such.Job");
        assertRefused("java.lang.String", "1", "does not implement io.quorate.api.Job");
        assertRefused(Job.class.getName(), "1", "public constructor");
        assertRefused(Gathering.class.getName(), "1", "the first round cannot");
        assertRefused(Rounds.class.getName(), "0", "no reduce round");
        assertRefused(Rounds.class.getName(), "two", "parameter rounds must be a whole number");
    }

    private static void assertRefused(String className, String rounds, String reason) {
        assertThatThrownBy(() -> plan(className, rounds))
                .isInstanceOf(InvalidJobException.class)
                .hasMessageContaining(reason);
    }

    private static Plan plan(String className, String rounds) throws InvalidJobException {
        return Jobs.plan(JobsTest.class.getClassLoader(), className, new Parameters(Map.of("rounds", rounds)));
    }
}
