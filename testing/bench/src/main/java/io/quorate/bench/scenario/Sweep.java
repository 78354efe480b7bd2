package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.rig.Assignment;
import io.quorate.bench.rig.Cost;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.bench.rig.Workbench;
import java.util.List;
import java.util.concurrent.Callable;

/**
 * The main number in full: every kind of input, assignment of stripes, victim, fault and moment. A series is named
 * like {@code storm/four-sites/dark/first-statement/busiest}. The whole takes hours, so choose with {@code --only}.
 */
final class Sweep {
    /** The site that used most CPU without a fault. It has the largest stripe, which takes longest to redo. */
    private static final String BUSIEST = "busiest";

    private static final List<Integer> MOMENTS = List.of(10, 50, 70, 85);

    private final Strikes strikes;
    private final Victim victim;
    private final Assignment assignment;
    private final String seriesFormat;

    private Sweep(Strikes strikes, Victim victim, Assignment assignment, String seriesFormat) {
        this.strikes = strikes;
        this.victim = victim;
        this.assignment = assignment;
        this.seriesFormat = seriesFormat;
    }

    static void run(Workbench bench) throws Exception {
        boolean warm = false;
        for (String input : bench.setting().nights()) {
            boolean isNight = !List.of(Workload.WORD_COUNT, Workload.SORT).contains(input);
            Workload workload =
                    bench.workload(input, bench.setting().sizeBytes() / (isNight ? 1 : Contests.OTHER_JOBS_SHARE));
            Sites sites = bench.sites();
            if (!warm || !isNight) {
                bench.warm(sites);
                // Until now no site has skipped a line, so the code for that has not been compiled.
                Assignment first = bench.setting().assignments().get(0);
                bench.note(input + "/" + first + "/warm-up", sites.run(workload, first::applyTo, Mishap.NONE));
            }
            warm = isNight;
            for (int run = 0; run < bench.setting().runs(); run++) {
                if (!bench.setting().skips(input + "/hashing")) {
                    Cost hashing = sites.adoptAfresh(workload);
                    bench.note(input + "/hashing", hashing);
                }
                for (Assignment assignment : bench.setting().assignments()) {
                    sweepVictims(bench, workload, sites, assignment);
                }
            }
        }
    }

    private static void sweepVictims(Workbench bench, Workload workload, Sites sites, Assignment assignment)
            throws Exception {
        String prefix = workload.name() + "/" + assignment;
        if (bench.setting().skips(prefix + "/none")) {
            return;
        }
        Sample faultFree = sites.run(workload, assignment::applyTo, Mishap.NONE);
        bench.noteInFull(prefix + "/none", faultFree);
        if (assignment == Assignment.ONE_STRIPE && !bench.setting().skips(prefix + "/all-busy")) {
            // Sites that share a host slow each other down. This shows how much, since each does the same work as
            // before.
            bench.noteInFull(
                    prefix + "/all-busy",
                    sites.run(workload, request -> assignment.applyTo(request).replicas(4), Mishap.NONE));
        }
        for (String label : bench.setting().victims()) {
            String name = label.equals(BUSIEST) ? faultFree.busiestSite() : label;
            if (faultFree.status().attempts().getOrDefault(name, 0L) > 0) {
                Victim victim = new Victim(sites, name, faultFree);
                Sweep sweep = new Sweep(new Strikes(bench, workload), victim, assignment, prefix + "/%s/" + label);
                sweep.dark();
                if (assignment == Assignment.ONE_STRIPE) {
                    sweep.darkWithThreeReplicas();
                }
                sweep.garbage();
                sweep.lies();
            }
        }
    }

    private void dark() throws Exception {
        for (int moment : MOMENTS) {
            strike("dark/at-" + moment, () -> victim.at(moment, "cut %s"));
        }
        strike("dark/last-vote", victim::darkAtLastVote);
        // At the first statement most is lost. At the last one the takeover begins latest.
        int statements = assignment.stripesOfOneSite(victim.sites().stripes());
        strike("dark/first-statement", () -> victim.darkAtStatement(1));
        if (statements > 2) {
            strike("dark/middle-statement", () -> victim.darkAtStatement(statements / 2 + 1));
        }
        if (statements > 1) {
            strike("dark/last-statement", () -> victim.darkAtStatement(statements));
        }
    }

    /** A third replica is the other way to buy time. The moment hardly matters, since nothing is redone. */
    private void darkWithThreeReplicas() throws Exception {
        strikes.strike(
                seriesFormat.formatted("three-replicas-one-lost"),
                victim,
                request -> assignment.applyTo(request).replicas(3),
                () -> victim.at(70, "cut %s"));
    }

    private void garbage() throws Exception {
        for (int moment : MOMENTS) {
            strike("garbage/from-" + moment, () -> victim.garbageFrom(moment));
        }
        int lastRound = victim.sites().lastRound();
        if (lastRound > 1) {
            strike("garbage/first-round", () -> victim.garbageInRound(1));
        }
        strike("garbage/last-round", () -> victim.garbageInRound(lastRound));
    }

    private void lies() throws Exception {
        int lastRound = victim.sites().lastRound();
        strike("slower", () -> victim.before("slow %s --speed 0.8"));
        strike("liar/withholds", () -> victim.before("lie %s --how withhold"));
        strike("liar/no-statement", () -> victim.before("lie %s --how withhold --what statements,register"));
        strike("liar/stalls", () -> victim.before("lie %s --how stall --round " + lastRound));
        strike("liar/trickles", () -> victim.before("lie %s --how trickle"));
        strike("liar/equivocates", () -> victim.before("lie %s --how equivocate"));
        // It is slow, but not so slow that it is replaced for that. Then it votes wrongly, as late as it can.
        strike("liar/lags-and-errs", () -> {
            victim.before("slow %s --speed 0.6");
            return victim.garbageInRound(lastRound);
        });
    }

    private void strike(String fault, Callable<Mishap> preparation) throws Exception {
        strikes.strike(seriesFormat.formatted(fault), victim, assignment::applyTo, preparation);
    }
}
