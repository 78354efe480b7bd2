package io.quorate.hadoop.streaming;

/** What the status says with which a command or a stage has ended. */
final class ExitStatus {
    /** A shell reports the signal that ended a command as this plus the signal's number. */
    private static final int SIGNALS = 128;

    /** Linux has no more. A higher status, such as the 255 of Perl's {@code die}, is the program's own. */
    private static final int LAST_SIGNAL = 64;

    private ExitStatus() {}

    static boolean isSignal(int status) {
        return status > SIGNALS && signalOf(status) <= LAST_SIGNAL;
    }

    static int signalOf(int status) {
        return status - SIGNALS;
    }

    /** A signal comes first, since a stage that was killed may have made the others fail. */
    static int worse(int one, int other) {
        if (isSignal(one) != isSignal(other)) {
            return isSignal(one) ? one : other;
        }
        return Math.max(one, other);
    }
}
