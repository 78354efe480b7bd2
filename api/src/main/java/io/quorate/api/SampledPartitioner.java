package io.quorate.api;

import java.util.List;

/** A first round's partitioner that is replaced by one fitted to a fixed sample of the mapper's keys. */
public interface SampledPartitioner extends Partitioner {
    /** The sample is sorted, and the same in every process. */
    Partitioner fit(List<Bytes> sample, int partitions);
}
