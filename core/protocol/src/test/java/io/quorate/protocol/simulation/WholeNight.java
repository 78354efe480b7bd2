package io.quorate.protocol.simulation;

import static java.math.RoundingMode.CEILING;

import com.google.common.collect.Iterables;
import com.google.common.math.IntMath;
import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.wire.Specification;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Locale;
import java.util.function.BiConsumer;
import java.util.function.IntPredicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** The 60 TB night on four sites, or ten times as much, with real coordinators, the oracle, and {@link NightModel}'s engines. */
final class WholeNight {
    private static final long DEADLINE_MILLIS = 30 * 60_000;
    private static final String TENFOLD = "--tenfold";

    private static final List<String> SURVIVORS = List.of("b", "c", "d");

    /** Neither is among the slow ones. */
    private static final int CORRUPTING = 100;

    private static final int DYING = 101;

    private enum Sharing {
        FOUR_SITES("4 sites share 6 stripes", 6, 4),
        TWO_SITES("2 sites share 6 stripes", 6, 2),
        ONE_STRIPE("1 stripe", 1, 2);

        final String text;
        final int stripes;
        final int sites;

        Sharing(String text, int stripes, int sites) {
            this.text = text;
            this.stripes = stripes;
            this.sites = sites;
        }

        int stripesAtASite() {
            return stripes * 2 / sites;
        }
    }

    /** @param faults is called just after the job is submitted */
    private record Night(String name, int replicas, long deadlineMillis, BiConsumer<Scenario, FakeJob> faults) {
        Night(String name, BiConsumer<Scenario, FakeJob> faults) {
            this(name, 2, 0, faults);
        }

        Night then(BiConsumer<Scenario, FakeJob> more) {
            return new Night(name, replicas, deadlineMillis, faults.andThen(more));
        }

        Night withDeadline() {
            return new Night("With a deadline: " + name, replicas, DEADLINE_MILLIS, faults);
        }
    }

    private record Run(NightModel model, Night night, Sharing sharing) {
        String title() {
            return sharing.text + " | " + night.name();
        }
    }

    private WholeNight() {}

    /** Runs the nights whose first two columns contain all the arguments but {@value #TENFOLD}, which are regular expressions. */
    public static void main(String[] arguments) {
        List<String> patterns = new ArrayList<>(List.of(arguments));
        NightModel model = patterns.remove(TENFOLD) ? NightModel.TENFOLD : NightModel.TARGET;
        System.out.println("| Stripes | Night | Finish, s | Tasks at a, b, c, d | In quarantine | MB | Messages"
                + " | At b: curve operations | Core with them, s | Longest turn, s | Heap, MB |");
        System.out.println("|---".repeat(11) + "|");
        Arrays.stream(Sharing.values())
                .flatMap(sharing -> nights(model, sharing).stream().map(night -> new Run(model, night, sharing)))
                .filter(run -> patterns.stream().allMatch(words -> run.title().matches(".*(" + words + ").*")))
                .toList()
                .parallelStream()
                .map(WholeNight::run)
                .peek(row -> System.err.println("done: " + row))
                .forEachOrdered(System.out::println);
    }

