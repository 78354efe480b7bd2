package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.Partitioner;
import java.io.IOException;
import java.util.List;

/** The context of a task that feeds a round: sorts what is emitted, and spills what does not fit. */
final class Collector extends TaskContext {
    private final Partitioner partitioner;
    private final int partitions;
    private final SortBuffer buffer;
    private final Spills spills;

    Collector(Task task, Partitioner partitioner, int partitions, long memoryBytes) {
        super(task);
        this.partitioner = partitioner;
        this.partitions = partitions;
        this.buffer = new SortBuffer(task.workspace(), partitions, memoryBytes - task.mergeBytes());
        this.spills = new Spills(task, task.mergeBytes());
        task.onClose(buffer::clear);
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
            buffer.add(partition, key, value);
            if (buffer.isFull()) {
                spills.add(buffer.sort());
                buffer.clear();
            }
        } catch (Throwable thrown) {
            throw task.blame().onMachine(thrown);
        }
    }

    /** All that was emitted. */
    Run sorted() throws IOException {
        return spills.mergeWith(List.of(buffer.sort()));
    }
}
