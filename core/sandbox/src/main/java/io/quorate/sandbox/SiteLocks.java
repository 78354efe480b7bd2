package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.sandbox.StandIn.LockedFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;

/** The machine's locks. A file in an overlay has locks of its own, so a task would miss these. Thread-safe. */
final class SiteLocks {
    /** The first two are of {@code flock}, and the others of {@code fcntl}. */
    enum Kind {
        SHARED,
        EXCLUSIVE,
        SHARED_RECORD,
        EXCLUSIVE_RECORD
    }

    /** @param length in bytes, or 0 if it has no end */
    record Lock(Kind kind, long start, long length) {}

    /** @param device as in "254:0" */
    record Inode(String device, String number) {}

    /** @param taker the number of a process, which may have ended, or -1 */
    record Entry(Lock lock, long taker, Inode inode) {}

    static final Path TABLE = Path.of("/proc/locks");

    /** As in "1: FLOCK ADVISORY WRITE 4711 fe:00:1234 0 EOF". */
    private static final Pattern LINE = Pattern.compile(
            ": (FLOCK|POSIX|OFDLCK) +\\w+ +(READ|WRITE) +(-?\\d+) (\\w+):(\\w+):(\\d+) (\\d+) (EOF|\\d+)");

    private static final LockedPaths PATHS = new LockedPaths();

    private SiteLocks() {}

    static synchronized List<LockedFile> read() throws IOException {
        List<Entry> entries = entriesIn(TABLE);
        Map<Inode, Path> paths = PATHS.of(entries);
        Map<Path, Set<Lock>> locks = new HashMap<>();
        for (Entry entry : entries) {
            if (paths.containsKey(entry.inode())) {
                locks.computeIfAbsent(paths.get(entry.inode()), file -> new HashSet<>())
                        .add(entry.lock());
            }
        }
        return locks.entrySet().stream()
                .map(file -> LockedFile.of(file.getKey(), file.getValue()))
                .toList();
    }

    static List<Entry> entriesIn(Path table) throws IOException {
        return LINE.matcher(Files.readString(table, ISO_8859_1))
                .results()
                .map(SiteLocks::entryOf)
                .toList();
    }

    private static Entry entryOf(MatchResult line) {
        boolean shared = line.group(2).equals("READ");
        Kind ofFlock = shared ? Kind.SHARED : Kind.EXCLUSIVE;
        Kind ofRecord = shared ? Kind.SHARED_RECORD : Kind.EXCLUSIVE_RECORD;
        long start = Long.parseLong(line.group(7));
        long length = line.group(8).equals("EOF") ? 0 : Long.parseLong(line.group(8)) - start + 1;
        String device = Integer.parseInt(line.group(4), 16) + ":" + Integer.parseInt(line.group(5), 16);
        return new Entry(
                new Lock(line.group(1).equals("FLOCK") ? ofFlock : ofRecord, start, length),
                Long.parseLong(line.group(3)),
                new Inode(device, line.group(6)));
    }
}
