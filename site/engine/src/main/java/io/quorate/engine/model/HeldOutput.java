package io.quorate.engine.model;

import java.io.Serializable;

/**
 * What a run has in memory when it is about to write.
 *
 * @param blocks how many it would write
 * @param roomBytes how much more may wait on its machine
 */
public record HeldOutput(long bytes, int blocks, long roomBytes) implements Serializable {
    /** A disk reads blocks of this size at nearly its full speed. */
    private static final long LARGE_BLOCK_BYTES = 256 * 1024;

    public static boolean makesLargeBlocks(long bytes, int blocks) {
        return bytes >= blocks * LARGE_BLOCK_BYTES;
    }
}
