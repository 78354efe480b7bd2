package io.quorate.kernel;

import io.quorate.api.InvalidInputException;
import io.quorate.api.ProcessFailure;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Optional;

/**
 * The job's own code threw. This is the only exception from the kernel that may be voted on. It holds the
 * original as text only, so it can be serialised to a process without the job's classes.
 */
public final class JobFailure extends Exception {
    private static final long serialVersionUID = 1;

    private final Digest digest;
    private final String detail;

    /** Null unless a process that the job started has failed. */
    private final ProcessFailure.Kind ofProcess;

    private final boolean blamesInput;
    private final boolean needsNewerJava;

    JobFailure(Throwable thrown, String place) {
        this(
                CanonicalDigests.ofFailure(thrown),
                trace(thrown),
                thrown instanceof InvalidInputException ? "" : place,
                thrown instanceof ProcessFailure failure ? failure.kind() : null,
                thrown instanceof InvalidInputException,
                Blame.findCause(thrown, UnsupportedClassVersionError.class).isPresent());
    }

    private JobFailure(
            Digest digest,
            String trace,
            String place,
            ProcessFailure.Kind ofProcess,
            boolean blamesInput,
            boolean needsNewerJava) {
        super(trace.lines().findFirst().orElse("") + place);
        this.digest = digest;
        this.ofProcess = ofProcess;
        this.blamesInput = blamesInput;
        this.needsNewerJava = needsNewerJava;
        this.detail = getMessage() + trace.substring(getMessage().length() - place.length());
    }

    private static String trace(Throwable thrown) {
        if (thrown instanceof InvalidInputException) {
            return thrown.getMessage();
        }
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

    public Optional<ProcessFailure.Kind> ofProcess() {
        return Optional.ofNullable(ofProcess);
    }

    /** Whether the job threw an {@link InvalidInputException}. The detail is then its message, and nothing else. */
    public boolean blamesInput() {
        return blamesInput;
    }

    /** Whether this JVM is too old for one of the job's classes. Another may not be, so such a failure must not be voted on. */
    public boolean needsNewerJava() {
        return needsNewerJava;
    }

    /** For people: the stack trace, whose first line also says where in the input, if that is known. */
    public String detail() {
        return detail;
    }
}
