package io.quorate.lab;

import com.google.errorprone.annotations.FormatMethod;

/** Ends a command with one sentence for the user, and an exit code. */
public final class LabException extends RuntimeException {
    public static final int FAILED = 1;
    public static final int USAGE = 2;
    public static final int TIMED_OUT = 4;
    public static final int NOT_VERIFIED = 5;

    private final int exitCode;

    public LabException(int exitCode, String message) {
        super(message);
        this.exitCode = exitCode;
    }

    @FormatMethod
    public static LabException usage(String format, Object... arguments) {
        return new LabException(USAGE, String.format(format, arguments));
    }

    @FormatMethod
    public static LabException failed(String format, Object... arguments) {
        return new LabException(FAILED, String.format(format, arguments));
    }

    public int exitCode() {
        return exitCode;
    }
}
