package io.quorate.kernel;

import static java.util.Objects.requireNonNull;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.PartitionReducer;
import io.quorate.api.Reducer;
import io.quorate.api.Values;
import java.util.function.Supplier;

/**
 * The last round of a job that declares stripes, however many it has. Each key gets a new reducer, which may emit only
 * while it reduces. So no running total, top ten or header can depend on where the stripes are cut.
 */
final class ReducerPerKey implements Reducer {
    private final Supplier<? extends Reducer> reducers;
    private final PartWriter part;
    private boolean hadKey;

    ReducerPerKey(Supplier<? extends Reducer> reducers, PartWriter part) {
        this.reducers = reducers;
        this.part = part;
    }

    @Override
    public void reduce(Bytes key, Values values, Context unused) throws Exception {
        hadKey = true;
        run(key, values);
    }

    /** A reducer is started and finished even if there is no key, so that it can show its counters. It adds nothing to them, since the number of empty partitions depends on the stripes. */
    @Override
    public void finish(Context unused) throws Exception {
        if (!hadKey) {
            part.ignoreCounts();
            run(null, null);
        }
    }

    private void run(Bytes key, Values values) throws Exception {
        part.acceptPairs(false);
        Reducer reducer = requireNonNull(reducers.get(), "the plan supplied no reducer");
        if (reducer instanceof PartitionReducer) {
            throw new IllegalArgumentException(
                    "a PartitionReducer sees keys of several stripes: leave out Plan.stripedBy");
        }
        try (AutoCloseable unused = reducer::close) {
            reducer.start(part);
            if (key != null) {
                part.acceptPairs(true);
                reducer.reduce(key, values, part);
                part.acceptPairs(false);
            }
            reducer.finish(part);
        }
    }
}
