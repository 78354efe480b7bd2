package io.quorate.protocol.simulation;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;

/**
 * The 60 TB night on four sites of 250 machines, with real coordinators, the oracle, and a model of how long tasks take.
 * docs/scale.md says which of the figures here are measured, and which assumed.
 */
final class WholeNight {
    private static final int MACHINES = 250;
    private static final int CORES = 16;
    private static final int MAPS = 90_000;
    private static final int PARTITIONS = 4_000;
    private static final int SUBTOTALS = PARTITIONS / 16;
    private static final long DISK_BYTES_PER_MILLI = 1_000_000;
    private static final int JITTER_PERCENT = 20;
    private static final long DEADLINE_MILLIS = 30 * 60_000;

    private static final long SPLIT_BYTES = 667_000_000;
    private static final long MAP_OUTPUT_BYTES = 222_000_000;
    private static final long PARTITION_BYTES = MAP_OUTPUT_BYTES * MAPS / PARTITIONS;
    private static final long TOTALS_BYTES = 1_600_000;
    private static final long SUBTOTAL_BYTES = TOTALS_BYTES * PARTITIONS / SUBTOTALS;

    /** A reduce's input is read from its holders' disks, spilled, and read again. */
    private static final List<Cost> COSTS = List.of(
            new Cost(3_100, SPLIT_BYTES + MAP_OUTPUT_BYTES),
            new Cost(49_000, 3 * PARTITION_BYTES),
            new Cost(250, 3 * SUBTOTAL_BYTES),
            new Cost(30, 3 * TOTALS_BYTES));

    private record Cost(long coreMillis, long diskBytes) {}

    /** @param faults is called just after the job is submitted */
    private record Night(String name, int replicas, long deadlineMillis, BiConsumer<Scenario, FakeJob> faults) {
        Night(String name, int replicas, BiConsumer<Scenario, FakeJob> faults) {
            this(name, replicas, 0, faults);
        }

        Night withDeadline() {
            return new Night("With a deadline: " + name, replicas, DEADLINE_MILLIS, faults);
        }
    }

    private WholeNight() {}

    /** Runs the nights whose names contain the argument, or all. */
    public static void main(String[] arguments) {
        System.out.println(
                "| Night | Finish, s | Tasks at a, b, c, d | In quarantine | MB | Messages | Core of b, s |");
        System.out.println("|---|---|---|---|---|---|---|");
        nights().stream()
                .filter(night -> arguments.length == 0 || night.name().contains(arguments[0]))
                .toList()
                .parallelStream()
                .map(WholeNight::run)
                .forEachOrdered(System.out::println);
    }

    private static List<Night> nights() {
        List<Night> nights = new ArrayList<>();
        nights.add(new Night("No fault", 2, (scenario, job) -> {}));
        nights.add(new Night(
                "No fault, but a lacks one machine",
                2,
                (scenario, job) ->
                        scenario.engine("a").kill(machinesOfA(scenario).get(0))));
        nights.add(new Night(
                "3 of a's machines corrupt every task",
                2,
                (scenario, job) -> machinesOfA(scenario)
                        .subList(0, 3)
                        .forEach(machine -> machine.afflict(Machine.Defect.FLIPS_BITS))));
        nights.add(new Night("1% of a's maps are corrupt, on any machine", 2, WholeNight::corruptEveryHundredthMap));
        nights.add(new Night("a loses a machine in the reduces", 2, (scenario, job) -> {
            scenario.awaitAttempts("a", MAPS + 1);
            scenario.engine("a").kill(machinesOfA(scenario).get(0));
        }));
        for (int tasks : List.of(0, MAPS / 2, MAPS, MAPS + PARTITIONS / 2, MAPS + PARTITIONS)) {
            nights.add(new Night(
                    "a goes dark after " + tasks + " tasks", 2, (scenario, job) -> goDarkAfter(scenario, tasks)));
        }
        nights.add(new Night(
                "a goes dark at its last task's end",
                2,
                (scenario, job) -> goDarkAfter(scenario, job.layout().tasks())));
        nights.add(new Night(
                "With 3 replicas, a goes dark after 92000 tasks",
                3,
                (scenario, job) -> goDarkAfter(scenario, MAPS + PARTITIONS / 2)));
        for (Machine.Defect defect : List.of(Machine.Defect.FLIPS_BITS, Machine.Defect.NEVER_FINISHES)) {
            String deed = defect == Machine.Defect.FLIPS_BITS ? "always gets wrong" : "never finishes";
            nights.add(new Night(
                    "a " + deed + " every reduce",
                    2,
                    (scenario, job) -> afflictA(scenario, defect, task -> task >= MAPS)));
            nights.add(new Night(
                    "a " + deed + " the last task", 2, (scenario, job) -> afflictA(scenario, defect, job::isLast)));
        }
        nights.add(new Night(
                "a never finishes one reduce",
                2,
                (scenario, job) -> afflictA(scenario, Machine.Defect.NEVER_FINISHES, task -> task == MAPS + 7)));
        nights.add(new Night(
                "No fault, but a is a fifth slower", 2, (scenario, job) -> scenario.engine("a").pacePercent = 125));
        nights.add(new Night("a is a third slower, and never finishes the last task", 2, (scenario, job) -> {
            scenario.engine("a").pacePercent = 133;
            afflictA(scenario, Machine.Defect.NEVER_FINISHES, job::isLast);
        }));
        nights.addAll(nights.stream()
                .filter(night -> night.name().matches("No fault.*|.*one reduce|.*slower.*|.*dark at.*"))
                .map(Night::withDeadline)
                .toList());
        return nights;
    }

