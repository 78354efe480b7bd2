package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.bench.rig.Workbench;
import io.quorate.client.JobRequest;
import io.quorate.protocol.model.Priority;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Nights at high priority that have more than a dark site, each as a multiple of the night that has only that. */
final class BadNights {
    static final String RATIO = "ratio";

    /** A lab that keeps all that is prepared. */
    static final String KEEPING = "--set engine.keep_size=1T";

    private static final Map<String, String> LATENESS = new TreeMap<>(Map.of(
            "withholds", "lie %s --how withhold",
            "trickles", "lie %s --how trickle",
            "half-speed", "slow %s --speed 0.5"));

    /** Machines write what was prepared to their disks once they have been idle for 20 s. */
    private static final long UNTIL_WRITTEN_MILLIS = 30_000;

    private static final int RESTART_MOMENT = 40;

    private BadNights() {}

    static JobRequest urgent(JobRequest request) {
        return request.priority(Priority.HIGH).sharingSites(4);
    }

    static void compare(Workbench bench, String series, Sample sample, Sample base) throws IOException {
        bench.noteInFull(series, sample);
        bench.note(series, RATIO, sample.seconds() / base.seconds());
    }

    static void lateSites(Workbench bench) throws Exception {
        Workload night = bench.ordinaryNight();
        bench.warmAllSites();
        Sites sites = bench.sites();
        for (int run = 0; run < bench.setting().runs(); run++) {
            Sample plain = sites.run(night, BadNights::urgent, Mishap.NONE);
            bench.note("late/none", plain);
            Victim victim = new Victim(sites, plain.busiestSite(), plain);
            Sample dark = sites.run(night, BadNights::urgent, victim.darkAtStatement(1));
            bench.note("late/dark", dark);
            sites.mend();
            for (Map.Entry<String, String> fault : LATENESS.entrySet()) {
                Sample late = sites.run(night, BadNights::urgent, victim.before(fault.getValue()));
                compare(bench, "late/" + fault.getKey(), late, dark);
                sites.mend();
                sites.awaitQuiet();
            }
        }
    }

    /** The share of maps that the restarted site has reused says whether it has scanned again. */
    static void restarts(Workbench bench) throws Exception {
        bench.discardLabs();
        Workload night = bench.ordinaryNight();
        Sites sites = bench.emptySites(KEEPING);
        bench.note("restarts/prepare-and-adopt", sites.prepareAfresh(night));
        bench.note("restarts/warm-up", sites.run(night, BadNights::urgent, Mishap.NONE));
        Thread.sleep(UNTIL_WRITTEN_MILLIS);
        for (int run = 0; run < bench.setting().runs(); run++) {
            Sample dark = runWithoutSiteD(sites, night, Mishap.NONE);
            bench.note("restarts/dark", dark);
            Victim victim = new Victim(sites, "a", dark);
            for (String role : List.of("coordinator", "engine")) {
                Mishap restart = victim.at(RESTART_MOMENT, "kill %s:" + role, "restart %s:" + role);
                Sample sample = runWithoutSiteD(sites, night, restart);
                compare(bench, "restarts/" + role, sample, dark);
                bench.note("restarts/" + role, "reused", reusedAt("a", sample) / Math.max(1, reusedAt("a", dark)));
            }
        }
        bench.discardLabs();
    }

    /** The site is cut off once the job is bound, so that it has stripes to lose. */
    static Sample runWithoutSiteD(Sites sites, Workload night, Mishap further) throws Exception {
        Sample sample = sites.run(night, BadNights::urgent, () -> {
            sites.awaitBinding();
            sites.lab("cut d");
            further.happen();
        });
        sites.mend();
        sites.awaitQuiet();
        return sample;
    }

    private static double reusedAt(String site, Sample sample) {
        return sample.status().reusedMaps().getOrDefault(site, 0L);
    }
}
