package io.quorate.store;

import java.io.Serializable;
import java.util.HashSet;
import java.util.TreeMap;

/** The sums of those chunks of one {@link UnhashedFile} that a task has read. */
public final class ChunksRead implements Serializable {
    private static final long serialVersionUID = 1;

    final TreeMap<Long, byte[]> sums = new TreeMap<>();

    /** Of the open files that the chunks came from. */
    final HashSet<Stamp> stamps = new HashSet<>();

    public boolean isEmpty() {
        return sums.isEmpty();
    }
}
