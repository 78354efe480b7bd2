package io.quorate.sandbox;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toSet;

import com.google.common.io.MoreFiles;
import io.quorate.sandbox.SiteLocks.Entry;
import io.quorate.sandbox.SiteLocks.Inode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Finds the paths of locked files, which Linux lists by inode. It tells the path of a file that a process of this user's has
 * open. Any other is searched for. Not thread-safe.
 */
final class LockedPaths {
    private final Map<Inode, Path> paths = new HashMap<>();
    private final Set<Entry> asked = new HashSet<>();

    /** Deleted, or searched for in vain. */
    private final Set<Inode> hidden = new HashSet<>();

    private long nextSearchNanos = System.nanoTime();

    Map<Inode, Path> of(List<Entry> locks) throws IOException {
        Set<Inode> locked = locks.stream().map(Entry::inode).collect(toSet());
        paths.keySet().retainAll(locked);
        hidden.retainAll(locked);
        asked.retainAll(Set.copyOf(locks));
        Mounts mounts = Mounts.read();
        // The locks of tasks and of their keepers are on file systems of their own.
        List<Entry> unknown = locks.stream()
                .filter(lock ->
                        isUnknown(lock.inode()) && mounts.has(lock.inode().device()))
                .toList();
        askHolders(unknown.stream().filter(asked::add).toList());
        if (unknown.stream().map(Entry::inode).anyMatch(this::isUnknown) && System.nanoTime() - nextSearchNanos >= 0) {
            long startNanos = System.nanoTime();
            searchForLasting(mounts);
            nextSearchNanos = startNanos + FileSearch.REST_PER_SEARCH_TIME * (System.nanoTime() - startNanos);
        }
        return paths;
    }

    private boolean isUnknown(Inode inode) {
        return !paths.containsKey(inode) && !hidden.contains(inode);
    }

    private void askHolders(List<Entry> locks) {
        List<Optional<ProcessHandle>> takers = locks.stream()
                .map(Entry::taker)
                .distinct()
                .map(ProcessHandle::of)
                .toList();
        // The flock command ends, and leaves its lock to the shell that opened the file.
        Stream<ProcessHandle> holders = takers.contains(Optional.empty())
                ? ProcessHandle.allProcesses()
                : takers.stream().flatMap(Optional::stream);
        holders.forEach(holder -> learnFrom(Path.of("/proc/" + holder.pid())));
    }

    private void learnFrom(Path process) {
        try {
            MoreFiles.listFiles(process.resolve("fd"))
                    .forEach(link -> learnFrom(link, process.resolve("fdinfo").resolve(link.getFileName())));
        } catch (IOException endedOrAnotherUsers) {
            // It shows no files.
        }
    }

    private void learnFrom(Path link, Path details) {
        try {
            for (Entry lock : SiteLocks.entriesIn(details)) {
                Path file = Files.readSymbolicLink(link);
                if (Files.getAttribute(link, "unix:nlink").equals(0)) {
                    hidden.add(lock.inode());
                } else if (Files.isSameFile(link, file)) {
                    paths.put(lock.inode(), file);
                }
            }
        } catch (IOException closedOrInAnotherNamespace) {
            // If the lock lasts, it is searched for.
        }
    }

    /** Of the user's own folders it enters only the temporary ones: the store and the scratch disks are too large. */
    private void searchForLasting(Mounts mounts) throws IOException {
        Map<String, Set<Inode>> byDevice = SiteLocks.entriesIn(SiteLocks.TABLE).stream()
                .filter(asked::contains)
                .map(Entry::inode)
                .filter(this::isUnknown)
                .collect(groupingBy(Inode::device, toSet()));
        String ownFolders = "-type d -uid " + FileSearch.user() + " ! -perm -002 -prune -o ";
        for (Map.Entry<String, Set<Inode>> wanted : byDevice.entrySet()) {
            String device = wanted.getKey();
            String test = wanted.getValue().stream()
                    .map(inode -> "-inum " + inode.number())
                    .collect(joining(" -o ", "( ", " ) -printf %i%p\\0"));
            note(device, FileSearch.run(mounts.on(device, Overlays.TEMPORARY), test));
            note(device, FileSearch.run(mounts.on(device, mounts.all(Mounts.Kind.LOCAL)), ownFolders + test));
            hidden.addAll(wanted.getValue());
        }
    }

    private void note(String device, List<String> numbersAndPaths) {
        for (String found : numbersAndPaths) {
            int slash = found.indexOf('/');
            Mounts.pathOf(found.substring(slash))
                    .ifPresent(path -> paths.put(new Inode(device, found.substring(0, slash)), path));
        }
    }
}
