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

    /**
     * Follows the last line of each split that has any. In a job of several stripes, emit the tally to the last stripe:
     * see {@link Round#judgingFiles}.
     *
     * @param path the file's {@link Context#inputName}
     * @param offsetBytes where the split starts. A compressed file is one split
     * @param lines all of the split's, with those that were given to {@link Context#rejectLine}
     */
    default void finishSplit(String path, long offsetBytes, LineTally lines, Context context) throws Exception {}
}
