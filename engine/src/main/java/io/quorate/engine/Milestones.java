package io.quorate.engine;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Orders;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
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

    private record Totals(long tasks, long bundles, long coreMillis) {
        Totals plus(Totals other) {
            return new Totals(tasks + other.tasks, bundles + other.bundles, coreMillis + other.coreMillis);
        }
    }

    private final Map<Round, Totals> rounds = new HashMap<>();

    void ended(Assignment assignment, Report report) {
        if (!(assignment.work() instanceof Bundle bundle)
                || !(report instanceof Report.Ran ran)
                || bundle.job().specification().getMaps() < LEAST_MAPS) {
            return;
        }
        long computed = ran.outcomes().stream()
                .filter(Outcome.Computed.class::isInstance)
                .count();
        Totals totals = rounds.merge(
                new Round(bundle.job().serial(), bundle.round()),
                new Totals(computed, 1, ran.elapsedMillis()),
                Totals::plus);
        int size = bundle.job().layout().size(bundle.round());
        if (totals.tasks() * QUARTERS / size > (totals.tasks() - computed) * QUARTERS / size) {
            LOG.info(
                    "Job {}, round {}: {}% done; {} attempts in {} bundles took {} core-seconds",
                    bundle.job().id(),
                    bundle.round(),
                    totals.tasks() * QUARTERS / size * 100 / QUARTERS,
                    totals.tasks(),
                    totals.bundles(),
                    totals.coreMillis() / 1000);
        }
    }

    void forgetClosedJobs(Orders orders) {
        rounds.keySet().removeIf(round -> orders.isClosed(round.job()));
    }
}
