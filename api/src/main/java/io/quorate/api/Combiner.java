package io.quorate.api;

/**
 * Folds the values that one task emitted under one key into a single value, before they are sent on.
 * It runs exactly once for each key that has two values or more in that task, and never otherwise,
 * whatever memory the task had.
 */
@FunctionalInterface
public interface Combiner {
    /** Appends the one value to {@code combined}, which is empty at the call. */
    void combine(Bytes key, Values values, BytesBuilder combined) throws Exception;
}
