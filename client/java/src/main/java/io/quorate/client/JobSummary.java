package io.quorate.client;

import io.quorate.protocol.wire.SubmitJob;
import java.util.Optional;

/** One line of the list of jobs. */
public record JobSummary(SubmitJob job, JobState state, Optional<String> resultDigest) {}
