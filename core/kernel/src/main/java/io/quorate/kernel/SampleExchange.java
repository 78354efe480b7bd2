package io.quorate.kernel;

import java.io.IOException;
import java.util.Optional;

/**
 * Spares most of a site's processes a job's samples. Each sample reads from all over the dataset, so its cost would
 * otherwise grow with the square of the machines.
 */
public interface SampleExchange {
    /** Every process takes its own. */
    SampleExchange NONE = new SampleExchange() {
        @Override
        public Optional<byte[]> await(String sample) {
            return Optional.empty();
        }

        @Override
        public void offer(String sample, Optional<byte[]> bounds) {}
    };

    /** The bounds that others have found. If it is empty, this process must take the sample, and offer what it finds. */
    Optional<byte[]> await(String sample) throws IOException;

    /** The bounds are empty if the sample failed. */
    void offer(String sample, Optional<byte[]> bounds);
}
