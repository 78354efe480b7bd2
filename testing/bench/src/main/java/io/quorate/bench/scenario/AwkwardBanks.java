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

/** A night from its files with each {@link AwkwardBank}, unprepared and prepared, as a multiple of the plain one. */
final class AwkwardBanks {
    private AwkwardBanks() {}

    static void run(Workbench bench) throws Exception {
        bench.discardLabs();
        Workload night = bench.ordinaryNight();
        Sites sites = bench.sites(BadNights.KEEPING + " --set engine.keep_for=60s");
        bench.warm(sites);
        int inputs = 0;
        for (int run = 0; run < bench.setting().runs(); run++) {
            for (String way : List.of("unprepared", "prepared")) {
                double plainSeconds = Double.NaN;
                for (AwkwardBank bank : AwkwardBank.values()) {
                    String series = "banks/" + way + "/"
                            + Ascii.toLowerCase(bank.name()).replace('_', '-');
                    if (bench.setting().skips(series)) {
                        continue;
                    }
                    Workload input = bank.joining(night, night.folder().resolveSibling("awkward-" + ++inputs));
                    double seconds = 0;
                    for (Map.Entry<String, Double> step :
                            time(sites, input, way.equals("prepared")).entrySet()) {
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
        }
        bench.discardLabs();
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
