package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.JobInput;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.SubmitJob;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ExpiredTest {
    private static final Instant OLD = Instant.ofEpochMilli(100);
    private static final Instant CUTOFF = Instant.ofEpochMilli(200);
    private static final Instant NEW = Instant.ofEpochMilli(300);

    @Test
    void aLiarCannotAgeAName() {
        assertThat(DecisionDates.witnessed(LongStream.of(1, 300, 301), 1)).contains(NEW);
        assertThat(DecisionDates.witnessed(LongStream.of(1, 0, 300), 1)).contains(NEW);
        assertThat(DecisionDates.witnessed(LongStream.of(1, 0, 0), 1)).isEmpty();
    }

    @Test
    void whatARecentOrOpenJobReadsIsKept() {
        List<JobSummary> jobs = List.of(
                job("old", JobState.COMMITTED, OLD, "done"),
                job("gone", JobState.COMMITTED, OLD, "done"),
                job("failed", JobState.FAILED, OLD, "done"),
                job("recent", JobState.COMMITTED, NEW, "rates"),
                job("open", JobState.STALLED, null, "accounts"));
        Map<String, Instant> datasets = Map.of("done", OLD, "unused", OLD, "rates", OLD, "accounts", OLD, "fresh", NEW);

        assertThat(Expired.before(CUTOFF, jobs, "gone"::equals, datasets))
                .isEqualTo(new Expired(List.of("old"), List.of("done", "unused")));
    }

    @Test
    void theColumnsOfATableOutlastItsRowsSoThatAQueryCanBeRepeated() {
        SubmitJob.Builder schema = job("columns", JobState.COMMITTED, OLD, "rates").job().toBuilder();
        schema.getSpecificationBuilder().setClassName("io.quorate.sql.job.SchemaJob");
        JobSummary found = new JobSummary(
                schema.build(), JobState.COMMITTED, Optional.empty(), Optional.of(OLD), Optional.of(OLD));

        assertThat(Expired.before(CUTOFF, List.of(found), id -> false, Map.of("night", OLD)))
                .isEqualTo(new Expired(List.of(), List.of("night")));
    }

    private static JobSummary job(String id, JobState state, Instant endedAt, String secondInput) {
        Specification.Builder specification = Specification.newBuilder()
                .setDataset("night")
                .addMoreInputs(JobInput.newBuilder().setDataset(secondInput));
        return new JobSummary(
                SubmitJob.newBuilder().setId(id).setSpecification(specification).build(),
                state,
                Optional.empty(),
                Optional.of(OLD),
                Optional.ofNullable(endedAt));
    }
}
