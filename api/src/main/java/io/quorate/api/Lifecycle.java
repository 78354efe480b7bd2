package io.quorate.api;

/** What mappers and reducers have in common: each serves one task, on one thread. */
public interface Lifecycle {
    /** Called before the first line or key, even if there is none. */
    default void start(Context context) throws Exception {}

    /** Called after the last line or key, unless the task has failed. May still emit. */
    default void finish(Context context) throws Exception {}

    /** Called last, however the task ends, to release what {@link #start} acquired. */
    default void close() throws Exception {}
}
