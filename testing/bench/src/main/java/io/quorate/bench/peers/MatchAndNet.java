package io.quorate.bench.peers;

import io.quorate.api.BatchReducer;
import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.PairWidth;
import io.quorate.api.Partitioner;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The settlement job's two reducers in one, which is right if all of a netting set is in one partition. */
final class MatchAndNet implements BatchReducer {
    /** A payment's key ends with its set. The key of the rejected lines is shorter. */
    private static final int SET_BYTES = 16;

    private final BatchReducer match;
    private final Reducer net;
    private final Map<Bytes, List<byte[]>> totals = new TreeMap<>();
    private final Emitter toNet = (set, value) ->
            totals.computeIfAbsent(set.copy(), unused -> new ArrayList<>()).add(value.toArray());

    private MatchAndNet(BatchReducer match, Reducer net) {
        this.match = match;
        this.net = net;
    }

    static Round round(Round match, Round net) {
        Partitioner bySet = (key, partitions) -> Partitioner.HASH.partition(
                new Bytes().viewPart(key, Math.max(0, key.length() - SET_BYTES), key.length()), partitions);
        return Round.of(() -> new MatchAndNet(
                        (BatchReducer) match.reducer().get(), net.reducer().get()))
                .combinedBy(match.combiner().orElseThrow())
                .partitionedBy(bySet);
    }

    @Override
    public void reduce(Bytes key, Values values, Context context) throws Exception {
        match.reduce(key, values, toNet);
    }

    @Override
    public PairWidth width() {
        return match.width();
    }

    @Override
    public void reduceBatch(long[] words, int pairs, Context context) throws Exception {
        match.reduceBatch(words, pairs, toNet);
    }

    @Override
    public void finish(Context context) throws Exception {
        match.finish(toNet);
        IteratedValues<byte[]> values = IteratedValues.ofArrays();
        for (Map.Entry<Bytes, List<byte[]>> set : totals.entrySet()) {
            net.reduce(set.getKey(), values.of(set.getValue()), context);
        }
    }
}