    private static void corruptEveryHundredthMap(Scenario scenario, FakeJob job) {
        BitSet struck = new BitSet();
        afflictA(scenario, Machine.Defect.FLIPS_BITS, task -> {
            boolean first = task < MAPS && task % 100 == 0 && !struck.get(task);
            struck.set(task);
            return first;
        });
    }

    private static void goDarkAfter(Scenario scenario, int tasks) {
        scenario.awaitAttempts("a", tasks);
        scenario.world.network().cut(scenario.site("a"));
    }

    private static void afflictA(Scenario scenario, Machine.Defect defect, IntPredicate tasks) {
        machinesOfA(scenario).forEach(machine -> machine.afflict(defect, tasks, Integer.MAX_VALUE));
    }

    private static List<Machine> machinesOfA(Scenario scenario) {
        return scenario.engine("a").machines();
    }

    private static String run(Night night) {
        Scenario scenario = new Scenario(World.Shape.of(1, MACHINES), MAPS);
        for (Node node : scenario.world.nodes()) {
            node.engine().machines().forEach(machine -> machine.slots = CORES);
            node.engine().taskMillis = WholeNight::taskMillis;
            node.engine().jitterPercent = JITTER_PERCENT;
        }
        FakeJob job = scenario.submit(
                new FakeJob("night", "settlement", scenario.dataset, List.of(PARTITIONS, SUBTOTALS, 1), SPLIT_BYTES)
                        .preferring(scenario.world.federation().sites())
                        .writing(MAP_OUTPUT_BYTES, 3_400_000)
                        .withReplicas(night.replicas())
                        .withDeadline(night.deadlineMillis()));
        night.faults().accept(scenario, job);
        long millis = scenario.awaitCommit(job);
        TrafficMeter traffic = scenario.world.oracle().traffic();
        return String.format(
                Locale.ROOT,
                "| %s | %,d | %s | %d | %d | %,d | %.1f |",
                night.name(),
                millis / 1_000,
                scenario.world.nodes().stream()
                        .map(node -> Integer.toString(node.engine().computed().size()))
                        .collect(Collectors.joining(", ")),
                scenario.quarantined().size(),
                traffic.totalBytes() / 1_000_000,
                traffic.totalMessages(),
                scenario.site("b").coreNanos / 1e9);
    }

    /** Computing and waiting for the disk do not overlap. A disk is shared by as many tasks as the round has left for it. */
    private static long taskMillis(OpenedJob open, int task) {
        int round = open.job.layout().roundOf(task);
        long sharers = Math.min(CORES, (open.pending(round) + MACHINES - 1) / MACHINES);
        return COSTS.get(round).coreMillis() + sharers * COSTS.get(round).diskBytes() / DISK_BYTES_PER_MILLI;
    }
}
