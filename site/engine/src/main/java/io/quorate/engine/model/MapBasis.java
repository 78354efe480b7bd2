package io.quorate.engine.model;

import com.google.protobuf.ByteString;
import io.quorate.store.ChunksRead;
import java.io.Serializable;
import java.util.List;

/**
 * What a map's output follows from, besides the job's specification.
 *
 * @param reusable whether that is only the starts of the stripes and the files of its splits
 * @param chunks what it has read of its file, if that had no digest yet
 * @param setAside what it has set aside from the same read
 */
public record MapBasis(boolean reusable, List<ByteString> stripeStarts, ChunksRead chunks, List<SetAsideRange> setAside)
        implements Serializable {
    public static final MapBasis NONE = new MapBasis(false, List.of(), new ChunksRead());

    public MapBasis(boolean reusable, List<ByteString> stripeStarts, ChunksRead chunks) {
        this(reusable, stripeStarts, chunks, List.of());
    }

    public MapBasis with(List<SetAsideRange> ranges) {
        return new MapBasis(reusable, stripeStarts, chunks, ranges);
    }
}
