package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.rig.Cost;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Workbench;
import java.util.function.UnaryOperator;

/** A night from its files by prepare, adopt and submit; and what a lost site costs once it is prepared. */
final class PreparedNights {
    private PreparedNights() {}

    static void run(Workbench bench) throws Exception {
        bench.discardLabs();
        Workload night = bench.ordinaryNight();
        // Room for one night's records, which are under a third of its size, so that each run drops the last one's.
        long keptBytes = bench.setting().sizeBytes()
                * 2
                / 5
                / Math.max(1, bench.setting().workers());
        Sites sites = bench.emptySites("--set engine.keep_size=" + (keptBytes >> 10) + "K");
        for (int run = -1; run <= bench.setting().runs(); run++) {
            String prefix = run > 0 ? "prepared/" : "prepared/warm-up/";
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
