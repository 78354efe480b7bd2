package io.quorate.kernel.input;

/**
 * A file holds exactly the bytes that the manifest names, but the job cannot read them. Every site finds the same, so
 * this is the job's failure. It has no stack trace, so that the failure's digest does not depend on a decoder's code.
 */
public final class UnreadableInputException extends RuntimeException {
    private static final long serialVersionUID = 1;

    UnreadableInputException(String path, String problem) {
        super("the input file " + path + " " + problem, null, false, false);
    }

    @Override
    @SuppressWarnings("OverrideThrowableToString") // The name of this class means nothing to the submitter.
    public String toString() {
        return getMessage();
    }
}
