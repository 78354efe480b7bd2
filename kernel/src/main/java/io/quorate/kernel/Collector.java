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
    private final long limitBytes;
    private final SortBuffer buffer;
    /** Null without a combiner: every copy would have to be written out again. */
    private final RepeatedPairs repeated;

    private final Spills spills;

    Collector(Task task, Partitioner partitioner, int partitions, boolean combined, long memoryBytes) {
        super(task);
        this.partitioner = partitioner;
        this.partitions = partitions;
        this.limitBytes = memoryBytes - task.mergeBytes();
        this.buffer = SortBuffer.plain(new Pages(task.workspace()), partitions, limitBytes);
        this.repeated = combined ? new RepeatedPairs(task.workspace(), partitions, limitBytes / 2, this::add) : null;
        this.spills = new Spills(task, task.mergeBytes());
        task.onClose(buffer::clear);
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
        if (task.isClosed()) {
            // Its memory belongs to another task by now.
            throw new IllegalStateException("this context's task has ended: do not keep a context in a static field");
        }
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
        if (buffer.isFull(repeated == null ? limitBytes : limitBytes - repeated.usedBytes())) {
            spills.add(buffer.sort(task.workspace().index()));
            buffer.clear();
        }
    }

    /** All that was emitted. Repeated pairs are never spilled, since a spill has no place for their counts. */
    Run sorted() throws IOException {
        List<Run> runs = new ArrayList<>();
        if (repeated != null) {
            repeated.flush();
            runs.addAll(repeated.sort());
        }
        runs.add(buffer.sort(task.workspace().index()));
        return spills.mergeWith(runs);
    }
}
