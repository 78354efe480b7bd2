package io.quorate.engine.task;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.quorate.engine.model.DriverStatus;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files in which one executor has set records aside. They only save time, so all else has the disk first. Thread-safe. */
final class SetAsideFolder {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideFolder.class);

    /** What a fast disk writes in two heartbeats. The free space is looked at after each. */
    static final long LEAST_FREE_BYTES = 1L << 30;

    private final Path folder;
    private final LongSupplier freeBytes;

    /** By the serial of their job. */
    private final SetMultimap<Integer, Path> files = HashMultimap.create();

    /** The jobs whose records have had to go. They would only fill the disk again. */
    private final Set<Integer> evicted = ConcurrentHashMap.newKeySet();

    SetAsideFolder(Path folder, LongSupplier freeBytes) {
        this.folder = folder;
        this.freeBytes = freeBytes;
    }

    Path fileOf(int job, long run, int stripe) {
        return folder.resolve(job + "-" + run + "-" + stripe + ".aside");
    }

    boolean hasRoom() {
        return freeBytes.getAsLong() >= LEAST_FREE_BYTES;
    }

    boolean hasEvicted(int job) {
        return evicted.contains(job);
    }

    synchronized OutputStream create(int job, long run, int stripe) throws IOException {
        files.put(job, fileOf(job, run, stripe));
        Files.createDirectories(folder);
        // A channel would close when the job's code interrupts its thread.
        return new FileOutputStream(fileOf(job, run, stripe).toFile());
    }

    /** Deletes the records of the jobs that need them no longer, and all records if the disk is nearly full. */
    void sweep(DriverStatus status) {
        Predicate<Integer> isOver =
                job -> status.isClosed(job) && !status.keptSerials().contains(job);
        evicted.removeIf(isOver);
        delete(take(isOver));
        if (!hasRoom()) {
            evictAll("the scratch disk is nearly full");
        }
    }

    void evictAll(String reason) {
        SetMultimap<Integer, Path> all = take(job -> true);
        evicted.addAll(all.keySet());
        delete(all);
        if (!all.isEmpty()) {
            LOG.warn("The set-aside records are deleted, so a takeover will read its input: {}", reason);
        }
    }

    private synchronized SetMultimap<Integer, Path> take(Predicate<Integer> jobs) {
        SetMultimap<Integer, Path> taken = HashMultimap.create();
        files.keySet().stream().filter(jobs).toList().forEach(job -> taken.putAll(job, files.removeAll(job)));
        return taken;
    }

    private static void delete(SetMultimap<Integer, Path> taken) {
        taken.values().forEach(file -> file.toFile().delete());
    }
}
