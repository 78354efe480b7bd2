package io.quorate.api;

import static java.util.Objects.requireNonNull;

import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Supplier;

/**
 * One reduce round, and how pairs reach it. Immutable; start with {@link #of}.
 *
 * @param reducer makes a reducer for each task
 * @param combiner makes a combiner for each task that feeds this round
 * @param fixedPartitions empty if the submitter chooses
 * @param sorted whether partitions are ranges of keys, in which case the partitioner is not used
 */
public record Round(
        Supplier<? extends Reducer> reducer,
        Optional<Supplier<? extends Combiner>> combiner,
        OptionalInt fixedPartitions,
        Partitioner partitioner,
        boolean sorted) {

    public Round {
        requireNonNull(reducer, "reducer");
        requireNonNull(combiner, "combiner");
        requireNonNull(partitioner, "partitioner");
        if (fixedPartitions.orElse(1) < 1) {
            throw new IllegalArgumentException("a round needs a partition at least, not " + fixedPartitions.getAsInt());
        }
    }

    /** A round that spreads keys by their hash, over as many partitions as the submitter asks for. */
    public static Round of(Supplier<? extends Reducer> reducer) {
        return new Round(reducer, Optional.empty(), OptionalInt.empty(), Partitioner.HASH, false);
    }

    public Round combinedBy(Supplier<? extends Combiner> newCombiner) {
        return new Round(reducer, Optional.of(newCombiner), fixedPartitions, partitioner, sorted);
    }

    public Round inPartitions(int partitions) {
        return new Round(reducer, combiner, OptionalInt.of(partitions), partitioner, sorted);
    }

    public Round partitionedBy(Partitioner newPartitioner) {
        return new Round(reducer, combiner, fixedPartitions, newPartitioner, false);
    }

    /**
     * Makes every key of a partition smaller than every key of the next. The ranges are balanced by
     * running the mapper on a fixed sample of the dataset, so only the first round can have them.
     */
    public Round partitionedByRange() {
        return new Round(reducer, combiner, fixedPartitions, partitioner, true);
    }
}
