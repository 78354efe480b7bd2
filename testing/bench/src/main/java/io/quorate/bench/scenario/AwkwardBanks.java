package io.quorate.bench.scenario;

import com.google.common.base.Ascii;
import io.quorate.bench.data.AwkwardBank;
import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.PlacedFiles;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.bench.rig.Workbench;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * A night from its files with each {@link AwkwardBank}, unprepared and prepared, as a multiple of the plain one. No night
 * starts while the sites keep another's maps, since it would wait for those to be moved to the disk.
 */
final class AwkwardBanks {
    /** Longer than any of these nights takes from its first prepared map to its job. */
    private static final String KEPT_FOR = " --set engine.keep_for=45s";

    private AwkwardBanks() {}

    static void run(Workbench bench) throws Exception {
        Workload night = bench.ordinaryNight();
        for (boolean prepares : List.of(false, true)) {
            if (Stream.of(AwkwardBank.values()).allMatch(bank -> bench.setting().skips(seriesOf(prepares, bank)))) {
                continue;
            }
            bench.discardLabs();
            Sites sites = bench.sites(prepares ? BadNights.KEEPING + KEPT_FOR : "");
            bench.warm(sites);
            for (int run = 0; run < bench.setting().runs(); run++) {
                compareBanks(bench, sites, night, prepares, run);
            }
        }
        bench.discardLabs();
    }

    private static String seriesOf(boolean prepares, AwkwardBank bank) {
        return (prepares ? "banks/prepared/" : "banks/unprepared/")
                + Ascii.toLowerCase(bank.name()).replace('_', '-');
    }

    private static void compareBanks(Workbench bench, Sites sites, Workload night, boolean prepares, int run)
            throws Exception {
        double plainSeconds = Double.NaN;
        for (AwkwardBank bank : AwkwardBank.values()) {
            String series = seriesOf(prepares, bank);
            if (bench.setting().skips(series)) {
                continue;
            }
            Workload input = bank.joining(night, night.folder().resolveSibling(series.replace('/', '-') + "-" + run));
            while (sites.client().sites().views().values().stream()
                    .anyMatch(view -> view.getKept().getLayoutsCount() > 0)) {
                Thread.sleep(500);
            }
            double seconds = 0;
            for (Map.Entry<String, Double> step : time(sites, input, prepares).entrySet()) {
                bench.note(series, step.getKey(), step.getValue());
                seconds += step.getValue();
            }
            plainSeconds = bank == AwkwardBank.PLAIN ? seconds : plainSeconds;
            bench.note(series, Results.SECONDS, seconds);
            if (bank != AwkwardBank.PLAIN && !Double.isNaN(plainSeconds)) {
                bench.note(series, BadNights.RATIO, seconds / plainSeconds);
            }
        }
    }

    /** The seconds of each command. */
    private static Map<String, Double> time(Sites sites, Workload input, boolean prepares) throws Exception {
        Map<String, Double> steps = new LinkedHashMap<>();
        try (PlacedFiles files = new PlacedFiles(sites, input)) {
            sites.awaitQuiet();
            if (prepares) {
                steps.put("prepare", files.secondsToPrepare());
            }
            steps.put("adopt", files.secondsToAdopt());
            steps.put("submit", sites.run(input, BadNights::urgent, Mishap.NONE).seconds());
        }
        return steps;
    }
}
