package io.quorate.protocol.simulation;

import io.quorate.protocol.wire.TaskResult;

/**
 * What an engine keeps of a successful attempt.
 *
 * @param error what makes it wrong, or 0
 * @param spoiledPartitions the partitions of the next round whose segments are wrong, as bits modulo 64
 * @param inputError what was wrong with the segments that it read, or 0
 */
record Output(TaskResult result, Machine machine, long error, long spoiledPartitions, long inputError) {

    long errorIn(int partition) {
        return ((spoiledPartitions >>> partition) & 1) == 0 ? 0 : error;
    }
}
