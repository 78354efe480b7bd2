package io.quorate.engine.spark;

import com.google.common.primitives.ImmutableIntArray;
import java.io.Serializable;

/**
 * The shuffles whose files must stay, by the numbers that Spark puts into the files' names. The driver repeats this in answer
 * to every heartbeat, so a lost answer does no harm.
 *
 * @param last the highest number so far; a shuffle with a higher one is newer than this answer
 */
record LiveShuffles(int last, ImmutableIntArray numbers) implements Serializable {
    static final LiveShuffles NONE = new LiveShuffles(-1, ImmutableIntArray.of());

    boolean isDeleted(int shuffle) {
        return shuffle <= last && !numbers.contains(shuffle);
    }
}
