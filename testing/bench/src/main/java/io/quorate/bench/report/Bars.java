package io.quorate.bench.report;

import static io.quorate.bench.report.Results.ATTEMPTS;
import static io.quorate.bench.report.Results.CPU;
import static io.quorate.bench.report.Results.LINKS;
import static io.quorate.bench.report.Results.SECONDS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** What the figures have to reach. A bar is judged on the median; where moments were swept, on the worst moment's. */
final class Bars {
    private static final String PEERS = "/(hadoop|rdd|sql|packed)-by-\\w+";

    /** The figures are not numbers if they were not measured. */
    record Bar(String text, double median, double worst, double limit) {
        String verdict() {
            return Double.isNaN(median + limit) ? "not measured" : median <= limit ? "met" : "**missed**";
        }
    }

    private final Results results;
    private final List<Bar> bars = new ArrayList<>();

    private Bars(Results results) {
        this.results = results;
    }

    static List<Bar> judge(Results results) {
        Bars bars = new Bars(results);
        bars.sinceTheRelease();
        bars.withoutFaults();
        bars.overheads();
        bars.withFaults();
        return bars.bars;
    }

    /** The release's figures are those of results/since-the-release.txt, so these hold only in the standard setting. */
    private void sinceTheRelease() {
        String nights = "(ordinary|quarter-end|storm)/four-sites/";
        String siteLost = "(dark|garbage)/.*";
        time("A site lost, worst moment: 0.55 x the release", nights + siteLost, 0.55 * 13.3);
        time("The same: 0.85 x the release's expert Spark", nights + siteLost, 0.85 * 8.81);
        time("The same, prepared: 0.4 x that", "prepared/" + siteLost, 0.4 * 8.81);
        time(
                "A site lost: 0.5 x today's fastest peer",
                "ordinary/four-sites/" + siteLost,
                0.5 * least("ordinary" + PEERS, SECONDS));
        time("Any one liar: the release with a site dark", nights + "liar/.*", 13.3);
        time("No fault: 0.7 x the release", "ordinary/(quorate|four-sites/none)", 0.7 * 8.42);
        time("From files by prepare: 0.55 x the release by adopt", "prepared/from-files", 0.55 * 12.1);
        add("The same: 0.6 x its CPU (core-s/GB)", "prepared/from-files", CPU, 0.6 * 17.7);
    }

    private void withoutFaults() {
        double ordinary = seconds("nights/ordinary/quorate");
        time("Quarter-end: 1.2 x ordinary", "nights/quarter-end/quorate", 1.2 * ordinary);
        time("Storm: 1.2 x ordinary", "nights/storm/quorate", 1.2 * ordinary);
        add("No fault: f+1 attempts a task", "ordinary/quorate", ATTEMPTS, 2);
        add("No fault: links under 1% (%)", "ordinary/quorate", LINKS, 1);
    }

    private void overheads() {
        for (String maps : List.of("100", "10000")) {
            time("80 ms, " + maps + " maps: 0 ms + 2 s", maps + "-maps/80ms", seconds(maps + "-maps/0ms") + 2);
        }
        for (String maps : List.of("128", "20000")) {
            double alone = seconds(maps + "-maps/f0");
            time("f=1, " + maps + " maps: 1.05 x f=0 + 1.5 s", maps + "-maps/f1", 1.05 * alone + 1.5);
        }
        time("Input 10 x memory: 1.5 x", "memory/tenth", 1.5 * seconds("memory/ample"));
        time("Tiny job: p50 1.5 s", "tiny/alone/p50", 1.5);
        time("Tiny jobs, 16 at once, a site dark: p99 5 s", "tiny/crowd-and-dark/p99", 5);
    }

    private void withFaults() {
        time("Site dark, worst moment: 2 x + 10 s", "dark/at-.*", 2 * seconds("dark/none") + 10);
        time("The same, if the standby never ran a job", "standby/never-ran/dark", 2 * seconds("standby/none") + 10);
        time("Garbage, worst moment: 2 x + 10 s", "garbage/(from|last)-.*", 2 * seconds("garbage/none") + 10);
        time("The same, 3 replicas: 1.15 x + 2 s", "standby/replicas-3/.*", 1.15 * seconds("standby/none") + 2);
        double faultFree = seconds("faults/none");
        time("Last map corrupt: 1.2 x + 1 s", "faults/corrupt-last-map", 1.2 * faultFree + 1);
        time("Machine killed or paused: 2 x + 15 s", "faults/machine-.*", 2 * faultFree + 15);
        time("Trickling site: 2.5 x + 10 s", "faults/trickling-site", 2.5 * faultFree + 10);
        time("Silence noticed: 10 s", "dark/silence-noticed", 10);
        add("20% slower site: no takeover (attempts a task)", "faults/slower-site", ATTEMPTS, 2);
        add("Corrupt map: links under 1% (%)", "faults/corrupt-last-map", LINKS, 1);
        add("Dark site: links under 1% (%)", "dark/at-.*", LINKS, 1);
        add("Damaged input: links under 1% (%)", "faults/damaged-input", LINKS, 1);
    }

    private void time(String text, String pattern, double limitSeconds) {
        add(text, pattern, SECONDS, limitSeconds);
    }

    private void add(String text, String pattern, String measure, double limit) {
        Optional<Double> median = medians(pattern, measure).max(Comparator.naturalOrder());
        Optional<Double> worst = matching(pattern)
                .flatMap(name -> results.values(name, measure).stream())
                .max(Comparator.naturalOrder());
        bars.add(new Bar(text, median.orElse(Double.NaN), worst.orElse(Double.NaN), limit));
    }

    private double seconds(String name) {
        return results.median(name, SECONDS);
    }

    private double least(String pattern, String measure) {
        return medians(pattern, measure).min(Comparator.naturalOrder()).orElse(Double.NaN);
    }

    private Stream<Double> medians(String pattern, String measure) {
        return matching(pattern).map(name -> results.median(name, measure));
    }

    private Stream<String> matching(String pattern) {
        return results.names().stream().filter(name -> name.matches(pattern));
    }
}
