package io.quorate.engine.task;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.ValidatingMapper;
import io.quorate.api.Values;
import java.util.function.ToLongFunction;

/**
 * A job whose result nobody reads, in shapes that between them take the kernel down its usual paths. Compiled code is
 * thrown away when it first meets a path that it has not seen. It is loaded from a jar like anyone's job, which holds
 * this one class file: so it may use the job API and the JDK only, and have no nested class.
 */
public final class WarmUpJob implements Job, ValidatingMapper {
    static final String SHAPE = "shape";
    static final int SHAPES = 3;

    private static final int SETS = 8192;

    private final BytesBuilder recordKey = new BytesBuilder();
    private final BytesBuilder recordValue = new BytesBuilder();

    @Override
    public Plan plan(Parameters parameters) {
        Round sums = Round.of(() -> sumsBySet(key -> key.hash() % SETS));
        Plan first = switch ((int) parameters.getLong(SHAPE, 0)) {
            case 0 ->
                Plan.map(WarmUpJob::new)
                        .stripedBy((line, set) -> set.appendLong(0).appendLong(setOf(line)))
                        .reduce(Round.of(() -> sumsBySet(key -> key.longAt(2 * Long.BYTES)))
                                .combinedBy(() -> WarmUpJob::combine)
                                .stripedBy((key, set) -> set.appendLong(0).appendLong(key.longAt(2 * Long.BYTES)))
                                .partitionedBy(
                                        (Partitioner.Spreading) (key, count) -> Math.floorMod(key.longAt(0), count)));
            case 1 -> Plan.map(WarmUpJob::words).reduce(sums.combinedBy(() -> WarmUpJob::combine));
            default -> Plan.map(WarmUpJob::lines).reduce(sums.partitionedByRange());
        };
        return first.reduce(sums).regroupable();
    }

    private static long setOf(Bytes line) {
        return Math.floorMod(line.longAt(0), SETS - 1);
    }

    @Override
    public boolean isValid(Bytes line) {
        return line.length() % 64 != 0;
    }

    /** Keys of one length, most of which occur once in a map and in a few maps. */
    @Override
    public void mapValid(Bytes line, Context context) {
        long hash = recordKey.clear().appendLong(line.longAt(0)).hash();
        recordKey
                .clear()
                .appendLong(hash)
                .appendLong(~hash)
                .appendLong(setOf(line))
                .appendLong(0);
        context.emit(recordKey, recordValue.clear().appendLong(line.length() % 4));
    }

    @Override
    public void mapInvalid(Bytes line, Context context) {}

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

    private static Reducer sumsBySet(ToLongFunction<Bytes> setOfKey) {
        BytesBuilder set = new BytesBuilder();
        BytesBuilder total = new BytesBuilder();
        return (key, values, context) -> {
            long sum = sum(values);
            long hash = key.hash();
            // As in most jobs, far less comes out of a round than went in.
            if (hash >>> 60 == 0) {
                context.emit(
                        set.clear().appendLong(0).appendLong(setOfKey.applyAsLong(key)),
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
