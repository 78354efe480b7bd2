package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.report.Results;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.bench.rig.Workbench;
import io.quorate.client.JobRequest;
import io.quorate.client.SitesReport;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;

/**
 * An ordinary night with one fault. Sites a and b are active, and each run strikes the other one than the last did.
 * Moments are percentages of the fault-free time, which is measured between the faulty runs.
 */
final class Faults {
    /** Later ones are marked by what the victim does, since runs differ by more than the time that is left. */
    private static final List<Integer> MOMENTS = List.of(10, 50, 80);

    private static final int MOST_TRIES = 3;
    private static final long POLL_MILLIS = 10;

    private static final String CORRUPTION = "corrupt";

    /** Between the time of a run and that of a takeover at its end, with slack for the round trips. */
    private static final double DEADLINE_RUNS = 1.6;
    /** The maps take a little over half of the time. */
    private static final int MID_SHUFFLE_MOMENT = 70;

    private static final UnaryOperator<JobRequest> PLAIN = UnaryOperator.identity();

    private final Workbench bench;
    private final Workload night;
    private final Sites sites;
    private double faultFreeSeconds;
    private String victim = "b";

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
        inRounds("faults", () -> {
            strike("faults/corrupt-last-map", PLAIN, this::corruptMapVotedLast);
            strike(
                    "faults/damaged-input",
                    PLAIN,
                    () -> before("damage " + victim + " --input " + Sites.datasetOf(night)));
            sites.deliver(night);
            strike("faults/slower-site", PLAIN, () -> before("slow " + victim + " --speed 0.8"));
            strike("faults/trickling-site", PLAIN, () -> before("lie " + victim + " --how trickle"));
            strike("faults/machine-paused", PLAIN, () -> at(MID_SHUFFLE_MOMENT, "pause " + victim + "1"));
            strike("faults/machine-killed", PLAIN, () -> at(MID_SHUFFLE_MOMENT, "kill " + victim + "1"));
            // Its successor rehearses.
            sites.awaitQuiet();
        });
    }

    void dark() throws Exception {
        inRounds("dark", () -> {
            for (int moment : MOMENTS) {
                strike("dark/at-" + moment, PLAIN, () -> () -> {
                    at(moment, "cut " + victim).happen();
                    if (moment == MOMENTS.get(0)) {
                        bench.note("dark/silence-noticed", Results.SECONDS, secondsUntilAllMissTheVictim());
                    }
                });
            }
            strike("dark/at-last-vote", PLAIN, this::darkAtLastVote);
            strike("dark/at-statement", PLAIN, () -> onLie("withhold", "--what statements", 1, "cut " + victim));
        });
    }

    void garbage() throws Exception {
        inRounds("garbage", () -> {
            for (int moment : MOMENTS) {
                strike("garbage/from-" + moment, PLAIN, () -> garbageFrom(moment));
            }
            strike("garbage/last-task", PLAIN, this::garbageInLastTask);
        });
    }

    void standbys() throws Exception {
        inRounds("standby", () -> {
            strike("standby/replicas-3", Faults::threeReplicas, () -> Mishap.NONE);
            strike("standby/replicas-3/dark", Faults::threeReplicas, this::darkAtLastVote);
            strike("standby/replicas-3/garbage", Faults::threeReplicas, this::garbageInLastTask);
            Duration deadline = Duration.ofMillis((long) (DEADLINE_RUNS * 1000 * faultFreeSeconds));
            strike("standby/deadline", request -> request.deadline(deadline), () -> Mishap.NONE);
            strike("standby/deadline/dark", request -> request.deadline(deadline), this::darkAtLastVote);
            strike("standby/never-ran/dark", PLAIN, () -> {
                sites.lab("kill c");
                sites.mend();
                sites.awaitQuiet();
                return darkAtLastVote();
            });
        });
    }

    /** Only site d has dynamic allocation, and no executor when a run begins. The order of sites gives it its part. */
    static void allocation(Workbench bench) throws Exception {
        String dynamic = " --set d:engine.spark.spark.dynamicAllocation.";
        Faults faults = new Faults(
                bench, "--set timing.allowance=30s" + dynamic + "enabled=true" + dynamic + "executorIdleTimeout=5s");
        bench.warm(faults.sites);
        for (int run = 0; run < bench.setting().runs(); run++) {
            faults.runInOrder("kept/none", "a,b,c,d", () -> Mishap.NONE);
            faults.runInOrder("dynamic-active/none", "d,b,c,a", () -> Mishap.NONE);
            faults.runInOrder("kept/dark", "a,b,c,d", faults::darkAtLastVote);
            faults.runInOrder("dynamic-standby/dark", "a,b,d,c", faults::darkAtLastVote);
        }
        bench.discard(faults.sites);
    }

    private void runInOrder(String series, String order, Callable<Mishap> preparation) throws Exception {
        sites.awaitReleased("d");
        strike("allocation/" + series, request -> request.prefer(List.of(order.split(",", -1))), preparation);
    }

    private static JobRequest threeReplicas(JobRequest request) {
        return request.replicas(3);
    }

    private void inRounds(String scenario, Round round) throws Exception {
        bench.warmAllSites();
        for (int run = 0; run < bench.setting().runs(); run++) {
            victim = victim.equals("a") ? "b" : "a";
            Sample faultFree = sites.run(night);
            faultFreeSeconds = faultFree.seconds();
            bench.noteInFull(scenario + "/none", faultFree);
            round.run();
        }
    }

    /** A run whose fault came after its end, or changed no byte, would flatter its series. It is noted apart, and made again. */
    private void strike(String series, UnaryOperator<JobRequest> options, Callable<Mishap> preparation)
            throws Exception {
        if (bench.setting().skips(series)) {
            return;
        }
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            long flipsBefore = sites.countInjections(victim, CORRUPTION);
            Sample sample = sites.run(night, options, preparation.call());
            boolean mustFlip = series.contains("garbage") || series.contains("corrupt");
            // A victim that proposes the outcome just before it is cut off has delivered its statement after all.
            boolean mustTakeOver = series.startsWith("dark/");
            boolean struck = sample.mishapCameInTime()
                    && (!mustFlip || sites.countInjections(victim, CORRUPTION) > flipsBefore)
                    && (!mustTakeOver || standbyRan(sample));
            bench.noteInFull(struck ? series : "too-late/" + series, sample);
            sites.mend();
            if (struck) {
                return;
            }
        }
    }

    private static boolean standbyRan(Sample sample) {
        return Stream.of("c", "d").anyMatch(site -> sample.status().attempts().getOrDefault(site, 0L) > 0);
    }

    /** The fault is in force before the job is submitted. */
    private Mishap before(String command) {
        sites.lab(command);
        return Mishap.NONE;
    }

    private Mishap at(int moment, String... commands) {
        return () -> {
            Thread.sleep((long) (faultFreeSeconds * 10 * moment));
            List.of(commands).forEach(sites::lab);
        };
    }

    /** The victim computes its last task, and goes dark in place of voting on it. */
    private Mishap darkAtLastVote() throws IOException {
        return onLie("stall", "--round " + sites.lastRound(), 1, "cut " + victim);
    }

    /** The victim's vote on its corrupt last map is held back until all of its reduces have finished. */
    private Mishap corruptMapVotedLast() throws IOException {
        sites.lab("corrupt " + victim + " --at map --round 0 --task last");
        sites.lab("lie " + victim + " --how stall --round 0 --task last");
        return onLie("stall", "--round " + sites.lastRound(), 2, "heal");
    }

    /** Orders a lie now. The mishap gives the command once the victim has told so many of that kind. */
    private Mishap onLie(String how, String options, int lies, String command) throws IOException {
        long told = sites.countInjections(victim, "lie-" + how);
        sites.lab("lie " + victim + " --how " + how + " " + options);
        return () -> {
            while (sites.countInjections(victim, "lie-" + how) < told + lies) {
                Thread.sleep(POLL_MILLIS);
            }
            sites.lab(command);
        };
    }

    private Mishap garbageFrom(int moment) {
        return at(moment, "corrupt " + victim + " --at map --rate 1", "corrupt " + victim + " --at reduce --rate 1");
    }

    private Mishap garbageInLastTask() {
        return before("corrupt " + victim + " --at reduce --rate 1 --round " + sites.lastRound());
    }

    /** An upper bound, since each look itself waits a little for the dark site. */
    private double secondsUntilAllMissTheVictim() {
        long startNanos = System.nanoTime();
        SitesReport report;
        do {
            report = sites.client().sites();
        } while (!report.views().values().stream()
                .allMatch(view -> view.getPeersList().stream()
                        .anyMatch(peer -> peer.getName().equals(victim) && peer.getSilent())));
        return (System.nanoTime() - startNanos) / 1e9;
    }
}
