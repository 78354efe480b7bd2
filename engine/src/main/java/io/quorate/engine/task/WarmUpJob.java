package io.quorate.engine.task;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Job;
import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.Values;

/**
 * A job whose result nobody reads, in shapes that between them take the kernel down its usual paths. Compiled code is
 * thrown away when it first meets a path that it has not seen. It is loaded from a jar like anyone's job, which holds
 * this one class file: so it may use the job API and the JDK only, and have no nested class.
 */
public final class WarmUpJob implements Job {
    static final String SHAPE = "shape";
    static final int SHAPES = 3;

    private static final int SETS = 8192;

    @Override
    public Plan plan(Parameters parameters) {
        Round sums = Round.of(WarmUpJob::sumsBySet);
        Plan first = switch ((int) parameters.getLong(SHAPE, 0)) {
            case 0 ->
                Plan.map(WarmUpJob::records)
                        .reduce(sums.combinedBy(() -> WarmUpJob::combine)
                                .partitionedBy((key, count) -> Math.floorMod(key.longAt(0), count)));
            case 1 -> Plan.map(WarmUpJob::words).reduce(sums.combinedBy(() -> WarmUpJob::combine));
            default -> Plan.map(WarmUpJob::lines).reduce(sums.partitionedByRange());
        };
        return first.reduce(Round.of(WarmUpJob::sumsBySet));
    }

    /** Keys of one length, most of which occur once in a map and in a few maps. */
    private static Mapper records() {
        BytesBuilder key = new BytesBuilder();
        BytesBuilder value = new BytesBuilder();
        Bytes start = new Bytes();
        return (line, context) -> {
            long hash = start.viewPart(line, 0, Long.BYTES).hash();
            key.clear()
                    .appendLong(hash)
                    .appendLong(~hash)
                    .appendLong(hash % SETS)
                    .appendLong(0);
            context.emit(key, value.clear().appendLong(line.length() % 4));
        };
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
