package io.quorate.bench.scenario;

import io.quorate.bench.data.Workload;
import io.quorate.bench.rig.Sample;
import io.quorate.bench.rig.Sites.Mishap;
import io.quorate.bench.rig.Workbench;
import io.quorate.client.JobRequest;
import java.util.concurrent.Callable;
import java.util.function.UnaryOperator;

/** Runs jobs with a fault, and sees to it that the fault has struck. */
record Strikes(Workbench bench, Workload workload) {
    private static final int MOST_TRIES = 3;

    /**
     * A run whose fault came after its end, changed no byte or made no other site work would flatter its series. It is
     * noted apart, and made again.
     */
    void strike(String series, Victim victim, UnaryOperator<JobRequest> options, Callable<Mishap> preparation)
            throws Exception {
        if (bench.setting().skips(series)) {
            return;
        }
        boolean mustFlip = series.contains("garbage") || series.contains("corrupt");
        boolean mustTakeOver = series.contains("dark/");
        for (int tries = 0; tries < MOST_TRIES; tries++) {
            long flipsBefore = victim.flips();
            Sample sample = victim.sites().run(workload, options, preparation.call());
            boolean struck = sample.mishapCameInTime()
                    && (!mustFlip || victim.flips() > flipsBefore)
                    && (!mustTakeOver || victim.wasReplacedIn(sample));
            bench.noteInFull(struck ? series : "too-late/" + series, sample);
            victim.sites().mend();
            if (struck) {
                return;
            }
        }
    }
}
