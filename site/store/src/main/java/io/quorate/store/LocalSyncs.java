package io.quorate.store;

import static java.nio.file.StandardOpenOption.READ;

import com.google.common.collect.Iterables;
import com.google.common.util.concurrent.Futures;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Makes the files of a {@link LocalVolume} outlast a power cut. A name is durable once its folder is synced. Thread-safe. */
final class LocalSyncs {
    /** The disk commits syncs that wait side by side together. */
    private static final int THREADS = 64;

    private interface Sync {
        void apply(Path path) throws IOException;
    }

    private final Path base;
    private final Fence fence;
    private volatile boolean baseIsSynced;

    LocalSyncs(Path base, Fence fence) {
        this.base = base;
        this.fence = fence;
    }

    /** All of them, since another process may have made one a moment ago and not synced it yet. */
    void foldersAbove(Path file) throws IOException {
        for (Path folder : parentsOf(file)) {
            syncFolder(folder);
        }
        syncFoldersAboveBase();
    }

    /** For a file that somebody else put there, perhaps behind links. */
    void namesOf(Path file) throws IOException {
        for (Path folder : foldersOnTheWayTo(file)) {
            syncFolder(folder);
        }
        syncFoldersAboveBase();
    }

    /** As {@link Volume#sync}. Each folder is synced once. */
    void all(List<Path> files, List<Path> others) throws IOException {
        Set<Path> folders = new LinkedHashSet<>();
        Set<Path> parents = new HashSet<>();
        for (Path file : Iterables.concat(files, others)) {
            // The way to a neighbour leads to this file too, unless it is a link.
            if (!parents.contains(file.getParent()) || Files.isSymbolicLink(file)) {
                ifPresent(file, present -> {
                    folders.addAll(foldersOnTheWayTo(present));
                    parents.add(present.getParent());
                });
            }
        }
        ExecutorService threads = Executors.newFixedThreadPool(
                THREADS,
                new ThreadFactoryBuilder()
                        .setNameFormat("sync-%d")
                        .setDaemon(true)
                        .build());
        try {
            List<Future<?>> running = new ArrayList<>();
            files.forEach(file -> running.add(threads.submit(() -> ifPresent(file, this::syncBytes))));
            folders.forEach(folder -> running.add(threads.submit(() -> ifPresent(folder, LocalSyncs::syncFolder))));
            running.add(threads.submit(() -> ifPresent(base, unused -> syncFoldersAboveBase())));
            for (Future<?> each : running) {
                Futures.getChecked(each, IOException.class);
            }
        } finally {
            threads.shutdownNow();
        }
    }

    @CanIgnoreReturnValue
    private static boolean ifPresent(Path path, Sync sync) throws IOException {
        try {
            sync.apply(path);
            return true;
        } catch (NoSuchFileException gone) {
            return false;
        }
    }

    private void syncBytes(Path file) throws IOException {
        try (FileChannel channel = fence.open(file).channel()) {
            channel.force(true);
        }
    }

    private List<Path> parentsOf(Path file) {
        List<Path> parents = new ArrayList<>();
        for (Path folder = file.getParent(); folder != null && folder.startsWith(base); folder = folder.getParent()) {
            parents.add(folder);
        }
        return parents;
    }

    /** A file that is reached through links also needs every name on the way from each link to its target. */
    private Set<Path> foldersOnTheWayTo(Path file) throws IOException {
        Set<Path> folders = new LinkedHashSet<>(parentsOf(file));
        Path top = base.toRealPath();
        if (!file.toRealPath().equals(top.resolve(base.relativize(file)))) {
            Set<Path> names = new HashSet<>();
            addNamesOnTheWayTo(file, names);
            names.stream()
                    .map(Path::getParent)
                    .filter(folder -> folder.startsWith(top))
                    .forEach(folders::add);
        }
        return folders;
    }

    private static void addNamesOnTheWayTo(Path path, Set<Path> names) throws IOException {
        for (Path each = path; each.getParent() != null; each = each.getParent()) {
            Path name = each.getParent().toRealPath().resolve(each.getFileName());
            if (names.add(name) && Files.isSymbolicLink(name)) {
                addNamesOnTheWayTo(name.resolveSibling(Files.readSymbolicLink(name)), names);
            }
        }
    }

    /** The store's own folder may be new too. It was not made in one that is on another disk, or is closed to us. */
    private void syncFoldersAboveBase() throws IOException {
        if (baseIsSynced) {
            return;
        }
        Path top = base.toRealPath();
        Object disk = Files.getAttribute(top, "unix:dev");
        Path above = top.getParent();
        while (above != null
                && Files.isReadable(above)
                && Files.getAttribute(above, "unix:dev").equals(disk)) {
            syncFolder(above);
            above = above.getParent();
        }
        baseIsSynced = true;
    }

    static void syncFolder(Path folder) throws IOException {
        // With the dot, a named pipe in the folder's place is an error. Without it, the open would wait for a writer.
        try (FileChannel channel = FileChannel.open(folder.resolve("."), READ)) {
            channel.force(true);
        }
    }
}
