package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/**
 * The splits that a task's JVM has opened, by their handles. Each holds a buffer, and a task may open thousands without saying
 * which it is done with. So only those that were used last stay open, and any other is opened again when it is needed.
 */
final class OpenSplits {
    /** Their buffers take 16 MiB. */
    static final int MOST_OPEN = 64;

    private final List<Supplier<RawSplit>> openers = new ArrayList<>();
    private final BitSet mustBeText = new BitSet();

    /** Least recently used first. */
    private final Map<Integer, RawSplit> open = new LinkedHashMap<>(MOST_OPEN, 0.75f, true);

    /** Returns the new split's handle. */
    int add(Supplier<RawSplit> opener) {
        openers.add(opener);
        return openers.size() - 1;
    }

    RawSplit get(int handle) {
        RawSplit split = open.get(handle);
        if (split == null) {
            if (open.size() == MOST_OPEN) {
                open.remove(open.keySet().iterator().next());
            }
            split = openers.get(handle).get();
            if (mustBeText.get(handle)) {
                split.requireText();
            }
            open.put(handle, split);
        }
        return split;
    }

    void requireText(int handle) {
        get(handle).requireText();
        mustBeText.set(handle);
    }
}
