package io.quorate.client;

/** The cause of a refusal if a job's {@code plan} has ended the JVM that it ran in. */
public final class PlanExitedException extends Exception {
    private static final long serialVersionUID = 1;

    PlanExitedException(Throwable cause) {
        super(cause);
    }
}
