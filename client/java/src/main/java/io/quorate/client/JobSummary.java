package io.quorate.client;

import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.SubmitJob;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** One line of the list of jobs. A time is that by which f+1 sites knew of the event, by their own clocks. */
public record JobSummary(
        SubmitJob job,
        JobState state,
        Optional<String> resultDigest,
        Optional<Instant> submittedAt,
        Optional<Instant> endedAt) {
    JobSummary(SubmitJob job, JobState state, Optional<String> resultDigest) {
        this(job, state, resultDigest, Optional.empty(), Optional.empty());
    }

    Stream<String> registerNames() {
        return Stream.of(Names.JOB + job.getId(), Names.OUTCOME + job.getId());
    }

    JobSummary dated(Map<String, Instant> byRegisterName) {
        return new JobSummary(
                job,
                state,
                resultDigest,
                Optional.ofNullable(byRegisterName.get(Names.JOB + job.getId())),
                Optional.ofNullable(byRegisterName.get(Names.OUTCOME + job.getId())));
    }
}
