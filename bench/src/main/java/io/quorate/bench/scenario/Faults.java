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
import java.util.function.UnaryOperator;

/**
 * An ordinary night with one fault. Sites a and b are active, and each run strikes the other one than the last did.
 * Moments are percentages of the fault-free time, which is measured between the faulty runs.
 */
final class Faults {
    /** Later ones are marked by what the victim does, since runs differ by more than the time that is left. */
    private static final List<Integer> DARK_MOMENTS = List.of(10, 50, 80);

    private static final long POLL_MILLIS = 10;

    private static final int LATE_MOMENT = 80;
    /** The maps take a little over half of the time. */
    private static final int MID_SHUFFLE_MOMENT = 70;

    private static final UnaryOperator<JobRequest> PLAIN = UnaryOperator.identity();
    private static final UnaryOperator<JobRequest> THREE_REPLICAS = request -> request.replicas(3);

    private final Workbench bench;
    private final Workload night;
    private final Sites sites;
    private double faultFreeSeconds;
    private String victim = "b";

    private interface Round {
        void run() throws Exception;
    }

    Faults(Workbench bench) throws Exception {
        this.bench = bench;
        this.night = bench.ordinaryNight();
        this.sites = bench.sites();
    }

    void small() throws Exception {
        inRounds("faults", () -> {
            timed("faults/corrupt-last-map", PLAIN, corruptMapVotedLast());
            ordered("faults/damaged-input", PLAIN, "damage " + victim + " --input " + Sites.datasetOf(night));
            sites.deliver(night);
            ordered("faults/slower-site", PLAIN, "slow " + victim + " --speed 0.8");
            ordered("faults/trickling-site", PLAIN, "lie " + victim + " --how trickle");
            timed("faults/machine-paused", PLAIN, at(MID_SHUFFLE_MOMENT, "pause " + victim + "1"));
            timed("faults/machine-killed", PLAIN, at(MID_SHUFFLE_MOMENT, "kill " + victim + "1"));
            // Its successor is cold.
            sites.awaitQuiet();
            sites.run(night);
        });
    }

    void dark() throws Exception {
        inRounds("dark", () -> {
            for (int moment : DARK_MOMENTS) {
                Mishap cut = at(moment, "cut " + victim);
                timed("dark/at-" + moment, PLAIN, () -> {
                    cut.happen();
                    if (moment == DARK_MOMENTS.get(0)) {
                        bench.note("dark/silence-noticed", Results.SECONDS, secondsUntilAllMissTheVictim());
                    }
                });
            }
            timed("dark/at-last-vote", PLAIN, darkAtLastVote());
            timed("dark/at-statement", PLAIN, onLie("withhold", "--what statements", 1, "cut " + victim));
        });
    }

    void garbage() throws Exception {
        inRounds("garbage", () -> {
            timed("garbage/from-10", PLAIN, garbageFrom(10));
            timed("garbage/from-50", PLAIN, garbageFrom(50));
            timed("garbage/from-80", PLAIN, garbageFrom(LATE_MOMENT));
            ordered("garbage/last-task", PLAIN, garbageInLastTask());
        });
    }

    void standbys() throws Exception {
        inRounds("standby", () -> {
            timed("standby/replicas-3", THREE_REPLICAS, Mishap.NONE);
            timed("standby/replicas-3/dark", THREE_REPLICAS, at(LATE_MOMENT, "cut " + victim));
            ordered("standby/replicas-3/garbage", THREE_REPLICAS, garbageInLastTask());
            Duration deadline = Duration.ofMillis((long) (2000 * faultFreeSeconds));
            timed("standby/deadline", request -> request.deadline(deadline), Mishap.NONE);
            timed("standby/deadline/dark", request -> request.deadline(deadline), at(LATE_MOMENT, "cut " + victim));
            sites.lab("kill c");
            sites.mend();
            sites.awaitQuiet();
            timed("standby/never-ran/dark", PLAIN, darkAtLastVote());
        });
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

    /** The fault is in force before the job is submitted. */
    private void ordered(String series, UnaryOperator<JobRequest> options, String command) throws Exception {
        sites.lab(command);
        timed(series, options, Mishap.NONE);
    }

    private void timed(String series, UnaryOperator<JobRequest> options, Mishap mishap) throws Exception {
        bench.noteInFull(series, sites.run(night, options, mishap));
        sites.mend();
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
        long before = sites.countLies(victim, how);
        sites.lab("lie " + victim + " --how " + how + " " + options);
        return () -> {
            while (sites.countLies(victim, how) < before + lies) {
                Thread.sleep(POLL_MILLIS);
            }
            sites.lab(command);
        };
    }

    private Mishap garbageFrom(int moment) {
        return at(moment, "corrupt " + victim + " --at map --rate 1", "corrupt " + victim + " --at reduce --rate 1");
    }

    private String garbageInLastTask() {
        return "corrupt " + victim + " --at reduce --rate 1 --round " + sites.lastRound();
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
