package io.quorate.api;

/**
 * A mapper with a quicker way for usual lines. Any line may come in a batch or go to {@link #map}, so both must emit and
 * count the same for it, whatever came before. {@code quorate try} compares them.
 */
public interface BatchMapper extends Mapper {
    /**
     * Maps some hundred lines at most, best with {@link Context#emitAll}. No line is the current one, so it can neither
     * reject a line nor ask for its offset: it leaves such a line to {@link #map}.
     *
     * @param starts line {@code i} runs from {@code starts[i]} up to {@code starts[i + 1] - 1} in the text. Never change it
     * @param left all false at the call. Each line for which it is set goes to {@link #map} afterwards
     */
    void mapBatch(Bytes text, int[] starts, int count, boolean[] left, Context context) throws Exception;
}
