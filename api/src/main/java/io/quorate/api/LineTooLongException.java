package io.quorate.api;

/** The input has a line that is longer than the job allows, and the job does not skip such lines. */
public final class LineTooLongException extends Exception {
    private static final long serialVersionUID = 1;

    public LineTooLongException() {
        super("a line is longer than the job allows: raise Plan.longestLine, or override Mapper.skipLongLine");
    }
}
