package io.quorate.store;

import java.io.IOException;
import java.util.List;
import java.util.ServiceLoader;

/** Where the lab injects faults, through {@link ServiceLoader}. A production classpath has no implementation. */
public interface StoreHook {
    List<StoreHook> INSTALLED = ServiceLoader.load(StoreHook.class, StoreHook.class.getClassLoader()).stream()
            .map(ServiceLoader.Provider::get)
            .toList();

    /** Before a file is created, and again before it is synced. A part's path ends at its index. */
    default void beforeWrite(String path) throws IOException {}

    /** May change a piece of a part that is on its way to a client. */
    default void served(byte[] bytes, int offset, int length) {}
}
