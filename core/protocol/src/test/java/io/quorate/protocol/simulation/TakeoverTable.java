package io.quorate.protocol.simulation;

import io.quorate.protocol.simulation.Setting.Sharing;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Prints what each {@link Mishap} costs at its worst moment in each {@link Setting}, for journal/takeover-rules.md. */
final class TakeoverTable {
    private static final List<Integer> PERCENTS_OF_A_RUN =
            List.of(0, 30, 55, 65, 70, 75, 80, 84, 87, 90, 92, 94, 96, 97, 99);

    /** @param extraTasks the attempts of all sites, less those of a run without faults */
    record Cost(long millis, int extraTasks, boolean startedAStandby, String site, long atMillis) {}

    private TakeoverTable() {}

    /** Prints the rows whose "setting sharing mishap" matches the argument somewhere, or all. */
    public static void main(String[] arguments) {
        Pattern wanted = Pattern.compile(arguments.length == 0 ? "" : arguments[0]);
        System.out.println("| Case | Worst, s | Runs of one stripe | Site and moment, s | Most extra tasks |");
        for (Setting setting : Setting.values()) {
            for (Sharing sharing : Sharing.values()) {
                Stream.of(Mishap.values())
                        .parallel()
                        .filter(mishap -> wanted.matcher(setting + " " + sharing + " " + mishap)
                                .find())
                        .map(mishap -> row(setting, sharing, mishap))
                        .forEachOrdered(System.out::println);
            }
        }
    }

    private static String row(Setting setting, Sharing sharing, Mishap mishap) {
        List<Cost> costs = sweep(setting, sharing, mishap, PERCENTS_OF_A_RUN);
        Cost worst = Collections.max(costs, Comparator.comparingLong(Cost::millis));
        return String.format(
                Locale.ROOT,
                "| %s %s %s | %.1f | %.2f | %s %.1f | %d%s |",
                setting,
                sharing,
                mishap,
                worst.millis() / 1e3,
                (double) worst.millis() / faultFreeMillis(setting, Sharing.ONE_STRIPE),
                worst.site(),
                worst.atMillis() / 1e3,
                costs.stream().mapToInt(Cost::extraTasks).max().orElseThrow(),
                costs.stream().anyMatch(Cost::startedAStandby) ? ", standby" : "");
    }

    static long faultFreeMillis(Setting setting, Sharing sharing) {
        return run(setting, sharing, Mishap.NONE, "a", 0).millis();
    }

    /** The mishap at each of the moments, and at each site that differs from the others. */
    static List<Cost> sweep(Setting setting, Sharing sharing, Mishap mishap, List<Integer> percents) {
        long runMillis = faultFreeMillis(setting, sharing);
        return (sharing.sites == 2 ? Stream.of("a") : Stream.of("a", "b", "c", "d"))
                .flatMap(site -> (mishap.isFault ? percents : List.of(0))
                        .stream().map(percent -> run(setting, sharing, mishap, site, runMillis * percent / 100)))
                .toList();
    }

    static Cost run(Setting setting, Sharing sharing, Mishap mishap, String site, long atMillis) {
        Scenario scenario = setting.newScenario(sharing);
        FakeJob job = scenario.submit(setting.job(scenario, sharing));
        scenario.pass(atMillis);
        mishap.befall(scenario, job, site);
        long millis = scenario.awaitCommit(job);
        List<String> sites = scenario.world.federation().sites();
        int attempts =
                sites.stream().mapToInt(each -> scenario.attempts(each).size()).sum();
        boolean started = sites.stream()
                .filter(each ->
                        scenario.site(each).core().jobView(job.id(), false).isPresent())
                .map(each -> scenario.explanation(each, job))
                .anyMatch(story -> story.contains("takes over"));
        return new Cost(millis, attempts - 2 * job.stripes().tasks(), started, site, atMillis);
    }
}
