package io.quorate.api;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/** Chooses a key's partition. All tasks in a process share one, so it must keep no state. */
@FunctionalInterface
public interface Partitioner {
    Partitioner HASH = (key, partitions) -> (int) (((key.hash() >>> 32) * partitions) >>> 32);

    /** Returns a number from 0 to {@code partitions - 1}. */
    int partition(Bytes key, int partitions);

    /**
     * One that only spreads the keys evenly, so that no reducer relies on which of them it puts together. Stripes part
     * such keys, so a {@link Plan#stripedBy striped} job can have no other.
     */
    @FunctionalInterface
    interface Spreading extends Partitioner {}

    /**
     * Marks the class of a spreading one that mixes {@link Parameters#SEED} in, so that whoever writes the input cannot aim it at one partition.
     * It gets a seed only in the first round of a {@link Plan#regroupable} job, whose result the seed cannot change.
     */
    @Retention(RetentionPolicy.RUNTIME)
    @Target(ElementType.TYPE)
    @interface Seeded {}
}
