package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.keeper.Paths.parentOf;
import static io.quorate.sandbox.linux.Errno.EBUSY;
import static io.quorate.sandbox.linux.Errno.ENXIO;
import static io.quorate.sandbox.linux.Errno.EOVERFLOW;
import static io.quorate.sandbox.linux.Errno.EROFS;
import static io.quorate.sandbox.linux.Errno.EXDEV;
import static io.quorate.sandbox.linux.FileView.MACHINE;
import static io.quorate.sandbox.linux.Linux.AT_SYMLINK_NOFOLLOW;
import static io.quorate.sandbox.linux.Linux.O_PATH;
import static io.quorate.sandbox.linux.Linux.O_WRONLY;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.keeper.Walk.Place;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileStatus.FileType;
import io.quorate.sandbox.linux.Linux;
import io.quorate.sandbox.linux.SystemCalls;

/** The calls that may change a file. The keeper sees how each ends, and fails a task that is refused what the machine would allow. */
record Changes(
        Walk walk,
        Views views,
        UsedNames names,
        CopiedFiles copies,
        Processes processes,
        HadoopCalls hadoop,
        Encounters met) {
    private static final int O_ACCMODE = 3;
    private static final int O_CREAT = 0x40;
    private static final int O_TRUNC = 0x200;
    private static final long O_DIRECTORY = SystemCalls.HERE.number("O_DIRECTORY");
    private static final long O_NOFOLLOW = SystemCalls.HERE.number("O_NOFOLLOW");
    private static final int W_OK = 2;
    private static final int USER = (int) Linux.call("geteuid");

    /** Whether the sandbox may have caused this error. */
    static boolean isRefusal(long result) {
        return result == EROFS || result == EOVERFLOW || result == EBUSY || result == EXDEV;
    }

    /** The machine's file, or else the folder that would hold it and the task's own folders above it. */
    static String nearestOnMachine(String path) {
        return Paths.nearest(path, MACHINE::exists);
    }

    private static boolean mayWrite(String path) {
        return MACHINE.isWritable(nearestOnMachine(path));
    }

    static boolean mayChangeEntry(String path) {
        return mayWrite(parentOf(path)) && !MACHINE.status(path).isMounted();
    }

    Handling open(Place place, long flags) {
        String path = walk.follow(place, (flags & O_NOFOLLOW) != 0 ? AT_SYMLINK_NOFOLLOW : 0);
        if ((flags & (O_ACCMODE | O_CREAT | O_DIRECTORY | O_PATH)) == 0) {
            hadoop.noteRead(place.name(), path);
        }
        if (path.startsWith("/proc/")) {
            return processes.open(place.thread(), path, (flags & O_ACCMODE) != 0);
        }
        if ((flags & O_PATH) != 0 || !views.isShown(path)) {
            return Handling.PASS;
        }
        if (views.isCutOff(path, FileType.PIPE)) {
            met.meet(Kind.PIPE, path);
            return new Handling.Answer(ENXIO);
        }
        names.forgetListing(path);
        if ((flags & O_ACCMODE) != O_WRONLY) {
            copies.noteRead(path);
        }
        return (flags & (O_ACCMODE | O_CREAT | O_TRUNC)) != 0 ? write(path, false) : Handling.PASS;
    }

    /** @param isOwner whether the machine allows the change even without the right to write */
    Handling write(String path, boolean isOwner) {
        if (!views.isShown(path)) {
            return Handling.PASS;
        }
        Runnable noteCopy = copies.foresee(path);
        return Handling.watch(result -> {
            if (result >= 0) {
                noteCopy.run();
            }
            met.meetIf(isRefusal(result) && (isOwner || mayWrite(path)), Kind.WRITE, path);
        });
    }

    Handling askForRights(Place place, int rights, int flags) {
        String path = walk.follow(place, flags);
        return (rights & W_OK) != 0 && views.isShown(path)
                ? Handling.watch(result -> met.meetIf(result == EROFS && mayWrite(path), Kind.WRITE, path))
                : Handling.PASS;
    }

    Handling changeFile(Place place, int flags) {
        String path = walk.follow(place, flags);
        FileStatus original = MACHINE.target(path);
        return write(path, original.exists() && original.rights().user() == USER && mayChangeEntry(path));
    }

    Handling changeEntry(Place place) {
        String path = walk.toEntry(place);
        if (!views.isShown(path)) {
            return Handling.PASS;
        }
        copies.checkLinks(path);
        return Handling.watch(result -> {
            if (result >= 0) {
                copies.noteParted(path);
            }
            met.meetIf(
                    isRefusal(result)
                            && mayChangeEntry(path)
                            && views.task().entries(path).isEmpty(),
                    Kind.MOVE,
                    path);
        });
    }
}
