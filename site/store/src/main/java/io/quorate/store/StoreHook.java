package io.quorate.store;

import java.io.IOException;

/** Where the lab injects faults, through {@link ServiceLoader}. A production classpath has no implementation. */
public interface StoreHook {
    /** Before a file is created, and again before it is synced. A part's path ends at its index. */
    default void beforeWrite(String path) throws IOException {}

    /** May change a piece of a part that is on its way to a client. */
    default void served(byte[] bytes, int offset, int length) {}
}
