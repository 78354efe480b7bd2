package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.rig.Cost;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Workbench;
import java.util.function.UnaryOperator;

/** A night from its files by prepare, adopt and submit; and what a lost site costs once it is prepared. */
final class PreparedNights {
    /** Half as long again as one night's three jobs take in the standard setting, with their checks. */
    private static final long KEPT_SECONDS = 36;

    private static final long STANDARD_BYTES_PER_CORE = 2L << 30;

    private PreparedNights() {}

    static void run(Workbench bench) throws Exception {
        bench.discardLabs();
        Workload night = bench.ordinaryNight();
        long bytesPerCore = bench.setting().sizeBytes() / bench.setting().cores();
        long keptSeconds = KEPT_SECONDS * Math.max(1, bytesPerCore / STANDARD_BYTES_PER_CORE);
        Sites sites = bench.emptySites("--set engine.keep_size=1T --set engine.keep_for=" + keptSeconds + "s");
        for (int run = -1; run <= bench.setting().runs(); run++) {
            String prefix = run > 0 ? "prepared/" : "prepared/warm-up/";
            sites.awaitNextNight(night);
            Cost preparing = sites.prepareAfresh(night);
            Sample job = sites.run(night);
            bench.note(prefix + "prepare-and-adopt", preparing);
            bench.noteInFull(prefix + "none", job);
            bench.note(prefix + "from-files", preparing.plus(job));
            if (run > 0) {
                Strikes strikes = new Strikes(bench, night);
                Victim victim = new Victim(sites, job.busiestSite(), job);
                strikes.strike(
                        prefix + "dark/first-statement",
                        victim,
                        UnaryOperator.identity(),
                        () -> victim.darkAtStatement(1));
                strikes.strike(
                        prefix + "garbage/last-round",
                        victim,
                        UnaryOperator.identity(),
                        () -> victim.garbageInRound(sites.lastRound()));
            }
        }
        bench.discardLabs();
    }
}
