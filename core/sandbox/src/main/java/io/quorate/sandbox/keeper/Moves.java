package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.keeper.Changes.isRefusal;
import static io.quorate.sandbox.keeper.Changes.mayChangeEntry;
import static io.quorate.sandbox.linux.Errno.EEXIST;
import static io.quorate.sandbox.linux.Errno.EINVAL;
import static io.quorate.sandbox.linux.Errno.EISDIR;
import static io.quorate.sandbox.linux.Errno.ENOTDIR;
import static io.quorate.sandbox.linux.Errno.ENOTEMPTY;
import static io.quorate.sandbox.linux.FileView.MACHINE;
import static io.quorate.sandbox.linux.Linux.AT_SYMLINK_NOFOLLOW;

import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.keeper.Walk.Place;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileStatus.FileType;

/** Links and renames. An overlay renames no folder of the site's, and nothing into another overlay. Then {@code mv} does it. */
record Moves(Walk walk, Views views, CopiedFiles copies, Inside inside, Encounters met) {
    private static final int AT_SYMLINK_FOLLOW = 0x400;
    private static final int RENAME_NOREPLACE = 1;

    Handling link(Place source, Place target, int flags) {
        String from = walk.follow(source, (flags & AT_SYMLINK_FOLLOW) != 0 ? 0 : AT_SYMLINK_NOFOLLOW);
        String to = walk.toEntry(target);
        if (!views.isShown(from)) {
            return Handling.PASS;
        }
        Runnable noteCopy = copies.foresee(from);
        copies.noteRead(from);
        return Handling.watch(result -> {
            if (result >= 0) {
                noteCopy.run();
            }
            met.meetIf(isRefusal(result) && mayConnect(from, to), Kind.MOVE, from);
        });
    }

    Handling rename(Place source, Place target, int flags) {
        String from = walk.toEntry(source);
        String to = walk.toEntry(target);
        if (!views.isShown(from)) {
            return Handling.PASS;
        }
        Runnable noteCopy = copies.foresee(from);
        copies.noteRead(from);
        copies.checkLinks(from);
        copies.checkLinks(to);
        return new Handling.Amend(linuxs -> {
            long result = isRefusal(linuxs) && mayConnect(from, to) && mayChangeEntry(from)
                    ? move(from, to, flags, linuxs)
                    : linuxs;
            if (result >= 0) {
                noteCopy.run();
                copies.noteRenamed(from, to);
            }
            return result;
        });
    }

    /** Whether the machine would allow a rename or link. A cluster may keep a task's own folders on any disk. */
    private boolean mayConnect(String from, String to) {
        return views.isShown(to)
                && views.task().status(from).exists()
                && mayChangeEntry(to)
                && mountOf(from) == mountOf(to);
    }

    private static long mountOf(String entry) {
        return MACHINE.status(Changes.nearestOnMachine(Paths.parentOf(entry))).mount();
    }

    private long move(String from, String to, int flags, long refusal) {
        FileStatus source = views.task().status(from);
        FileStatus target = views.task().status(to);
        if (Paths.liesIn(to, from)) {
            return EINVAL;
        }
        if (target.exists() && flags == RENAME_NOREPLACE) {
            return EEXIST;
        }
        if (target.exists() && flags == 0) {
            if (source.is(FileType.FOLDER) != target.is(FileType.FOLDER)) {
                return source.is(FileType.FOLDER) ? ENOTDIR : EISDIR;
            }
            if (source.is(FileType.FOLDER) && !views.task().entries(to).isEmpty()) {
                return ENOTEMPTY;
            }
        }
        // A mount, and what the task holds, would stay behind.
        if (flags <= RENAME_NOREPLACE
                && !source.isMounted()
                && !target.isMounted()
                && views.heldPaths().noneMatch(held -> Paths.liesIn(held, from))) {
            inside.move(from, to);
            // That removes the source only once it has copied all.
            if (!views.task().status(from).exists() && views.task().status(to).exists()) {
                return 0;
            }
        }
        met.meet(Kind.MOVE, from);
        return refusal;
    }
}
