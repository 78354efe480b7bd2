package io.quorate.protocol.job;

import io.quorate.protocol.core.Context;

/** What all of a site's jobs share. */
public record VotingContext(
        Context context,
        FailureDetector detector,
        Trust trust,
        History history,
        FailureTexts failureTexts,
        JobHost host) {
    public VotingContext with(Context other) {
        return new VotingContext(other, detector, trust, history, failureTexts, host);
    }
}
