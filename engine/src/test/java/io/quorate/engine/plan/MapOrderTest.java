package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Orders;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * Two sites whose splits lie on different machines run their maps in different orders. The figures are those of a run
 * on 249 machines of one core, in which that started a standby. Time is pretended.
 */
class MapOrderTest {
    private static final int MACHINES = 249;
    private static final int MAPS = 91_400;
    private static final int MAPS_PER_FILE = 24;
    private static final double LEAST_MAP_MILLIS = 27;
    private static final double MOST_MAP_MILLIS = 42;
    private static final double REMOTE_SLOWDOWN = 3;

    @ParameterizedTest
    @CsvSource({"1, 41", "2, 41", "3, 41", "1, 15"})
    void equalSitesVoteOnEachMapWellWithinAnAllowanceOfEachOther(long seed, int mapsThatFitMemory) {
        Site one = new Site(new Random(seed), mapsThatFitMemory, MOST_MAP_MILLIS).run();
        Site other = new Site(new Random(-seed), mapsThatFitMemory, MOST_MAP_MILLIS).run();

        long driftMillis = IntStream.range(0, MAPS)
                .mapToLong(map -> Math.abs(one.votedAtMillis[map] - other.votedAtMillis[map]))
                .max()
                .orElseThrow();
        assertThat(driftMillis).isLessThan(Timing.DEFAULT.allowanceMillis() * 3 / 4);
        assertThat(one.remoteMaps).as("maps that are read from another machine").isLessThan(MAPS / 10);
    }

    /** A standby gives any one map three allowances, as long as the number of agreed maps lags by less than one. */
    @Test
    void sitesWhoseMachinesDifferFourfoldKeepPaceByTheNumberOfAgreedMaps() {
        List<long[]> sites = IntStream.rangeClosed(1, Boolean.getBoolean("quorate.thorough") ? 20 : 2)
                .mapToObj(seed -> new Site(new Random(seed * 7919L), 41, 4 * LEAST_MAP_MILLIS).run().votedAtMillis)
                .toList();
        for (int index = 1; index < sites.size(); index++) {
            long[] one = sites.get(index);
            for (long[] other : sites.subList(0, index)) {
                long[] firstVotes = new long[MAPS];
                long[] agreements = new long[MAPS];
                Arrays.setAll(firstVotes, map -> Math.min(one[map], other[map]));
                Arrays.setAll(agreements, map -> Math.max(one[map], other[map]));
                assertThat(longestWait(firstVotes, agreements)).isLessThan(Timing.DEFAULT.allowanceMillis() * 2);
                Arrays.sort(firstVotes);
                Arrays.sort(agreements);
                assertThat(longestWait(firstVotes, agreements)).isLessThan(Timing.DEFAULT.allowanceMillis() * 3 / 4);
            }
        }
    }

    private static long longestWait(long[] fromMillis, long[] untilMillis) {
        return IntStream.range(0, MAPS)
                .mapToLong(map -> untilMillis[map] - fromMillis[map])
                .max()
                .orElseThrow();
    }

    private static final class Site {
        private record Ending(long atMillis, long assignment, Report report) {}

        final long[] votedAtMillis = new long[MAPS];
        int remoteMaps;

        private final Planner planner = new Planner();
        private final List<Machine> machines = new ArrayList<>();
        private final Map<Integer, List<String>> hosts = new HashMap<>();
        private final Map<String, Double> mapMillis = new HashMap<>();
        private final Map<String, Long> freeAtMillis = new HashMap<>();
        private final PriorityQueue<Ending> endings =
                new PriorityQueue<>(Comparator.comparingLong(Ending::atMillis).thenComparingLong(Ending::assignment));
        private final Random random;
        private final int mapsThatFitMemory;
        private long nowMillis;

        Site(Random random, int mapsThatFitMemory, double mostMapMillis) {
            this.mapsThatFitMemory = mapsThatFitMemory;
            this.random = random;
            for (int index = 0; index < MACHINES; index++) {
                String name = "m" + index;
                machines.add(new Machine(name, name, name, 0, 1));
                mapMillis.put(name, random.nextDouble(LEAST_MAP_MILLIS, mostMapMillis));
            }
            List<String> holders = List.of();
            for (int map = 0; map < MAPS; map++) {
                if (map % MAPS_PER_FILE == 0) {
                    holders = List.of("m" + map / MAPS_PER_FILE % MACHINES, "m" + random.nextInt(MACHINES));
                }
                hosts.put(map, holders);
            }
        }

        Site run() {
            machines.forEach(planner::heardFrom);
            Specification specification = Specification.newBuilder()
                    .setMaps(MAPS)
                    .addPartitions(4_000)
                    .build();
            planner.open(
                    OpenJob.newBuilder()
                            .setJobId("job")
                            .setSpecification(specification)
                            .build(),
                    List.of());
            planner.run(RunTasks.newBuilder()
                    .setJobId("job")
                    .addAllTasks(hosts.keySet())
                    .build());
            planner.located(planner.find("job").orElseThrow(), hosts);
            long tickAtMillis = Orders.PULSE_MILLIS;
            for (int votes = step(); votes < MAPS; votes += step()) {
                if (endings.element().atMillis() < tickAtMillis) {
                    Ending ending = endings.remove();
                    nowMillis = ending.atMillis();
                    planner.ended(ending.assignment(), ending.report());
                } else {
                    nowMillis = tickAtMillis;
                    tickAtMillis += Orders.PULSE_MILLIS;
                    planner.tick();
                    machines.forEach(planner::heardFrom);
                }
            }
            return this;
        }

        private int step() {
            Planner.Step step = planner.step(true);
            step.assignments().forEach(this::start);
            List<EngineEvent> votes =
                    step.events().stream().filter(EngineEvent::hasAttempt).toList();
            votes.forEach(vote -> votedAtMillis[vote.getAttempt().getTask()] = nowMillis);
            return votes.size();
        }

        private void start(Assignment assignment) {
            Bundle bundle = (Bundle) assignment.work();
            String name = assignment.machine().name();
            List<Outcome> outcomes = new ArrayList<>();
            // Some input is in the page cache, and some cores are shared.
            double luck = random.nextDouble(0.6, 1.4);
            double millis = 0;
            for (int map : bundle.tasks()) {
                if (outcomes.size() < mapsThatFitMemory && millis < bundle.timeBoxMillis()) {
                    boolean local = hosts.get(map).contains(name);
                    remoteMaps += local ? 0 : 1;
                    millis += luck * mapMillis.get(name) * (local ? 1 : REMOTE_SLOWDOWN);
                    outcomes.add(new Outcome.Computed(
                            Attempt.newBuilder().setTask(map).build(), new BitSet()));
                }
            }
            long endMillis = Math.max(nowMillis, freeAtMillis.getOrDefault(name, 0L)) + (long) millis;
            freeAtMillis.put(name, endMillis);
            endings.add(new Ending(endMillis, assignment.id(), new Report.Ran(outcomes, (long) millis)));
        }
    }
}
