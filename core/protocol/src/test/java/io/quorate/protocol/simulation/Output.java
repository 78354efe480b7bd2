package io.quorate.protocol.simulation;

import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.TaskResult;
import java.util.List;

/**
 * What an engine keeps of a successful attempt.
 *
 * @param error what makes it wrong, or 0
 * @param spoiledPartitions the partitions of the next round whose segments are wrong, as bits. Of more than 64
 *     partitions, they are counted from a place that the error chooses; -1 is always all
 * @param inputError what was wrong with the segments that it read, or 0
 */
record Output(
        TaskResult result,
        List<Counter> counters,
        Machine machine,
        long error,
        long spoiledPartitions,
        long inputError) {

    long errorIn(int partition, int partitions) {
        if (error == 0 || spoiledPartitions == -1) {
            return error;
        }
        int bit = partitions <= Long.SIZE ? partition : Math.floorMod(partition - error, partitions);
        return bit < Long.SIZE && ((spoiledPartitions >>> bit) & 1) != 0 ? error : 0;
    }
}
