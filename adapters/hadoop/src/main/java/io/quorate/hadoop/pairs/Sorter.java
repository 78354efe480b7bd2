package io.quorate.hadoop.pairs;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import java.util.ArrayList;
import java.util.List;
import java.util.PriorityQueue;

/**
 * Sorts any number of pairs inside a task, for what the kernel does not do: a job's own order of keys, and a combiner
 * that may emit anything. The result depends only on the multiset of pairs.
 */
public final class Sorter implements AutoCloseable {
    /** Fixed, so that even a comparator that contradicts itself gives the same order on every machine. */
    private static final long BATCH_BYTES = 32 << 20;

    private final SortHost context;
    private final KeyOrder order;
    private final long batchBytes;
    private final Batch batch;
    private final List<Run> runs = new ArrayList<>();
    private SpillFile spills;

    public Sorter(AdapterContext context, KeyOrder order) {
        this(context, order, BATCH_BYTES);
    }

    public Sorter(SortHost context, KeyOrder order) {
        this(context, order, BATCH_BYTES);
    }

    Sorter(AdapterContext context, KeyOrder order, long batchBytes) {
        this(SortHost.of(context), order, batchBytes);
    }

    private Sorter(SortHost context, KeyOrder order, long batchBytes) {
        this.context = context;
        this.order = order;
        this.batchBytes = batchBytes;
        this.batch = new Batch(order);
    }

    public void add(Bytes key, Bytes value) {
        batch.add(key, value);
        if (batch.heldBytes() >= batchBytes) {
            if (spills == null) {
                spills = new SpillFile(context);
            }
            runs.add(spills.write(batch.sort(context::progress)));
            batch.clear();
        }
    }

    /** Adds them all, and returns everything in order. */
    public Pairs sort(Pairs pairs) {
        while (pairs.next()) {
            add(pairs.key(), pairs.value());
        }
        return sorted();
    }

    /** Call once, and add nothing afterwards. */
    public Pairs sorted() {
        runs.add(batch.sort(context::progress));
        return new Merge();
    }

    @Override
    public void close() {
        if (spills != null) {
            spills.close();
        }
    }

    private int compare(Run left, Run right) {
        return order.comparePairs(
                left.array, left.start, left.keyEnd, left.end, right.array, right.start, right.keyEnd, right.end);
    }

    private final class Merge implements Pairs {
        private final PriorityQueue<Run> waiting = new PriorityQueue<>(Sorter.this::compare);
        private final Bytes key = new Bytes();
        private final Bytes value = new Bytes();
        private Run current;

        Merge() {
            runs.stream().filter(Run::advance).forEach(waiting::add);
        }

        @Override
        public boolean next() {
            context.progress();
            if (current != null && --current.copies > 0) {
                return true;
            }
            if (current == null || !current.advance()) {
                current = waiting.poll();
            } else if (!waiting.isEmpty() && compare(current, waiting.peek()) > 0) {
                Run overtaken = current;
                current = waiting.poll();
                waiting.add(overtaken);
            }
            return current != null;
        }

        @Override
        public Bytes key() {
            return key.view(current.array, current.start, current.keyEnd - current.start);
        }

        @Override
        public Bytes value() {
            return value.view(current.array, current.keyEnd, current.end - current.keyEnd);
        }
    }
}
