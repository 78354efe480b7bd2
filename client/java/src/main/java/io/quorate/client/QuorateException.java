package io.quorate.client;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemLoopException;
import java.nio.file.NoSuchFileException;

/** A request did not succeed. The message says what happened and what to do. */
public final class QuorateException extends RuntimeException {
    private static final long serialVersionUID = 1;

    public enum Kind {
        /** The job failed or was cancelled, so it has no result. */
        NO_RESULT(1),
        /** Bad input, an unknown name, or no authority. Nothing was changed. */
        REFUSED(2),
        /** The name is bound to something else. */
        CONFLICT(3),
        /** Nothing could be proven in time. The request may still take effect, and is safe to repeat. */
        NO_ANSWER(4),
        /** Bytes or signatures are not what they must be. */
        UNVERIFIED(5);

        private final int exitCode;

        Kind(int exitCode) {
            this.exitCode = exitCode;
        }

        public int exitCode() {
            return exitCode;
        }
    }

    private final Kind kind;
    private final boolean meetsNewEpoch;

    public QuorateException(Kind kind, String message) {
        this(kind, message, false);
    }

    QuorateException(Kind kind, String message, boolean meetsNewEpoch) {
        super(message);
        this.kind = kind;
        this.meetsNewEpoch = meetsNewEpoch;
    }

    /** Whether the sites have changed at some time, and one says that it is still starting, as all are then. A repeat may soon succeed. */
    public boolean meetsNewEpoch() {
        return meetsNewEpoch;
    }

    public Kind kind() {
        return kind;
    }

    public static QuorateException refused(String message) {
        return new QuorateException(Kind.REFUSED, message);
    }

    public static QuorateException refused(String action, IOException cause) {
        QuorateException refusal = refused("cannot " + action + ": " + reasonOf(cause));
        refusal.initCause(cause);
        return refusal;
    }

    /** The messages of these exceptions are only a path. */
    private static String reasonOf(IOException cause) {
        if (cause instanceof NoSuchFileException) {
            return "there is no such file or folder";
        }
        if (cause instanceof AccessDeniedException) {
            return "permission is denied";
        }
        if (cause instanceof FileAlreadyExistsException) {
            return "the file " + cause.getMessage() + " is in the way";
        }
        if (cause instanceof FileSystemLoopException) {
            return "the link " + cause.getMessage() + " leads in a circle";
        }
        return cause.getMessage();
    }

    public static QuorateException noAnswer(String message) {
        return new QuorateException(Kind.NO_ANSWER, message);
    }

    static QuorateException sitesChanged() {
        return noAnswer("the federation's sites have changed, and this client has followed; repeat the call");
    }

    static QuorateException interrupted() {
        Thread.currentThread().interrupt();
        return noAnswer("interrupted while waiting for the sites");
    }
}
