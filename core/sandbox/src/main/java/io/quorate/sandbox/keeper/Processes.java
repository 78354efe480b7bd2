package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.Errno.EROFS;
import static io.quorate.sandbox.linux.FileView.MACHINE;

import io.quorate.sandbox.keeper.Encounter.Kind;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Tells a task's own processes from the site's, which it cannot see. */
record Processes(
        OwnNumbers numbers, boolean isProcReadOnly, Views views, Tracees tracees, Inside inside, Encounters met) {
    private static final Pattern FOLDER = Pattern.compile("/proc/(\\d{1,9})");
    private static final Pattern TABLE = Pattern.compile("/proc/(locks|sysvipc/.*|(.*/)?net/(tcp|udp|unix)6?)");
    private static final Pattern THREADS_NAME =
            Pattern.compile("/proc/(self|thread-self|\\d{1,9})(?:/task/(\\d{1,9}))?/comm");
    private static final Pattern SESSION = Pattern.compile("(?s).*\\) \\S+ \\d+ \\d+ (\\d+)");

    /** The task's processes have {@link OwnNumbers}, until it has used those up. A negative number names a group. */
    void seek(int signedNumber) {
        long number = Math.abs((long) signedNumber);
        String folder = "/proc/" + number;
        if (number <= 1 || views.task().exists(folder)) {
            boolean isAlsoTheSites = numbers.contain(number)
                    && !tracees.include((int) number)
                    && ThreadStatus.of(number).process() == number;
            met.meetIf(isAlsoTheSites, Kind.CHANGED, folder);
        } else if (numbers.contain(number)) {
            met.meetIf(MACHINE.exists(folder), Kind.CHANGED, folder);
        } else {
            met.meetIf(MACHINE.exists(folder) || numbers.contain(inside.drawNumber()), Kind.PROCESS, number);
        }
    }

    /** The first process is bubblewrap's. Libraries read its control group, which is the site's, to tell a container. */
    void checkName(Tracee thread, String path) {
        Matcher folder = FOLDER.matcher(path);
        if (folder.matches()) {
            seek(Integer.parseInt(folder.group(1)));
        } else if (path.startsWith("/proc/1/") && !path.equals("/proc/1/cgroup")) {
            noteSearch(thread, "processes");
        }
    }

    /** A streaming command's guard searches for what the command has left, and has no part in the answer. */
    void noteSearch(Tracee thread, String what) {
        Matcher session = SESSION.matcher(MACHINE.content(thread.file("stat")));
        if (session.lookingAt()
                && !MACHINE.content("/proc/" + session.group(1) + "/cmdline").endsWith("\0quorate-guard\0")) {
            met.meet(Kind.SEARCH, what);
        }
    }

    /** @param path in {@code /proc} */
    Handling open(Tracee thread, String path, boolean isToWrite) {
        if (TABLE.matcher(path).matches()) {
            noteSearch(thread, "locks, sockets or shared memory");
            return Handling.PASS;
        }
        // Every JVM tries to choose what its core dump holds, and goes on alike without.
        if (!isProcReadOnly || !isToWrite || path.endsWith("/coredump_filter")) {
            return Handling.PASS;
        }
        Matcher name = THREADS_NAME.matcher(path);
        if (name.matches()) {
            letItName(thread, name.group(1), name.group(2));
        }
        return Handling.watch(result -> met.meetIf(result == EROFS, Kind.WRITE, path));
    }

    /**
     * The file with a thread's name is mounted from the outer layer's {@code /proc}, which is not read-only.
     *
     * @param task null if the path has no such part
     */
    private void letItName(Tracee thread, String folder, String task) {
        long process = ThreadStatus.of(thread.process()).innerNumber();
        String resolved = switch (folder) {
            case "self" -> Long.toString(process);
            case "thread-self" -> process + "/task/" + thread.status().innerNumber();
            default -> folder;
        };
        String owner = task == null ? resolved : resolved + "/task/" + task;
        String place = "/proc/" + owner + "/comm";
        if (!views.task().exists(place) || views.task().status(place).isMounted()) {
            return;
        }
        long number = Long.parseLong(owner.substring(owner.lastIndexOf('/') + 1));
        MACHINE.entries(thread.file("task")).stream()
                .filter(sibling -> ThreadStatus.of(Long.parseLong(sibling)).innerNumber() == number)
                .findFirst()
                .ifPresent(sibling -> inside.mount("/proc/" + sibling + "/task/" + sibling + "/comm", place));
    }
}
