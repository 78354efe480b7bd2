package io.quorate.api;

/** Receives one partition's keys in unsigned byte order, each once, with all of its values. */
@FunctionalInterface
public interface Reducer extends Lifecycle {
    /** The key is valid only during the call. Values that are left unread are skipped. */
    void reduce(Bytes key, Values values, Context context) throws Exception;
}
