package io.quorate.exchange;

import java.io.Serializable;
import java.util.BitSet;
import java.util.List;

/**
 * What one machine should copy early.
 *
 * @param holders those that may be asked, with this machine among them
 */
public record CopyPlan(List<Holder> holders, List<Feed> feeds) implements Serializable {
    public static final CopyPlan NONE = new CopyPlan(List.of(), List.of());

    /**
     * The outputs that were {@linkplain Exchange#offer offered} under one number.
     *
     * @param partitions those whose reduces are to run on this machine
     * @param grows whether more outputs are coming
     */
    public record Feed(long id, BitSet partitions, boolean grows) implements Serializable {}
}
