package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * What its peers conclude from a site that has lost a machine at the worst moment. A core has the target's tasks: 22 maps
 * of 12 s, and at most one reduce of 36 s. Time is simulated, so the figures repeat exactly.
 */
class RepairingSiteScenarioTest {
    private static final int MACHINES = 50;
    private static final int SLOTS = 2;
    private static final int MAPS = 22 * MACHINES * SLOTS;
    private static final List<Integer> REDUCES = List.of(16, 1);
    private static final long[] TASK_MILLIS = {12_000, 36_000, 250};
    private static final long SILENCE_MILLIS = 9_000;

    private static final class Night {
        final Scenario scenario = new Scenario(World.Shape.of(1, MACHINES), MAPS);
        final FakeJob job;

        /** Runs until just before the reduces end. */
        Night() {
            for (Node node : scenario.world.nodes()) {
                node.engine().mapCost = stripes -> 1;
                node.engine().taskMillis = (open, task) -> TASK_MILLIS[open.job.roundOf(task)];
            }
            job = scenario.submit(scenario.stripedJob("night", 6, REDUCES).sharedBy(4));
            scenario.awaitAttempts("a", 3 * MAPS);
            scenario.pass(TASK_MILLIS[1] - 2_000);
        }

        /** Every reduce waits for the silent machine, and starts again once that is given up. */
        void pauseAMachineAt(List<String> sites) {
            List<Machine> machines = sites.stream()
                    .flatMap(site -> scenario.engine(site).machines().stream())
                    .toList();
            for (Machine machine : machines) {
                machine.life++;
                machine.running = 0;
                machine.slots = 0;
            }
            scenario.pass(SILENCE_MILLIS);
            machines.forEach(machine -> machine.slots = SLOTS);
            sites.stream()
                    .map(scenario::engine)
                    .forEach(engine -> engine.kill(engine.machines().get(0)));
        }

        /** How many stripes these sites have run together. What one machine loses is far less than a stripe. */
        int stripesRunBy(String... sites) {
            return List.of(sites).stream()
                    .mapToInt(site -> scenario.attempts(site).size() / MAPS)
                    .sum();
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "a b c d"})
    void itStartsNoStandby(String sites) {
        Night night = new Night();

        night.pauseAMachineAt(List.of(sites.split(" ")));
        night.scenario.awaitCommit(night.job);

        assertThat(night.scenario.attempts("a")).hasSizeGreaterThan(3 * (MAPS + 16 + 1));
        assertThat(night.stripesRunBy("a", "b", "c", "d")).isEqualTo(2 * 6);
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "a b c"})
    void besideALostProviderItAddsNoTakeoverAndOnlyTheTimeOfTheRepair(String sites) {
        Night calm = new Night();
        Night night = new Night();
        List.of(calm, night).forEach(each -> each.scenario.world.network().cut(each.scenario.site("d")));

        night.pauseAMachineAt(List.of(sites.split(" ")));
        long millis = night.scenario.awaitCommit(night.job);
        long calmMillis = calm.scenario.awaitCommit(calm.job);
        System.out.printf("%s: %,d ms, and %,d with the lost provider alone%n", sites, millis, calmMillis);

        assertThat(night.stripesRunBy("a", "b", "c")).isEqualTo(2 * 6);
        // This engine makes a lost map again for each stripe by itself, which takes two waves.
        long repairMillis = SILENCE_MILLIS + 2 * TASK_MILLIS[0] + TASK_MILLIS[1];
        assertThat(millis - calmMillis).isBetween(TASK_MILLIS[1], repairMillis + 2_000);
    }
}
