package io.quorate.api;

/** A process that a task started has failed. How it did decides how many sites must see it before the job fails. */
public final class ProcessFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** How the process ended. A weak machine may cause the last two, so they take 2f+1 sites instead of f+1. */
    public enum Kind {
        EXITED,
        HUNG,
        KILLED
    }

    private final Kind kind;

    /** The message is all that the submitter sees: a line that says what happened, then any details. */
    public ProcessFailure(Kind kind, String message) {
        super(message, null, false, false);
        this.kind = kind;
    }

    public Kind kind() {
        return kind;
    }

    @Override
    @SuppressWarnings("OverrideThrowableToString") // The name of this class means nothing to a script's author.
    public String toString() {
        return getMessage();
    }
}
