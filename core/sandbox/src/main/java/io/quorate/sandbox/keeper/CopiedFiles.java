package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.FileView.MACHINE;

import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.sandbox.keeper.Encounter.Kind;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileStatus.FileType;
import io.quorate.sandbox.linux.FileStatus.Version;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The site's files of which the sandbox has a copy. A copy follows neither the original nor that file's other hard links. */
final class CopiedFiles {
    private static final Duration CLOCK_TICK = Duration.ofMillis(10);
    private static final long RECENT_MILLIS = 2_000;

    private record Looks(int mode, long writtenNanos) {
        static Looks of(FileStatus file) {
            return new Looks(file.rights().mode(), file.writtenNanos());
        }
    }

    private final Views views;
    private final UsedNames names;
    private final Encounters met;
    /** The machine's version of a file when it was copied. */
    private final Map<String, Version> copied = new HashMap<>();
    /** How a file with several names looked before the task could change it. Empty once the name is parted from the others. */
    private final Map<String, Optional<Looks>> linked = new HashMap<>();

    private final Set<String> read = new HashSet<>();

    /** To be made before the sandbox is built. */
    CopiedFiles(Layout layout, Views views, UsedNames names, Encounters met) {
        this.views = views;
        this.names = names;
        this.met = met;
        Paths.of(layout.copies())
                .forEach(path -> copied.put(path, MACHINE.status(path).version()));
    }

    void beginTask() {
        read.clear();
    }

    void endTask() {
        read.forEach(path -> met.meetIf(isOutdated(path), Kind.CHANGED, path));
        linked.keySet().forEach(this::checkLinks);
    }

    boolean areStale() {
        return copied.keySet().stream().anyMatch(this::isOutdated);
    }

    private boolean isOutdated(String path) {
        return copied.containsKey(path)
                && !copied.get(path).equals(MACHINE.status(path).version());
    }

    void noteRead(String path) {
        if (names.isOfTheSite(path)) {
            read.add(path);
        }
    }

    /** To be called before a call that may make an overlay copy the file. Returns what to do once that has succeeded. */
    Runnable foresee(String path) {
        FileStatus original = MACHINE.status(path);
        if (!original.is(FileType.REGULAR) || met.include(Kind.TOO_MANY)) {
            return () -> {};
        }
        Optional<Looks> looks = original.names() > 1
                ? Optional.of(views.task().status(path))
                        .filter(FileStatus::exists)
                        .map(Looks::of)
                : Optional.empty();
        // Within one tick, a later change could get the same time.
        if (!copied.containsKey(path)
                && original.version().changedNanos() / 1_000_000 > System.currentTimeMillis() - RECENT_MILLIS) {
            Uninterruptibles.sleepUninterruptibly(CLOCK_TICK);
        }
        return () -> {
            copied.putIfAbsent(path, original.version());
            linked.putIfAbsent(path, looks);
        };
    }

    void checkLinks(String path) {
        linked.getOrDefault(path, Optional.empty())
                .ifPresent(
                        looks -> met.meetIf(!looks.equals(Looks.of(views.task().status(path))), Kind.LINKED, path));
    }

    /** To remove or replace a name parts it from the others on the machine too. */
    void noteParted(String path) {
        if (names.isOfTheSite(path)) {
            linked.put(path, Optional.empty());
        } else {
            linked.remove(path);
        }
    }

    /** Under its new name, the copy could be changed unseen. */
    void noteRenamed(String from, String to) {
        Optional<Looks> looks = linked.getOrDefault(from, Optional.empty());
        noteParted(from);
        noteParted(to);
        looks.ifPresent(present -> linked.put(to, looks));
    }
}
