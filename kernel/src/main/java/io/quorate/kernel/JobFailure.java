package io.quorate.kernel;

import java.io.PrintWriter;
import java.io.StringWriter;

/**
 * The job's own code threw. This is the only exception from the kernel that may be voted on. It holds the
 * original as text only, so it can be serialised to a process without the job's classes.
 */
public final class JobFailure extends Exception {
    private static final long serialVersionUID = 1;

    private final Digest digest;
    private final String detail;

    JobFailure(Throwable thrown, String place) {
        super(thrown + place);
        StringWriter trace = new StringWriter();
        thrown.printStackTrace(new PrintWriter(trace));
        this.digest = CanonicalDigests.ofFailure(thrown);
        this.detail = place.isEmpty() ? trace.toString() : "Failed" + place + ":\n" + trace;
    }

    /** Equal wherever the same code fails alike, if the JVM runs with {@code -XX:-OmitStackTraceInFastThrow}. */
    public Digest digest() {
        return digest;
    }

    /** For people: where in the input, if that is known, and the stack trace. */
    public String detail() {
        return detail;
    }
}
