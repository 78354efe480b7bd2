package io.quorate.engine;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Orders;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Logs each quarter of a large round, so that the log shows where a job's time went. Not thread-safe. */
final class Milestones {
    private static final Logger LOG = LoggerFactory.getLogger(Milestones.class);

    // Small jobs come by the thousand, and would fill the log.
    private static final int LEAST_MAPS = 100;
    private static final int QUARTERS = 4;

    private record Round(int job, int round) {}

    private static final class Totals {
        /** A task that had a backup counts once, or a round would seem to end before its last task. */
        final BitSet done = new BitSet();

        long attempts;
        long bundles;
        long coreMillis;
    }

    private final Map<Round, Totals> rounds = new HashMap<>();

    void ended(Assignment assignment, Report report) {
        if (!(assignment.work() instanceof Bundle bundle)
                || !(report instanceof Report.Ran ran)
                || bundle.job().specification().getMaps() < LEAST_MAPS) {
            return;
        }
        Totals totals = rounds.computeIfAbsent(new Round(bundle.job().serial(), bundle.round()), round -> new Totals());
        int size = bundle.job().layout().size(bundle.round());
        int quartersBefore = totals.done.cardinality() * QUARTERS / size;
        for (Outcome outcome : ran.outcomes()) {
            if (outcome instanceof Outcome.Computed) {
                totals.done.set(outcome.task());
                totals.attempts++;
            }
        }
        totals.bundles++;
        totals.coreMillis += ran.elapsedMillis();
        int quarters = totals.done.cardinality() * QUARTERS / size;
        if (quarters > quartersBefore) {
            LOG.info(
                    "Job {}, round {}: {}% done; {} attempts in {} bundles took {} core-seconds",
                    bundle.job().id(),
                    bundle.round(),
                    quarters * 100 / QUARTERS,
                    totals.attempts,
                    totals.bundles,
                    totals.coreMillis / 1000);
        }
    }

    void forgetClosedJobs(Orders orders) {
        rounds.keySet().removeIf(round -> orders.isClosed(round.job()));
    }
}
