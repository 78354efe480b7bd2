package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.io.MoreFiles;
import io.quorate.sandbox.StandIn.HeldLock;
import io.quorate.sandbox.StandIn.LockKind;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The machine's locks on whole files. A file in an overlay has locks of its own, so a task would miss these. Linux lists them
 * by inode, and tells the path only of a file that a process of this user's has open. Thread-safe.
 */
final class SiteLocks {
    /** As in "1: FLOCK ADVISORY WRITE 4711 fe:00:1234 0 EOF". An OFDLCK names no process, and most are keepers' own. */
    private static final Pattern LOCK =
            Pattern.compile(": (FLOCK|POSIX) +\\w+ +(READ|WRITE) +(\\d+) \\S+ 0 (EOF|\\d{19})");

    /** By their lines, so that each is searched for once. */
    private static final Map<String, Optional<HeldLock>> KNOWN = new HashMap<>();

    private SiteLocks() {}

    static synchronized List<HeldLock> read() throws IOException {
        List<MatchResult> locks = locksIn(Path.of("/proc/locks"));
        List<Optional<ProcessHandle>> takers = locks.stream()
                .filter(lock -> !KNOWN.containsKey(lock.group()))
                .map(lock -> Long.parseLong(lock.group(3)))
                .distinct()
                .map(ProcessHandle::of)
                .toList();
        // The flock command ends, and leaves its lock to the shell that opened the file.
        Stream<ProcessHandle> holders = takers.contains(Optional.empty())
                ? ProcessHandle.allProcesses()
                : takers.stream().flatMap(Optional::stream);
        holders.forEach(SiteLocks::learnFrom);
        locks.forEach(lock -> KNOWN.putIfAbsent(lock.group(), Optional.empty()));
        KNOWN.keySet().retainAll(locks.stream().map(MatchResult::group).collect(Collectors.toSet()));
        return KNOWN.values().stream().flatMap(Optional::stream).toList();
    }

    private static void learnFrom(ProcessHandle holder) {
        Path process = Path.of("/proc/" + holder.pid());
        try {
            // Another task's lock is on a file of its own, whatever the path.
            if (!Files.readSymbolicLink(process.resolve("ns/user"))
                    .equals(Files.readSymbolicLink(Path.of("/proc/self/ns/user")))) {
                return;
            }
            MoreFiles.listFiles(process.resolve("fd"))
                    .forEach(link -> learnFrom(link, process.resolve("fdinfo").resolve(link.getFileName())));
        } catch (IOException endedOrAnotherUsers) {
            // It shows no files.
        }
    }

    private static void learnFrom(Path link, Path details) {
        try {
            for (MatchResult lock : locksIn(details)) {
                LockKind ofFlock = lock.group(2).equals("READ") ? LockKind.SHARED : LockKind.EXCLUSIVE;
                LockKind kind = lock.group(1).equals("FLOCK") ? ofFlock : LockKind.RECORD;
                KNOWN.put(lock.group(), Optional.of(new HeldLock(kind, Files.readSymbolicLink(link))));
            }
        } catch (IOException closed) {
            // So it holds no lock.
        }
    }

    private static List<MatchResult> locksIn(Path table) throws IOException {
        return LOCK.matcher(Files.readString(table, ISO_8859_1)).results().toList();
    }
}
