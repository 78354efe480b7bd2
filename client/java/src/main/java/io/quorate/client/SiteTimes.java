package io.quorate.client;

import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.JobTimes;
import io.quorate.protocol.wire.RoundTimes;
import io.quorate.protocol.wire.StripeTimes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;

/**
 * Where a job's time went at one site, in that site's own word. Moments count from when the site learned of the binding.
 * One is empty if it has not come, or if the site has forgotten it in a restart.
 *
 * @param binding how long the register took to bind the job, before all the moments
 * @param decided when the register bound the outcome
 * @param saved when that decision was in the site's store
 */
public record SiteTimes(
        Optional<Duration> binding, List<OfStripe> stripes, Optional<Duration> decided, Optional<Duration> saved) {
    /**
     * The steps of one stripe.
     *
     * @param rounds the maps come first
     * @param takeoverReason absence, dispute, lag or deadline
     */
    public record OfStripe(
            List<OfRound> rounds,
            Optional<Duration> takeover,
            Optional<String> takeoverReason,
            Optional<Duration> signed,
            Optional<Duration> certified) {}

    /** When the site's own first and last attempts ended, and when it saw every task agreed. */
    public record OfRound(Optional<Duration> firstTask, Optional<Duration> lastTask, Optional<Duration> agreed) {}

    static SiteTimes of(JobTimes job) {
        return new SiteTimes(
                time(job.hasBindingMillis(), job.getBindingMillis()),
                job.getStripesList().stream()
                        .limit(Limits.MAX_STRIPES)
                        .map(SiteTimes::ofStripe)
                        .toList(),
                time(job.hasDecidedMillis(), job.getDecidedMillis()),
                time(job.hasSavedMillis(), job.getSavedMillis()));
    }

    private static OfStripe ofStripe(StripeTimes stripe) {
        return new OfStripe(
                stripe.getRoundsList().stream()
                        .limit(Limits.MAX_ROUNDS + 1)
                        .map(SiteTimes::ofRound)
                        .toList(),
                time(stripe.hasTakeoverMillis(), stripe.getTakeoverMillis()),
                Optional.of(Untrusted.line(stripe.getTakeoverReason())).filter(any -> stripe.hasTakeoverMillis()),
                time(stripe.hasSignedMillis(), stripe.getSignedMillis()),
                time(stripe.hasCertifiedMillis(), stripe.getCertifiedMillis()));
    }

    private static OfRound ofRound(RoundTimes round) {
        return new OfRound(
                time(round.hasFirstTaskMillis(), round.getFirstTaskMillis()),
                time(round.hasLastTaskMillis(), round.getLastTaskMillis()),
                time(round.hasAgreedMillis(), round.getAgreedMillis()));
    }

    private static Optional<Duration> time(boolean isKnown, long millis) {
        return isKnown ? Optional.of(Duration.ofMillis(Math.max(0, millis))) : Optional.empty();
    }
}
