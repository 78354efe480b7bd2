package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/** The context of a task that feeds a round: sorts what is emitted, and spills what does not fit. */
final class Collector extends TaskContext {
    private final Partitioner partitioner;
    private final int partitions;
    private final SortMemory memory;
    private final long[] segmentBytes;

    /** A buffer can address 256 MiB. With more memory than that, full ones wait here. */
    private final List<SortBuffer> full = new ArrayList<>();

    private long limitBytes;
    private long fullBytes;
    private SortBuffer buffer;
    /** Null without a combiner: every copy would have to be written out again. */
    private final RepeatedPairs repeated;

    private final Spills spills;

    Collector(Task task, Partitioner partitioner, int partitions, boolean combined, SortMemory memory) {
        super(task);
        this.partitioner = partitioner;
        this.partitions = partitions;
        this.memory = memory;
        this.limitBytes = memory.firstBytes();
        this.segmentBytes = new long[partitions];
        this.buffer = newBuffer();
        this.repeated = combined ? new RepeatedPairs(task.workspace(), partitions, limitBytes / 2, this::add) : null;
        this.spills = new Spills(task, task.mergeBytes());
        task.onClose(this::clear);
        if (combined) {
            task.onClose(repeated::release);
        }
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        checkSize(key, value);
        int partition = partitioner.partition(key, partitions);
        if (partition < 0 || partition >= partitions) {
            throw new IllegalArgumentException("the partitioner chose partition " + partition + " of " + partitions);
        }
        task.requireOpen();
        task.blame().refuseAfterTrouble();
        try {
            if (repeated == null || !repeated.offer(partition, key, value)) {
                add(partition, key, value);
            }
        } catch (Throwable thrown) {
            throw task.blame().onMachine(thrown);
        }
    }

    private void add(int partition, Bytes key, Bytes value) throws IOException {
        buffer.add(partition, key, value);
        long roomBytes = limitBytes - fullBytes - (repeated == null ? 0 : repeated.usedBytes());
        if (!buffer.isFull(roomBytes)) {
            return;
        }
        if (buffer.usedBytes() < roomBytes) {
            full.add(buffer);
            fullBytes += buffer.usedBytes();
            buffer = newBuffer();
            return;
        }
        long moreBytes = memory.takeMore();
        limitBytes += moreBytes;
        if (moreBytes == 0) {
            spills.add(Merger.of(sortBuffers()));
            clear();
        }
    }

    private SortBuffer newBuffer() {
        return SortBuffer.plain(new Pages(task.workspace()), partitions, limitBytes);
    }

    private List<Run> sortBuffers() {
        List<Run> runs = new ArrayList<>();
        for (SortBuffer earlier : full) {
            earlier.addBytesTo(segmentBytes);
            runs.add(earlier.sort(new SortIndex()));
        }
        buffer.addBytesTo(segmentBytes);
        runs.add(buffer.sort(task.workspace().index()));
        return runs;
    }

    private void clear() {
        full.forEach(SortBuffer::clear);
        full.clear();
        fullBytes = 0;
        buffer.clear();
    }

    /** By partition, the length of the records that {@link #sorted} has returned. */
    long[] segmentBytes() {
        return segmentBytes;
    }

    int partitions() {
        return partitions;
    }

    /** All that was emitted. Repeated pairs are never spilled, since a spill has no place for their counts. */
    Run sorted() throws IOException {
        List<Run> runs = new ArrayList<>();
        if (repeated != null) {
            repeated.flush();
            runs.addAll(repeated.sort(segmentBytes));
        }
        runs.addAll(sortBuffers());
        return spills.mergeWith(runs);
    }
}
