package io.quorate.api;

/** Turns the lines of one split into pairs. The order in which it emits them changes nothing. */
@FunctionalInterface
public interface Mapper extends Lifecycle {
    /** The line comes without its LF or CRLF, and is valid only during the call. See also {@link Plan#byteLines}. */
    void map(Bytes line, Context context) throws Exception;

    /**
     * Called in place of {@link #map} for a line longer than {@link Plan#longestLineBytes}, which is
     * never held in memory. Fails the job unless overridden.
     */
    default void skipLongLine(Context context) throws Exception {
        throw new LineTooLongException();
    }
}
