package io.quorate.api;

/** A reducer that asks for its keys instead of being called for each, as the reducers of other frameworks do. */
public interface PartitionReducer extends Reducer {
    /** Called once, in place of {@link #reduce}. Keys that are left unread are skipped. */
    void reducePartition(Keys keys, AdapterContext context) throws Exception;

    @Override
    default void reduce(Bytes key, Values values, Context context) {
        throw new UnsupportedOperationException("this reducer asks for its keys by itself");
    }
}
