package io.quorate.client;

import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.stream.Stream;

/**
 * A job as the sites see it. Only the outcome and the counters are proven. Progress and disputes take the word
 * of f+1 sites; attempts and traffic are each site's word on itself.
 *
 * @param reason why the job is stalled, failed or cancelled
 * @param stripes in order; a job has at least one. The other figures are of all stripes together
 * @param reusedMaps the maps that each site did not have to run, since it had kept their outputs; they are no attempts
 * @param counters the totals that the receipt covers; empty until the job is committed
 */
public record JobStatus(
        String id,
        JobState state,
        Optional<String> reason,
        Optional<Outcome> outcome,
        List<String> activeSites,
        Progress maps,
        Progress reduces,
        List<Stripe> stripes,
        SortedMap<String, Long> attempts,
        SortedMap<String, Long> reusedMaps,
        long disputes,
        long intermediateBytes,
        long crossSiteBytes,
        SortedMap<String, Long> counters,
        List<String> warnings) {

    public record Progress(int total, int agreed) {}

    /**
     * Who runs one stripe, and how far it is.
     *
     * @param owners the sites that run the stripe when nothing fails
     * @param state "running" or "certified", or "unfinished" if the job ended first
     */
    public record Stripe(
            List<String> order,
            List<String> owners,
            List<String> activeSites,
            String state,
            Progress maps,
            Progress reduces) {
        public boolean isCertified() {
            return state.equals("certified");
        }

        public List<String> takenOverBy() {
            return activeSites.stream().filter(site -> !owners.contains(site)).toList();
        }
    }

    public JobStatus withWarning(String warning) {
        return new JobStatus(
                id,
                state,
                reason,
                outcome,
                activeSites,
                maps,
                reduces,
                stripes,
                attempts,
                reusedMaps,
                disputes,
                intermediateBytes,
                crossSiteBytes,
                counters,
                Stream.concat(warnings.stream(), Stream.of(warning)).toList());
    }

    public Optional<String> resultDigest() {
        return outcome.flatMap(Outcome::resultDigest);
    }
}