    private static List<Night> nights(NightModel model, Sharing sharing) {
        int stripesAtA = sharing.stripesAtASite();
        int maps = stripesAtA * model.maps();
        int reduces = stripesAtA * partitions(model, sharing).get(0);
        int tasks = maps
                + stripesAtA
                        * partitions(model, sharing).stream()
                                .mapToInt(size -> size)
                                .sum();
        List<Night> nights = new ArrayList<>();
        nights.add(new Night("No fault", (scenario, job) -> {}));
        nights.add(new Night("No fault, but a lacks one machine", (scenario, job) -> killAMachine(scenario)));
        nights.add(new Night(
                "No fault, but a is a fifth slower", (scenario, job) -> scenario.engine("a").pacePercent = 125));
        nights.add(new Night(
                "3 of a's machines corrupt every task",
                (scenario, job) -> machinesOfA(scenario)
                        .subList(0, 3)
                        .forEach(machine -> machine.afflict(Machine.Defect.FLIPS_BITS))));
        nights.add(new Night("1% of a's maps are corrupt, on any machine", WholeNight::corruptEveryHundredthMap));
        nights.add(new Night("a loses a machine late in the reduces", (scenario, job) -> {
            scenario.awaitAttempts("a", maps + 1);
            scenario.engine("a").stopRunningTasks();
            killAMachine(scenario);
        }));
        nights.add(new Night("a is dark from the start", goesDarkAfter(0)));
        nights.add(new Night("a goes dark after half of its maps", goesDarkAfter(maps / 2)));
        nights.add(new Night("a goes dark after its maps", goesDarkAfter(maps)));
        nights.add(new Night("a goes dark after half of its reduces", goesDarkAfter(maps + reduces / 2)));
        nights.add(new Night("a goes dark at its last task's end", goesDarkAfter(tasks)));
        BiConsumer<Scenario, FakeJob> prepared =
                (scenario, job) -> scenario.world.nodes().forEach(node -> node.engine().mapCost = stripes -> 0);
        BiConsumer<Scenario, FakeJob> worn = (scenario, job) -> wearMachines(scenario);
        String lastTask = "a goes dark at its last task's end";
        nights.add(new Night("Prepared: " + lastTask, prepared.andThen(goesDarkAfter(tasks))));
        nights.add(new Night("With slow machines: " + lastTask, worn.andThen(goesDarkAfter(tasks))));
        nights.add(new Night(
                "Prepared, with slow machines: " + lastTask,
                worn.andThen(prepared).andThen(goesDarkAfter(tasks))));
        BiConsumer<Scenario, FakeJob> corrupting = (scenario, job) -> SURVIVORS.forEach(
                site -> scenario.engine(site).machines().get(CORRUPTING).afflict(Machine.Defect.FLIPS_BITS));
        BiConsumer<Scenario, FakeJob> dying = WholeNight::killMachinesInTheirReduces;
        nights.add(new Night("With corrupting machines: " + lastTask, corrupting.andThen(goesDarkAfter(tasks))));
        nights.add(new Night("Kept maps: " + lastTask, WholeNight::keepMaps).then(goesDarkAfter(tasks - maps)));
        nights.add(new Night("Kept maps, of corrupting machines too: " + lastTask, WholeNight::keepMaps)
                .then(WholeNight::spoilKeptMaps)
                .then(goesDarkAfter(tasks - maps)));
        nights.add(new Night("With dying machines: " + lastTask, dying.andThen(goesDarkAfter(tasks))));
        nights.add(new Night(
                "With slow, corrupting and dying machines: " + lastTask,
                worn.andThen(corrupting).andThen(dying).andThen(goesDarkAfter(tasks))));
        if (sharing == Sharing.ONE_STRIPE) {
            nights.add(new Night("With 3 replicas, a goes dark in its reduces", 3, 0, goesDarkAfter(maps + 1)));
        }
        for (Machine.Defect defect : List.of(Machine.Defect.FLIPS_BITS, Machine.Defect.NEVER_FINISHES)) {
            String deed = defect == Machine.Defect.FLIPS_BITS ? "always gets wrong" : "never finishes";
            nights.add(new Night(
                    "a " + deed + " every reduce",
                    (scenario, job) -> afflictA(scenario, defect, task -> job.roundOf(task) > 0)));
            nights.add(new Night(
                    "a " + deed + " the last task", (scenario, job) -> afflictA(scenario, defect, job::isLast)));
        }
        nights.add(new Night(
                "a never finishes one reduce",
                (scenario, job) ->
                        afflictA(scenario, Machine.Defect.NEVER_FINISHES, task -> task == model.maps() + 7)));
        nights.add(new Night("a is a third slower, and never finishes the last task", (scenario, job) -> {
            scenario.engine("a").pacePercent = 133;
            afflictA(scenario, Machine.Defect.NEVER_FINISHES, job::isLast);
        }));
        nights.addAll(nights.stream()
                .filter(night -> night.name().matches("a never finishes one reduce|a is a third.*"))
                .map(Night::withDeadline)
                .toList());
        // The other ways of sharing are there for comparison.
        nights.removeIf(night -> sharing != Sharing.FOUR_SITES
                && !night.name()
                        .matches("No fault|.*lacks.*|(With 3.*|a goes )dark (at|in).*|a never finishes one reduce"));
        return nights;
    }

    /** Of each stripe. */
    private static List<Integer> partitions(NightModel model, Sharing sharing) {
        int reduces = IntMath.divide(model.partitions(), sharing.stripes, CEILING);
        return List.of(reduces, IntMath.divide(reduces, NightModel.REDUCES_PER_SUBTOTAL, CEILING), 1);
    }

    private static void corruptEveryHundredthMap(Scenario scenario, FakeJob job) {
        BitSet struck = new BitSet();
        afflictA(scenario, Machine.Defect.FLIPS_BITS, task -> {
            boolean first = job.roundOf(task) == 0 && job.indexOf(task) % 100 == 0 && !struck.get(task);
            struck.set(task);
            return first;
        });
    }

    private static BiConsumer<Scenario, FakeJob> goesDarkAfter(int tasks) {
        return (scenario, job) -> {
            scenario.awaitAttempts("a", tasks);
            scenario.world.network().cut(scenario.site("a"));
        };
    }

