package io.quorate.api;

import static java.util.Objects.requireNonNull;

/**
 * Fails a job because of its input. Sites vote on the message itself, so it must follow from the input alone, and the
 * submitter gets it as a fact, without a stack trace. The job's maps are kept for the next job on the same dataset.
 */
public final class InvalidInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** The first line says what is wrong and what to do. Of all lines together, 4,000 characters are shown. */
    public InvalidInputException(String message) {
        super(requireNonNull(message, "message"), null, false, false);
    }
}
