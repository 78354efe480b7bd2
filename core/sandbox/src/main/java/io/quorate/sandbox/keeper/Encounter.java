package io.quorate.sandbox.keeper;

/**
 * A task has met something in which its sandbox differs from the machine, and which its {@link Keeper} could not make up for.
 *
 * @param what a path, unless the kind says otherwise
 */
public record Encounter(Kind kind, String what) {
    /** In the order in which they are judged. */
    public enum Kind {
        /** The site has changed it, and the sandbox cannot follow. */
        CHANGED,
        /** A signal may have cut a call short only because the task is traced. */
        INTERRUPTED,
        /** A call of a 32-bit program. */
        FOREIGN,
        /** The name of a call that the keeper cannot follow. */
        UNSEEN,
        /** How many names of the site's files it may use. */
        TOO_MANY,
        /** Without a path if it is an abstract one. */
        SOCKET,
        /** The user may write it, and the sandbox has refused that. */
        WRITE,
        /** What was listed. */
        SEARCH,
        /** A number. */
        PROCESS,
        PIPE,
        /** The name of a call. */
        IPC,
        MOVE,
        /** A file with several hard links that the task has changed. */
        LINKED,
        /** The path by which it has called Hadoop's program, or has searched for that in vain. */
        HADOOP,
        /** The number of one that it has called. That is no fault by itself. */
        PORT,
        /** No further task should run in this sandbox. */
        SPENT
    }
}