    /** At every site two in a hundred run at a third of their speed, and one is dead. The modelled engine makes no second attempts. */
    private static void wearMachines(Scenario scenario) {
        scenario.world.nodes().forEach(node -> {
            List<Machine> machines = node.engine().machines();
            machines.subList(1, 1 + machines.size() / 50).forEach(machine -> machine.slowness = 3);
            node.engine().kill(machines.get(0));
        });
    }

    /** Unlike maps that take no time, these are reused, and a wrong one takes its time again. An engine reuses only what it is asked for. */
    private static void keepMaps(Scenario scenario, FakeJob job) {
        scenario.world
                .nodes()
                .forEach(node -> IntStream.range(0, job.stripes().tasks())
                        .filter(task -> job.roundOf(task) == 0)
                        .forEach(task -> node.engine().kept.put(task, 0L)));
    }

    private static void spoilKeptMaps(Scenario scenario, FakeJob job) {
        for (String site : SURVIVORS) {
            FakeEngine engine = scenario.engine(site);
            int machine = CORRUPTING + SURVIVORS.indexOf(site);
            engine.kept.replaceAll((task, none) -> task % engine.machines().size() == machine ? 1L + task : 0L);
        }
    }

    /** As the first reduce of any site ends. A reduce reads from every machine until its end, so all that run start again. */
    private static void killMachinesInTheirReduces(Scenario scenario, FakeJob job) {
        scenario.await(() -> scenario.world.nodes().stream()
                .map(node -> node.engine().computed())
                .anyMatch(done ->
                        !done.isEmpty() && job.roundOf(Iterables.getLast(done).getTask()) > 0));
        for (String site : SURVIVORS) {
            FakeEngine engine = scenario.engine(site);
            engine.stopRunningTasks();
            engine.kill(engine.machines().get(DYING));
        }
    }

    private static void killAMachine(Scenario scenario) {
        scenario.engine("a").kill(machinesOfA(scenario).get(0));
    }

    private static void afflictA(Scenario scenario, Machine.Defect defect, IntPredicate tasks) {
        machinesOfA(scenario).forEach(machine -> machine.afflict(defect, tasks, Integer.MAX_VALUE));
    }

    private static List<Machine> machinesOfA(Scenario scenario) {
        return scenario.engine("a").machines();
    }

    private static String run(Run run) {
        NightModel model = run.model();
        QueueLimits limits =
                new QueueLimits(QueueLimits.DEFAULT.running(), QueueLimits.DEFAULT.waiting(), model.heap());
        Scenario scenario = new Scenario(World.Shape.of(1, model.machines()), model.maps(), limits);
        Node measured = scenario.site("b");
        // The collector's pauses are those of the whole simulation.
        measured.stopwatch = ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime;
        scenario.world.nodes().forEach(node -> model.applyTo(node.engine()));
        int stripes = run.sharing().stripes;
        Specification striped = Specification.newBuilder()
                .setStripes(stripes == 1 ? 0 : stripes)
                .build();
        FakeJob job = scenario.submit(new FakeJob(
                        "night",
                        "settlement",
                        scenario.dataset,
                        partitions(model, run.sharing()),
                        NightModel.SPLIT_BYTES,
                        striped)
                .preferring(scenario.world.federation().sites())
                .sharedBy(stripes == 1 ? 0 : run.sharing().sites)
                .writing(NightModel.MAP_OUTPUT_BYTES / stripes, 3_400_000 / stripes)
                .withReplicas(run.night().replicas())
                .withDeadline(run.night().deadlineMillis()));
        HeapWatch heap =
                new HeapWatch(scenario, measured, model.maps(), run.sharing().stripesAtASite());
        run.night().faults().accept(scenario, job);
        long millis = scenario.awaitCommit(job);
        TrafficMeter traffic = scenario.world.oracle().traffic();
        return String.format(
                Locale.ROOT,
                "| %s | %,d | %s | %d | %d | %,d | %,d | %.1f | %.2f | %,d |",
                run.title(),
                millis / 1_000,
                scenario.world.nodes().stream()
                        .map(node -> Integer.toString(node.engine().computed().size()))
                        .collect(Collectors.joining(", ")),
                scenario.quarantined().size(),
                traffic.totalBytes() / 1_000_000,
                traffic.totalMessages(),
                measured.curveOperations(),
                (measured.coreNanos + measured.curveOperations() * PlainKeyExchange.NANOS_PER_OPERATION) / 1e9,
                measured.longestTurnNanos / 1e9,
                heap.mostBytes() / 1_000_000);
    }
}
