package io.quorate.protocol.simulation;

import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** Prints what each {@link Mishap} costs at its worst moment in each {@link Setting}, for journal/takeover-rules.md. */
final class TakeoverTable {
    private static final List<Integer> PERCENTS_OF_A_RUN =
            List.of(0, 20, 40, 55, 65, 70, 75, 80, 84, 87, 90, 92, 94, 95, 96, 97, 98, 99);

    /** @param standbyTasks the tasks that ran at other sites than a fault-free run uses for them */
    record Cost(long millis, int standbyTasks, int percent) {}

    private TakeoverTable() {}

    /** Runs the settings whose names contain the argument, or all. */
    public static void main(String[] arguments) {
        System.out.println("| Setting | Mishap | Worst, s | Runs | At, % of a run | Most tasks at standbys |");
        for (Setting setting : Setting.values()) {
            if (arguments.length == 0 || setting.name().contains(arguments[0])) {
                Stream.of(Mishap.values())
                        .parallel()
                        .map(mishap -> row(setting, mishap))
                        .forEachOrdered(System.out::println);
            }
        }
    }

    private static String row(Setting setting, Mishap mishap) {
        Cost worst = worst(setting, mishap, "a");
        return String.format(
                Locale.ROOT,
                "| %s | %s | %.1f | %.2f | %d | %d |",
                setting,
                mishap,
                worst.millis() / 1e3,
                (double) worst.millis() / faultFreeMillis(setting),
                worst.percent(),
                worst.standbyTasks());
    }

    static long faultFreeMillis(Setting setting) {
        return run(setting, Mishap.NONE, "a", 0, 0).millis();
    }

    /** The longest time and the most tasks, over all moments. */
    static Cost worst(Setting setting, Mishap mishap, String site) {
        long runMillis = faultFreeMillis(setting);
        List<Cost> costs = (mishap.isFault ? PERCENTS_OF_A_RUN : List.of(0))
                .stream()
                        .map(percent -> run(setting, mishap, site, percent, runMillis))
                        .toList();
        Cost slowest = costs.stream().max(Comparator.comparingLong(Cost::millis)).orElseThrow();
        int mostTasks = costs.stream().mapToInt(Cost::standbyTasks).max().orElseThrow();
        return new Cost(slowest.millis(), mostTasks, slowest.percent());
    }

    static Cost run(Setting setting, Mishap mishap, String site, int percent, long runMillis) {
        Scenario scenario = setting.newScenario();
        FakeJob job = scenario.submit(setting.job(scenario, "night"));
        scenario.pass(runMillis * percent / 100);
        mishap.befall(scenario, job, site);
        long millis = scenario.awaitCommit(job);
        int standbyTasks = Stream.of("c", "d")
                .mapToInt(standby -> scenario.attempts(standby).size()
                        + scenario.engine(standby).machines().stream()
                                .mapToInt(machine -> machine.running)
                                .sum())
                .sum();
        return new Cost(millis, standbyTasks, percent);
    }
}
