package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Assignment;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.bench.rig.Workbench;
import io.quorate.client.JobRequest;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;

/**
 * An ordinary night with one fault. The runs strike sites a and b in turn.
 * Moments are percentages of the fault-free time, which is measured between the faulty runs.
 */
final class Faults {
    /** Later ones are marked by what the victim does, since runs differ by more than the time that is left. */
    private static final List<Integer> MOMENTS = List.of(10, 50, 80);

    /** Between the time of a run and that of a takeover at its end, with slack for the round trips. */
    private static final double DEADLINE_RUNS = 1.6;
    /** The maps take a little over half of the time. */
    private static final int MID_SHUFFLE_MOMENT = 70;

    private static final UnaryOperator<JobRequest> PLAIN = UnaryOperator.identity();

    /** For the scenarios in which the order of sites says who is active and who stands by. */
    private static final UnaryOperator<JobRequest> ONE_STRIPE = Assignment.ONE_STRIPE::applyTo;

    private final Workbench bench;
    private final Workload night;
    private final Sites sites;
    private Victim victim;

    private interface Round {
        void run() throws Exception;
    }

    Faults(Workbench bench) throws Exception {
        this(bench, "");
    }

    private Faults(Workbench bench, String labOptions) throws Exception {
        this.bench = bench;
        this.night = bench.ordinaryNight();
        this.sites = bench.sites(labOptions);
    }

    void small() throws Exception {
        inRounds("faults", PLAIN, () -> {
            strike("faults/corrupt-last-map", PLAIN, victim::corruptMapVotedLast);
            strike("faults/damaged-input", PLAIN, () -> victim.before("damage %s --input " + Sites.datasetOf(night)));
            sites.deliver(night);
            strike("faults/slower-site", PLAIN, () -> victim.before("slow %s --speed 0.8"));
            strike("faults/trickling-site", PLAIN, () -> victim.before("lie %s --how trickle"));
            strike("faults/machine-paused", PLAIN, () -> victim.at(MID_SHUFFLE_MOMENT, "pause %s1"));
            strike("faults/machine-killed", PLAIN, () -> victim.at(MID_SHUFFLE_MOMENT, "kill %s1"));
            // Its successor rehearses.
            sites.awaitQuiet();
        });
    }

    void dark() throws Exception {
        inRounds("dark", PLAIN, () -> {
            for (int moment : MOMENTS) {
                strike("dark/at-" + moment, PLAIN, () -> () -> {
                    victim.at(moment, "cut %s").happen();
                    if (moment == MOMENTS.get(0)) {
                        bench.note("dark/silence-noticed", Results.SECONDS, victim.secondsUntilAllMissIt());
                    }
                });
            }
            strike("dark/at-last-vote", PLAIN, victim::darkAtLastVote);
            strike("dark/at-statement", PLAIN, () -> victim.darkAtStatement(1));
        });
    }

    void garbage() throws Exception {
        inRounds("garbage", PLAIN, () -> {
            for (int moment : MOMENTS) {
                strike("garbage/from-" + moment, PLAIN, () -> victim.garbageFrom(moment));
            }
            strike("garbage/last-task", PLAIN, () -> victim.garbageInRound(sites.lastRound()));
        });
    }

    void standbys() throws Exception {
        inRounds("standby", ONE_STRIPE, () -> {
            strike("standby/replicas-3", Faults::threeReplicas, () -> Mishap.NONE);
            strike("standby/replicas-3/dark", Faults::threeReplicas, victim::darkAtLastVote);
            strike("standby/replicas-3/garbage", Faults::threeReplicas, () -> victim.garbageInRound(sites.lastRound()));
            Duration deadline = Duration.ofMillis(
                    (long) (DEADLINE_RUNS * 1000 * victim.faultFree().seconds()));
            strike("standby/deadline", request -> ONE_STRIPE.apply(request).deadline(deadline), () -> Mishap.NONE);
            strike(
                    "standby/deadline/dark",
                    request -> ONE_STRIPE.apply(request).deadline(deadline),
                    victim::darkAtLastVote);
            strike("standby/never-ran/dark", ONE_STRIPE, () -> {
                sites.lab("kill c");
                sites.mend();
                sites.awaitQuiet();
                return victim.darkAtLastVote();
            });
        });
    }

    /** Only site d has dynamic allocation, and no executor when a run begins. The order of sites gives it its part. */
    static void allocation(Workbench bench) throws Exception {
        String dynamic = " --set d:engine.spark.spark.dynamicAllocation.";
        Faults faults = new Faults(
                bench, "--set timing.allowance=30s" + dynamic + "enabled=true" + dynamic + "executorIdleTimeout=5s");
        bench.warm(faults.sites);
        faults.victim = new Victim(faults.sites, "b", faults.sites.run(faults.night, ONE_STRIPE, Mishap.NONE));
        for (int run = 0; run < bench.setting().runs(); run++) {
            faults.runInOrder("kept/none", "a,b,c,d", () -> Mishap.NONE);
            faults.runInOrder("dynamic-active/none", "d,b,c,a", () -> Mishap.NONE);
            faults.runInOrder("kept/dark", "a,b,c,d", faults.victim::darkAtLastVote);
            faults.runInOrder("dynamic-standby/dark", "a,b,d,c", faults.victim::darkAtLastVote);
        }
        bench.discard(faults.sites);
    }

    private void runInOrder(String series, String order, Callable<Mishap> preparation) throws Exception {
        sites.awaitReleased("d");
        strike(
                "allocation/" + series,
                request -> ONE_STRIPE.apply(request).prefer(List.of(order.split(",", -1))),
                preparation);
    }

    private static JobRequest threeReplicas(JobRequest request) {
        return ONE_STRIPE.apply(request).replicas(3);
    }

    private void inRounds(String scenario, UnaryOperator<JobRequest> options, Round round) throws Exception {
        bench.warmAllSites();
        for (int run = 0; run < bench.setting().runs(); run++) {
            victim = new Victim(sites, run % 2 == 0 ? "a" : "b", sites.run(night, options, Mishap.NONE));
            bench.noteInFull(scenario + "/none", victim.faultFree());
            round.run();
        }
    }

    private void strike(String series, UnaryOperator<JobRequest> options, Callable<Mishap> preparation)
            throws Exception {
        new Strikes(bench, night).strike(series, victim, options, preparation);
    }
}
