package io.quorate.engine.plan;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;

/** Measures the planner's one thread on a site of 250 machines whose tasks take no real time. See docs/scale.md. */
final class PlannerCosts {
    private static final int MACHINES = 250;
    private static final int CORES = 16;
    private static final int MAPS = 90_000;
    private static final int PARTITIONS = 4_000;
    // What ends in a tenth of a second when 4,000 cores take 15 s for a map.
    private static final int REPORTS_PER_STEP = 27;

    private PlannerCosts() {}

    public static void main(String[] arguments) {
        for (long millisPerTask : List.of(15_000L, 15_000L, 100L)) {
            run(millisPerTask);
        }
    }

    private static void run(long millisPerTask) {
        Planner planner = new Planner();
        for (int machine = 0; machine < MACHINES; machine++) {
            planner.heardFrom(new Machine(Integer.toString(machine), nameOf(machine), nameOf(machine), 0, CORES));
        }
        Specification specification = Specification.newBuilder()
                .setMaps(MAPS)
                .addPartitions(PARTITIONS)
                .build();
        planner.open(
                OpenJob.newBuilder()
                        .setJobId("night")
                        .setSpecification(specification)
                        .build(),
                List.of());
        planner.run(RunTasks.newBuilder()
                .setJobId("night")
                .addAllTasks(IntStream.range(0, MAPS).boxed().toList())
                .build());
        Map<Integer, List<String>> hosts = new HashMap<>();
        Random random = new Random(1);
        for (int map = 0; map < MAPS; map++) {
            hosts.put(
                    map,
                    random.ints(0, MACHINES)
                            .distinct()
                            .limit(2)
                            .mapToObj(PlannerCosts::nameOf)
                            .toList());
        }
        planner.located(planner.find("night").orElseThrow(), hosts);

        long startNanos = System.nanoTime();
        int bundles = 0;
        int local = 0;
        int ended = 0;
        int mostLate = 0;
        Deque<Assignment> flying = new ArrayDeque<>(planner.step(true).assignments());
        while (!flying.isEmpty()) {
            Assignment assignment = flying.remove();
            List<Integer> tasks = ((Bundle) assignment.work()).tasks();
            mostLate = Math.max(mostLate, ended - tasks.get(0));
            ended += tasks.size();
            local += (int) tasks.stream()
                    .filter(task ->
                            hosts.get(task).contains(assignment.machine().host()))
                    .count();
            planner.ended(
                    assignment.id(),
                    new Report.Ran(tasks.stream().map(PlannerCosts::computed).toList(), millisPerTask * tasks.size()));
            if (++bundles % REPORTS_PER_STEP == 0 || flying.isEmpty()) {
                flying.addAll(planner.step(true).assignments());
            }
        }
        System.out.printf(
                "maps of %d ms: %.1f s of planning for %.1f s of work; %d bundles, %d%% of the maps beside their split, none over %d places late%n",
                millisPerTask,
                (System.nanoTime() - startNanos) / 1e9,
                millisPerTask * MAPS / 1e3 / MACHINES / CORES,
                bundles,
                100 * local / MAPS,
                mostLate);
    }

    private static Outcome computed(int task) {
        return new Outcome.Computed(Attempt.newBuilder().setTask(task).build(), new BitSet());
    }

    private static String nameOf(int machine) {
        return "worker-%03d".formatted(machine);
    }
}
