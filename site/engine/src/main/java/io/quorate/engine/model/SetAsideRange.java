package io.quorate.engine.model;

import io.quorate.exchange.OutputId;
import java.io.Serializable;

/**
 * Names the records that one map set aside for one stripe.
 *
 * @param task the number that the map had in that job
 * @param owner of that job's outputs
 */
public record SetAsideRange(int job, long run, int stripe, int task, long owner, long lengthBytes)
        implements Serializable {
    /** The job of all records that an executor has found on its disks. */
    public static final int INHERITED = -1;

    private static final int STRIPE_BITS = 8;

    /** No stripe has so high a number. */
    public static final int STRIPE_LIMIT = 1 << STRIPE_BITS;

    /** Of their output in the exchange. Its serial is negative. */
    public OutputId id() {
        return new OutputId(owner, ~(run << Integer.SIZE | (long) task << STRIPE_BITS | stripe));
    }

    /** The output of the attempt that set these records aside. */
    public static OutputId outputBeside(OutputId records) {
        long serial = ~records.serial();
        return Assignment.outputOf(records.owner(), serial >> Integer.SIZE, (int) serial >>> STRIPE_BITS);
    }

    public SetAsideRange inherited() {
        return new SetAsideRange(INHERITED, run, stripe, task, owner, lengthBytes);
    }
}
