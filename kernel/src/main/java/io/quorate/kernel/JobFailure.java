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
        this(CanonicalDigests.ofFailure(thrown), trace(thrown), place);
    }

    private JobFailure(Digest digest, String trace, String place) {
        super(trace.lines().findFirst().orElse("") + place);
        this.digest = digest;
        this.detail = getMessage() + trace.substring(getMessage().length() - place.length());
    }

    private static String trace(Throwable thrown) {
        StringWriter trace = new StringWriter();
        try {
            thrown.printStackTrace(new PrintWriter(trace));
        } catch (RuntimeException e) {
            // An exception's message is the job's code too.
            trace.append(thrown.getClass().getName()).append(", which cannot be printed");
        }
        return trace.toString();
    }

    /** Equal wherever the same code fails alike, if the JVM runs with {@code -XX:-OmitStackTraceInFastThrow}. */
    public Digest digest() {
        return digest;
    }

    /** For people: the stack trace, whose first line also says where in the input, if that is known. */
    public String detail() {
        return detail;
    }
}
