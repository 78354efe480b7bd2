package io.quorate.engine.task;

import io.quorate.api.BatchMapper;
import io.quorate.api.BatchReducer;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Mapper;
import io.quorate.api.PairForm;
import io.quorate.api.PairWidth;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import io.quorate.api.Values;

/**
 * A job whose result nobody reads, in shapes that between them take the kernel down its usual paths. Compiled code is
 * thrown away when it first meets a path that it has not seen. It is loaded from a jar like anyone's job, which holds
 * this one class file: so it may use the job API and the JDK only, and have no nested class.
 */
public final class WarmUpJob implements Job, BatchMapper, BatchReducer {
    static final String SHAPE = "shape";
    static final int SHAPES = 3;

    static final int SETS = 8192;
    private static final int WORDS = 5;

    private final BytesBuilder recordKey = new BytesBuilder();
    private final BytesBuilder recordValue = new BytesBuilder();
    private long[] batch = new long[WORDS];

    @Override
    public Plan plan(Parameters parameters) {
        Round sums = Round.of(WarmUpJob::sumsBySet);
        Plan first = switch ((int) parameters.getLong(SHAPE, 0)) {
            case 0 ->
                Plan.map(WarmUpJob::new)
                        .stripedBy((line, set) -> set.appendLong(0).appendLong(setOf(line.longAt(0))))
                        .reduce(Round.of(WarmUpJob::new)
                                .packedAs(PairForm.of(width())
                                        .withFewValues(16, 21)
                                        .withFewValues(21, 27)
                                        .withFewValues(27, 32)
                                        .withFewValues(32, 36))
                                .combinedBy(() -> WarmUpJob::combine)
                                .stripedBy(new StripeKey.Within(2 * Long.BYTES, 4 * Long.BYTES))
                                .partitionedBy(
                                        (Partitioner.Spreading) (key, count) -> Math.floorMod(key.longAt(0), count)));
            case 1 -> Plan.map(WarmUpJob::words).reduce(sums.combinedBy(() -> WarmUpJob::combine));
            default -> Plan.map(WarmUpJob::lines).reduce(sums.partitionedByRange());
        };
        return first.reduce(sums).regroupable();
    }

    private static long setOf(long startOfLine) {
        return Math.floorMod(startOfLine, SETS - 1);
    }

    @Override
    public PairWidth width() {
        return new PairWidth(WORDS - 1, 1);
    }

    /** Keys of one length, most of which occur once in a map and in a few maps. */
    @Override
    public void mapBatch(Bytes text, int[] starts, int count, boolean[] left, Context context) {
        batch = batch.length < WORDS * count ? new long[WORDS * count] : batch;
        int pairs = 0;
        for (int line = 0; line < count; line++) {
            left[line] = isRare(text.longAt(starts[line]));
            if (!left[line]) {
                put(text.longAt(starts[line]), WORDS * pairs++);
            }
        }
        context.emitAll(width(), batch, pairs);
    }

    /** A rare line gives a pair of another width. */
    @Override
    public void map(Bytes line, Context context) {
        if (isRare(line.longAt(0))) {
            recordKey
                    .clear()
                    .appendLong(line.hash())
                    .appendLong(0)
                    .appendLong(0)
                    .appendLong(setOf(line.longAt(0)));
            context.emit(recordKey.append(0), line);
        } else {
            put(line.longAt(0), 0);
            context.emitAll(width(), batch, 1);
        }
    }

    private static boolean isRare(long startOfLine) {
        return startOfLine % 509 == 0;
    }

    private void put(long startOfLine, int at) {
        batch[at] = recordKey.clear().appendLong(startOfLine).hash();
        batch[at + 3] = setOf(startOfLine);
    }

    @Override
    public void reduceBatch(long[] words, int pairs, Context context) {
        for (int at = 0; at < WORDS * pairs; at += WORDS) {
            if (words[at] >>> 60 == 0) {
                context.emit(
                        recordKey.clear().appendLong(0).appendLong(words[at + 3]),
                        recordValue.clear().appendVarint(words[at + 3]));
            }
        }
    }

    @Override
    public void reduce(Bytes key, Values values, Context context) {
        sum(values);
    }

    /** Short keys, which repeat. */
    private static Mapper words() {
        Bytes word = new Bytes();
        Bytes one = new BytesBuilder().append(1);
        return (line, context) -> {
            context.emit(word.viewPart(line, 0, 2), one);
            context.emit(word.viewPart(line, 2, 3 + line.length() % 11), one);
        };
    }

    /** Long keys of any length, without a combiner. */
    private static Mapper lines() {
        Bytes start = new Bytes();
        return (line, context) -> context.emit(line, start.viewPart(line, 0, line.length() % 16));
    }

    private static void combine(Bytes key, Values values, BytesBuilder combined) {
        combined.appendLong(sum(values));
    }

    private static Reducer sumsBySet() {
        BytesBuilder set = new BytesBuilder();
        BytesBuilder total = new BytesBuilder();
        return (key, values, context) -> {
            long sum = sum(values);
            long hash = key.hash();
            // As in most jobs, far less comes out of a round than went in.
            if (hash >>> 60 == 0) {
                context.emit(
                        set.clear().appendLong(0).appendLong(hash % SETS),
                        total.clear().appendVarint(sum));
            }
        };
    }

    private static long sum(Values values) {
        long sum = 0;
        while (values.next()) {
            sum += values.value().length();
        }
        return sum;
    }
}
