package io.quorate.engine.plan;

import io.quorate.engine.model.Assignment;
import io.quorate.exchange.OutputId;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells machines which of their outputs to delete. An output is <em>live</em> while it is wanted or kept, a run reads it, or its own run could
 * still report it. No other can become live again, so one list serves all machines, however old it is.
 */
final class OutputSweeps {
    /** Five seconds. The list costs as much as there are outputs, so those that open jobs replace are collected for this long. */
    private static final int TICKS_PER_SWEEP = 10;

    private record Live(long lastRun, Set<Long> openRuns, Set<OutputId> outputs) {
        boolean lacks(OutputId output) {
            long run = Assignment.runOf(output);
            return run >= 0 && run <= lastRun && !openRuns.contains(run) && !outputs.contains(output);
        }
    }

    private Optional<Live> live = Optional.empty();
    private Optional<Set<OutputId>> prepared = Optional.empty();
    private int generation;
    private long ticks;

    /** Grows whenever the answers may have changed. */
    int generation() {
        return generation;
    }

    void outputsWereDropped() {
        generation++;
        prepared = Optional.empty();
        live = Optional.empty();
    }

    void tick(Collection<JobStages> jobs) {
        if (++ticks % TICKS_PER_SWEEP == 0) {
            live = Optional.empty();
            for (JobStages job : jobs) {
                generation += job.takeObsolescence() ? 1 : 0;
            }
        }
    }

    List<OutputId> obsoleteAmong(
            List<OutputId> held,
            Predicate<OutputId> isOwn,
            long lastRun,
            Collection<JobStages> jobs,
            MapOutputCache kept) {
        if (live.isEmpty()) {
            live = Optional.of(new Live(
                    lastRun,
                    jobs.stream()
                            .flatMap(job -> job.runs().stream())
                            .map(run -> run.id)
                            .collect(Collectors.toSet()),
                    Stream.concat(
                                    jobs.stream().flatMap(JobStages::liveOutputs),
                                    kept.places().map(RoundState.Place::id))
                            .collect(Collectors.toSet())));
        }
        Live now = live.orElseThrow();
        // An earlier engine's runs had numbers of their own, and are all over.
        return held.stream()
                .filter(output ->
                        isOwn.test(output) ? now.lacks(output) : !now.outputs().contains(output))
                .toList();
    }

    List<OutputId> preparedAmong(List<OutputId> held, MapOutputCache kept) {
        if (prepared.isEmpty()) {
            prepared = Optional.of(kept.preparedIds().collect(Collectors.toSet()));
        }
        return held.stream().filter(prepared.orElseThrow()::contains).toList();
    }
}
