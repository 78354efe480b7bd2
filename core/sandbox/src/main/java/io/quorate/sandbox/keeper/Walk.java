package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.FileView.MACHINE;
import static io.quorate.sandbox.linux.Linux.AT_SYMLINK_NOFOLLOW;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Optional;

/** Follows a path before Linux does, and has every name on the way checked. */
record Walk(Views views, UsedNames names, CopiedFiles copies, Processes processes, HadoopCalls hadoop) {
    private static final int MOST_LINKS = 40;
    private static final Splitter NAMES = Splitter.on('/').omitEmptyStrings();
    private static final List<String> SELVES = List.of("/proc/self", "/proc/thread-self");

    /** As a call names a file: relative to a descriptor, or as that descriptor if the name is empty. */
    record Place(Tracee thread, int folder, String name) {}

    /** For a call that makes or removes the last name itself. */
    String toEntry(Place place) {
        String name = CharMatcher.is('/').trimTrailingFrom(place.name());
        return follow(name.isEmpty() ? place : new Place(place.thread(), place.folder(), name), AT_SYMLINK_NOFOLLOW);
    }

    /** Returns the path without links, or nothing for a descriptor that has none. */
    String follow(Place place, int flags) {
        String name = place.name();
        String whole = name.startsWith("/")
                ? name
                : place.thread().pathOf(place.folder()) + (name.isEmpty() ? "" : "/" + name);
        if (!whole.startsWith("/")) {
            return "";
        }
        // What lies above a folder of the task's own is no part of its way there.
        String top = views.topOf(whole);
        String own = views.isOwn(top) ? top : "";
        String path = own;
        Deque<String> ahead =
                new ArrayDeque<>(NAMES.splitToList(whole.substring(own.length()) + (whole.endsWith("/") ? "." : "")));
        for (int links = 0; !ahead.isEmpty(); ) {
            String next = ahead.pop();
            if (next.equals(".")) {
                continue;
            }
            path = next.equals("..") ? above(path) : path + "/" + next;
            own = views.isOwn(path) ? path : views.hasOverlay(path) || path.length() < own.length() ? "" : own;
            check(place.thread(), path, own);
            Optional<String> target = readLink(place.thread(), path);
            if (target.isEmpty()) {
                continue;
            }
            copies.noteRead(path);
            if ((ahead.isEmpty() && (flags & AT_SYMLINK_NOFOLLOW) != 0) || ++links > MOST_LINKS) {
                break;
            }
            Lists.reverse(NAMES.splitToList(target.get())).forEach(ahead::push);
            own = target.get().startsWith("/") ? "" : own;
            path = target.get().startsWith("/") ? "" : above(path);
        }
        return path.isEmpty() ? "/" : path;
    }

    /** On the way, the root is the empty path. */
    private static String above(String path) {
        return path.substring(0, Math.max(0, path.lastIndexOf('/')));
    }

    private void check(Tracee thread, String path, String ownFolder) {
        if (ownFolder.equals("/proc")) {
            processes.checkName(thread, path);
        } else if (ownFolder.isEmpty() && !path.isEmpty()) {
            names.check(path);
            hadoop.notePassing(path);
        }
    }

    private Optional<String> readLink(Tracee thread, String path) {
        for (String self : SELVES) {
            if (path.startsWith(self) && Paths.liesIn(path, self)) {
                return MACHINE.readLink("/proc/" + thread.id + path.substring(self.length()));
            }
        }
        return views.task().readLink(path);
    }
}
