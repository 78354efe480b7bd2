package io.quorate.sandbox;

import io.quorate.sandbox.keeper.Encounter;
import io.quorate.sandbox.keeper.Encounter.Kind;
import java.io.IOException;
import java.util.Optional;

/** What an {@link Encounter} means for its task. */
final class Refusals {
    private Refusals() {}

    /**
     * Why the task fails, if it does.
     *
     * @throws IOException if a new sandbox would serve the task, so that its outcome only does not count
     */
    static Optional<String> of(Encounter encounter) throws IOException {
        Kind kind = encounter.kind();
        String what = encounter.what();
        if (kind == Kind.SOCKET && !SiteSockets.isHarmless(what)) {
            return Optional.of(
                    RefusedConnections.REASON + (what.isEmpty() ? "" : " It called the socket " + what + "."));
        }
        String cutOff = ", which its sandbox cuts off. Ship what it needs with the job.";
        String useACopy = " Work on a copy in $TMPDIR.";
        String deed = switch (kind) {
            case CHANGED, SOCKET ->
                throw new IOException(
                        "the site changed " + what + " while the task used it, and its sandbox could not show that");
            case INTERRUPTED ->
                throw new IOException("a signal that the task ignores may have cut one of its calls short");
            case FOREIGN -> "ran a 32-bit program, whose calls its sandbox cannot follow. Ship a 64-bit one.";
            case UNSEEN ->
                "called " + what + " in a way that its sandbox cannot follow. It may not trace, mount, watch the site's"
                        + " files, forbid reading its memory, read signals that it has not blocked, or use a path of over 4,096 bytes.";
            case TOO_MANY ->
                "used more of the site's files than its sandbox can follow, which is about " + what
                        + ". Ship what it needs with the job, and keep its own files in $TMPDIR.";
            case WRITE -> "wrote to " + what + ", which the site's user may and its sandbox cannot." + useACopy;
            case SEARCH ->
                "searched the machine's " + what + ", as ps, pgrep and ss do. It cannot see a service of the site's."
                        + " Let it know its own by their numbers.";
            case PROCESS ->
                "asked for process " + what + ", which is not its own. It cannot see a service of the site's.";
            case PIPE -> "opened " + what + ", a named pipe of the site's" + cutOff;
            case IPC -> "called " + what + " for shared memory, a semaphore or a queue of the site's" + cutOff;
            case MOVE ->
                "tried to rename, link, make or remove " + what + ", which the site's user may and its sandbox cannot."
                        + useACopy;
            case LINKED ->
                "changed " + what + ", which has other hard links. Its sandbox shows the old file there." + useACopy;
            case HADOOP ->
                "tried to run " + what + ", but tasks have no Hadoop file system. Ship what it needs with the job.";
            case PORT, SPENT -> "";
        };
        return deed.isEmpty()
                ? Optional.empty()
                : Optional.of("The task " + deed + " What it has computed does not count.");
    }
}
