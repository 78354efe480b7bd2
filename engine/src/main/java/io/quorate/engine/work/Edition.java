package io.quorate.engine.work;

import com.google.protobuf.ByteString;
import java.io.Serializable;
import java.util.List;

/**
 * Exactly one attempt of every task of a round. A reduce reads the edition that it was started with
 * and nothing else, so what it consumed is known however many outputs are replaced meanwhile.
 *
 * @param version how many outputs of the round had been replaced by different ones
 */
public record Edition(int version, ByteString lineage, List<Source> sources) implements Serializable {
    public static final Edition EMPTY = new Edition(0, ByteString.EMPTY, List.of());

    /** One bundle's shuffle file, and those of its tasks, in ascending order, that belong to the edition. */
    public record Source(Machine holder, long bundle, List<Integer> tasks) implements Serializable {}

    private Object writeReplace() {
        return new PackedEdition(this);
    }
}
