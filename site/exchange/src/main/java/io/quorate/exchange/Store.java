package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.Iterables;
import com.google.common.collect.Maps;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Which outputs there are, and where each lies. Its monitor guards all of that, and is never held while a disk works.
 * Readers take no lock: they look afterwards whether an output {@linkplain Output#stillHas still has} what they read.
 */
final class Store {
    final Arena arena;
    final Meters meters;
    final Offers offers = new Offers();

    private final List<Disk> disks;
    private final Residents residents;
    private final EarlyCopies copies;
    private final Map<OutputId, Output> outputs = new ConcurrentHashMap<>();
    private final Map<OutputId, Writer> writers = new HashMap<>();
    private final Set<OutputFile> files = new LinkedHashSet<>();

    /** The files whose catalogues are out of date. */
    private final Set<OutputFile> relabelled = new HashSet<>();

    private final AtomicLong fileNumbers = new AtomicLong();

    /** Those whose latest spill failed. */
    private final Set<Disk> failing = new HashSet<>();

    /** Counts what may have ended a wait for memory. */
    private long changes;

    private long voids;
    private boolean closed;

    Store(Arena arena, long heapLimitBytes, List<Disk> disks, Meters meters) {
        this.arena = arena;
        this.disks = disks;
        this.meters = meters;
        residents = new Residents(arena, heapLimitBytes);
        copies = new EarlyCopies(arena, heapLimitBytes / 2);
    }

    /** Null if it is not here. */
    Output find(OutputId id) {
        return outputs.get(id);
    }

    Set<OutputId> ids() {
        return Set.copyOf(outputs.keySet());
    }

    synchronized long diskBytes() {
        return files.stream().mapToLong(file -> file.bytes).sum();
    }

    synchronized Writer open(OutputId id, Kind kind, int slices) {
        checkState(!outputs.containsKey(id) && !writers.containsKey(id), "%s is in use", id);
        Writer writer = new Writer(this, id, kind, slices);
        writers.put(id, writer);
        if (closed) {
            writer.close();
        }
        return writer;
    }

    /** Like {@link Arena#take}, but it waits while a disk is making room. None means that the writer needs its own file. */
    int takePages(Writer writer, int[] pages, int from, int most) {
        while (true) {
            int taken = heapIsFull() ? 0 : arena.take(pages, from, most);
            synchronized (this) {
                if (residents.isShort()) {
                    notifyAll();
                }
                if (taken > 0) {
                    return taken;
                }
                if (residents.releaseCopy() || (!residents.heapIsFull() && arena.usedBytes() < arena.limitBytes())) {
                    continue;
                }
                if (!residents.hasUnwritten() && !residents.heapIsFull() && copies.dropAny()) {
                    continue;
                }
                if (writer.isAborted() || !residents.hasUnwritten() || failing.size() == disks.size()) {
                    return 0;
                }
                long start = System.nanoTime();
                // It waits for a change, or two writers would wake each other for ever.
                for (long seen = changes; changes == seen; ) {
                    Monitors.await(this);
                }
                meters.writeWaitNanos.add(System.nanoTime() - start);
            }
        }
    }

    /** Whether an early copy could have a page. It never takes the last ones, for which writers would wait. */
    synchronized boolean hasSpareRoom() {
        while (!closed && !copies.areWithinLimits() && copies.dropSpent()) {
            changed();
        }
        return !closed
                && copies.areWithinLimits()
                && arena.usedBytes() < arena.limitBytes() - residents.batchBytes() / 4;
    }

    /** For an early copy. It never waits for a disk. */
    int takeSparePages(int[] pages, int from, int most) {
        int taken = hasSpareRoom() ? arena.take(pages, from, most) : 0;
        synchronized (this) {
            copies.took(taken);
            if (residents.isShort()) {
                notifyAll();
            }
        }
        return taken;
    }

    void returnSparePages(int[] pages) {
        changeCopies(all -> all.release(pages));
    }

    synchronized <T> T withCopies(Function<EarlyCopies, T> use) {
        return use.apply(copies);
    }

    synchronized void changeCopies(Consumer<EarlyCopies> change) {
        change.accept(copies);
        changed();
    }

    synchronized void changed() {
        changes++;
        notifyAll();
    }

    private synchronized boolean heapIsFull() {
        return residents.heapIsFull();
    }

    long nextFileNumber() {
        return fileNumbers.incrementAndGet();
    }

    /** The disks take turns, but for those that are failing. */
    synchronized Disk diskFor(long fileNumber) {
        List<Disk> sound =
                disks.stream().filter(disk -> !failing.contains(disk)).toList();
        List<Disk> choice = sound.isEmpty() ? disks : sound;
        return choice.get((int) (fileNumber % choice.size()));
    }

    /** Returns false if the writer has been aborted. */
    synchronized boolean commit(Writer writer, Output output, Body body) {
        if (writer.isAborted()) {
            return false;
        }
        writers.remove(output.id);
        if (body instanceof Body.InMemory memory) {
            residents.add(output, memory);
        } else {
            lodge(output, (Body.OnDisk) body);
        }
        outputs.put(output.id, output);
        changed();
        return true;
    }

    synchronized void aborted(OutputId id, Writer writer) {
        writers.remove(id, writer);
        changed();
    }

    private void lodge(Output output, Body.OnDisk body) {
        leaveFile(output);
        output.disk = body;
        files.add(body.file());
        body.file().members.add(output);
        if (output.label != null) {
            relabelled.add(body.file());
        }
    }

    private void leaveFile(Output output) {
        if (output.disk != null) {
            output.disk.file().members.remove(output);
            if (output.label != null) {
                relabelled.add(output.disk.file());
            }
        }
    }

    /** Takes over a file that an earlier exchange kept. An output that was being merged may be in two. */
    synchronized void recover(OutputFile file, List<Catalogue.Entry> entries) {
        files.add(file);
        fileNumbers.accumulateAndGet(file.number, Math::max);
        boolean repeats = entries.stream().anyMatch(entry -> outputs.containsKey(entry.id()));
        for (Catalogue.Entry entry : entries) {
            Output output = new Output(
                    entry.id(),
                    entry.task(),
                    entry.bytes(),
                    entry.segments(),
                    file.setAside ? Kind.SET_ASIDE : Kind.KEPT);
            if (outputs.putIfAbsent(output.id, output) == null) {
                lodge(output, new Body.OnDisk(file, entry.member()));
                output.label = entry.label();
                output.keptLabel = entry.label();
            }
        }
        if (repeats) {
            relabelled.add(file);
            voids++;
        }
    }

    /** Waits until something should be spilled, and marks it as moving. Empty once the store is closed. */
    synchronized List<Output> awaitBatch() {
        while (!closed) {
            boolean wanted = residents.isShort();
            if (wanted
                    && (residents.releaseCopy()
                            || (!residents.heapIsShort() && copies.giveWayTo(residents.nextToLeave())))) {
                changed();
                continue;
            }
            List<Output> batch = wanted ? residents.nextBatch() : List.of();
            if (!batch.isEmpty()) {
                return markMoving(batch);
            }
            Monitors.await(this);
        }
        return List.of();
    }

    /** The next of these to write, marked as moving. It waits for spills, and is empty once all are on the disk or deleted. */
    synchronized List<Output> awaitBatchOf(List<Output> wanted, long enoughBytes) {
        while (true) {
            List<Output> unwritten = wanted.stream()
                    .filter(output -> output.memory != null && output.disk == null)
                    .toList();
            List<Output> batch = new ArrayList<>();
            Residents.fill(
                    batch, Iterables.filter(unwritten, output -> output.kind == unwritten.get(0).kind), enoughBytes);
            if (unwritten.isEmpty() || !batch.isEmpty()) {
                return markMoving(batch);
            }
            Monitors.await(this);
        }
    }

    /** In a file they have the order in which a {@link Share} reads them. */
    synchronized List<Output> markMoving(List<Output> batch) {
        batch.forEach(output -> output.moving = true);
        return batch.stream().sorted(Comparator.comparing(output -> output.id)).toList();
    }

    /** Writes outputs that are marked as moving into a new file. Those in memory stay there until it is needed. */
    void move(List<Output> batch, Disk disk) throws IOException {
        try {
            OutputFile file = Merge.write(batch, arena, disk, nextFileNumber());
            meters.spilledBytes.add(file.bytes);
            synchronized (this) {
                files.add(file);
                for (int member = 0; member < batch.size(); member++) {
                    Output output = batch.get(member);
                    if (output.body() != null) {
                        lodge(output, new Body.OnDisk(file, member));
                        residents.list(output);
                    }
                }
            }
        } finally {
            stopMoving(batch);
        }
    }

    /** Deletes a batch of set-aside records that would leave the disk too full. Returns whether it did. */
    boolean dropUnlessRoom(List<Output> batch, Disk disk) {
        boolean drops = batch.get(0).kind == Kind.SET_ASIDE
                && !disk.hasRoomFor(
                        batch.stream().mapToLong(output -> output.bytes).sum());
        if (drops) {
            delete(batch);
        }
        return drops;
    }

    private synchronized void stopMoving(List<Output> batch) {
        batch.forEach(output -> output.moving = false);
        changed();
    }

    synchronized void setFailing(Disk disk, boolean fails) {
        if (fails ? failing.add(disk) : failing.remove(disk)) {
            changed();
        }
    }

    synchronized void retire(Collection<Output> which) {
        for (Output output : which) {
            if (output.kind == Kind.LIVE) {
                output.kind = Kind.KEPT;
                residents.list(output);
            }
        }
    }

    /** Returns those that are here. */
    synchronized List<Output> label(Map<OutputId, ByteString> labels) {
        List<Output> found = labels.keySet().stream()
                .sorted()
                .map(outputs::get)
                .filter(Objects::nonNull)
                .toList();
        for (Output output : found) {
            output.label = labels.get(output.id);
            if (output.disk != null) {
                relabelled.add(output.disk.file());
            }
        }
        retire(found);
        return found;
    }

    /** The test runs under no lock. */
    List<Output> select(Predicate<Output> which) {
        return outputs.values().stream().filter(which).toList();
    }

    /** Aborts the writers first, so that none commits in between. */
    void delete(Predicate<OutputId> which) {
        Map<OutputId, Writer> open;
        synchronized (this) {
            open = Map.copyOf(writers);
        }
        Maps.filterKeys(open, which::test).values().forEach(Writer::close);
        delete(select(output -> which.test(output.id)));
    }

    synchronized void delete(List<Output> unwanted) {
        for (Output output : unwanted) {
            if (outputs.remove(output.id, output)) {
                voids += output.label == null ? 0 : 1;
                leaveFile(output);
                output.disk = null;
                residents.release(output);
            }
        }
        changed();
    }

    /** Returns whether there were any on the disk. */
    boolean dropSetAside(Disk disk) {
        List<Output> records = select(output -> {
            Body.OnDisk body = output.disk;
            return output.kind == Kind.SET_ASIDE
                    && body != null
                    && body.file().disk.equals(disk);
        });
        if (!records.isEmpty()) {
            delete(records);
        }
        return !records.isEmpty();
    }

    /** How many outputs with a label have been deleted so far. */
    synchronized long voids() {
        return voids;
    }

    /** What the catalogues that are out of date should say. The latest file is first, so that a merge loses nothing. */
    synchronized List<Catalogue> takeRelabelled() {
        List<Catalogue> catalogues = relabelled.stream()
                .sorted(Comparator.comparingLong(file -> -file.number))
                .map(Catalogue::of)
                .toList();
        relabelled.clear();
        return catalogues;
    }

    synchronized void catalogueFailed(OutputFile file) {
        relabelled.add(file);
    }

    /** Removes the files that hold nothing any more. The caller deletes them. */
    synchronized List<OutputFile> takeEmptyFiles() {
        List<OutputFile> empty = files.stream()
                .filter(file -> file.members.isEmpty() && !relabelled.contains(file))
                .toList();
        empty.forEach(files::remove);
        return empty;
    }

    synchronized Map<OutputFile, List<Output>> files() {
        return Maps.toMap(files, file -> List.copyOf(file.members));
    }

    /** Forgets all outputs, and leaves the files of those that are kept as they are. */
    void close() {
        List<Writer> open;
        synchronized (this) {
            closed = true;
            open = List.copyOf(writers.values());
        }
        open.forEach(Writer::close);
        synchronized (this) {
            delete(select(output -> output.label == null || output.disk == null));
            outputs.values().forEach(residents::release);
        }
    }
}
