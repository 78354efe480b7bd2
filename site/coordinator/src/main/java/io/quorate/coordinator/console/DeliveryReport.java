package io.quorate.coordinator.console;

import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * What has become of the deliveries under one root, in this site's store.
 *
 * @param due empty if nobody has said what to expect
 * @param dataset the newest that was adopted from the root, or derived from such a one
 * @param result the newest committed job that settles that dataset
 * @param problem why nothing can be said of the deliveries. There are then none
 */
record DeliveryReport(
        String root,
        Instant lookedAt,
        Optional<Instant> due,
        Optional<String> dataset,
        Optional<String> result,
        Optional<String> problem,
        List<Delivery> deliveries) {
    /** The most pressing first. */
    enum State {
        /** A file came or changed after the root was adopted, and the newest correction lacks it. So does its result. */
        AFTER_CLOSE,
        /** A file would stop the job. */
        REFUSED,
        /** A file is in no dataset that this site knows, but it lacks the manifest of the adopted one. */
        UNKNOWN,
        LATE,
        AWAITED,
        IN
    }

    /**
     * @param expected a glob, or empty for the files that match none. In a sealed night, a bank's code
     * @param state that of its most pressing file
     * @param examples some of its files that have that state, unless it is in
     * @param lacking by site, some of a bank's sealed files that the site does not have
     */
    record Delivery(
            String expected,
            State state,
            int files,
            long bytes,
            List<String> examples,
            Map<String, List<String>> lacking) {
        Delivery(String expected, State state, int files, long bytes, List<String> examples) {
            this(expected, state, files, bytes, examples, Map.of());
        }
    }
}
