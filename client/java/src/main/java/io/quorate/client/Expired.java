package io.quorate.client;

import io.quorate.protocol.model.JobInputs;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * What a retention period lets go.
 *
 * @param outputs the IDs of jobs that committed before it, and whose output is still kept
 * @param datasets those that were bound before it, and that only jobs have read which ended before it
 */
public record Expired(List<String> outputs, List<String> datasets) {
    /** Its output describes a table's columns. The repeat of a query is planned from that, also once the table is gone. */
    private static final String SCHEMA_JOB = "io.quorate.sql.job.SchemaJob";

    static Expired before(
            Instant cutoff, List<JobSummary> jobs, Predicate<String> isOutputRemoved, Map<String, Instant> datasets) {
        Predicate<JobSummary> isOld =
                job -> job.endedAt().filter(cutoff::isAfter).isPresent();
        Set<String> inUse = jobs.stream()
                .filter(isOld.negate())
                .flatMap(job -> JobInputs.names(job.job().getSpecification()).stream())
                .collect(Collectors.toSet());
        return new Expired(
                jobs.stream()
                        .filter(isOld.and(job -> job.state() == JobState.COMMITTED))
                        .filter(job ->
                                !job.job().getSpecification().getClassName().equals(SCHEMA_JOB))
                        .map(job -> job.job().getId())
                        .filter(isOutputRemoved.negate())
                        .toList(),
                datasets.keySet().stream()
                        .filter(name -> datasets.get(name).isBefore(cutoff) && !inUse.contains(name))
                        .sorted()
                        .toList());
    }
}
