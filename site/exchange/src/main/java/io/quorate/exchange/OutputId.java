package io.quorate.exchange;

import java.io.Serializable;

/**
 * Names what one attempt of one task wrote. No other attempt may ever have it, in any engine's life: kept outputs outlive
 * their engine, and a holder is asked by nothing else.
 *
 * @param owner what the outputs that are usually deleted together share: a number drawn at random for each job
 * @param serial tells the owner's outputs apart
 */
public record OutputId(long owner, long serial) implements Serializable, Comparable<OutputId> {
    private static final long ODD = 0x9E37_79B9_7F4A_7C15L;

    /** A record's own would give thousands of outputs one value. */
    @Override
    public int hashCode() {
        return Long.hashCode((owner * ODD + serial) * ODD);
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof OutputId id && owner == id.owner && serial == id.serial;
    }

    @Override
    public int compareTo(OutputId other) {
        return owner == other.owner ? Long.compare(serial, other.serial) : Long.compare(owner, other.owner);
    }
}
