package io.quorate.api;

/** A class cannot be run as a job. The message is one line, written for the submitter. */
public final class InvalidJobException extends Exception {
    private static final long serialVersionUID = 1;

    InvalidJobException(String message, Throwable cause) {
        super(message, cause);
    }

    InvalidJobException(String message) {
        super(message);
    }
}
