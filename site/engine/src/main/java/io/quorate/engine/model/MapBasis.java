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
 */
public record MapBasis(boolean reusable, List<ByteString> stripeStarts, ChunksRead chunks) implements Serializable {
    public static final MapBasis NONE = new MapBasis(false, List.of(), new ChunksRead());
}
