package io.quorate.store;

import java.util.List;
import java.util.ServiceLoader;

/**
 * The hooks on the classpath. The list must not be a field of {@link StoreHook}: initialising a hook initialises that
 * interface, so a thread that began with the hook and a thread that began with the list would wait for each other.
 */
public final class StoreHooks {
    public static final List<StoreHook> INSTALLED =
            ServiceLoader.load(StoreHook.class, StoreHook.class.getClassLoader()).stream()
                    .map(ServiceLoader.Provider::get)
                    .toList();

    private StoreHooks() {}
}
