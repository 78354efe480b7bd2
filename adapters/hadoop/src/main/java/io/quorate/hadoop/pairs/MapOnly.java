package io.quorate.hadoop.pairs;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Partitioner;
import java.util.function.BiConsumer;

/**
 * Carries the finished records of a job without reducers through the one round that every job has. Each is the value
 * of a key that starts with its map's number, so a map's records stay together in one part.
 */
public final class MapOnly {
    /** Set to true, it keeps records in the order of their emission, which must then be the same at every site. */
    public static final String KEEP_ORDER = "quorate.keep.order";

    public static final Partitioner PARTITIONER = (key, partitions) -> (int) ((key.longAt(0) >>> 40) % partitions);

    private final BiConsumer<Bytes, Bytes> sink;
    private final BytesBuilder key = new BytesBuilder();
    private final boolean keepOrder;

    /** The map's number in the upper 24 bits, the record's in the lower 40. */
    private long place;

    public MapOnly(AdapterContext context, int map, boolean keepOrder) {
        this(context::emit, map, keepOrder);
    }

    public MapOnly(BiConsumer<Bytes, Bytes> sink, int map, boolean keepOrder) {
        this.sink = sink;
        this.keepOrder = keepOrder;
        this.place = (long) map << 40;
    }

    public void emit(Bytes record) {
        sink.accept(key.clear().appendLong(keepOrder ? place++ : place), record);
    }
}
