package io.quorate.engine;

import io.quorate.store.StoreHooks;
import java.util.Optional;
import java.util.ServiceLoader;

/** The hook on the classpath, if any. As with {@link StoreHooks}, a field of the interface could deadlock class initialisation. */
public final class TaskHooks {
    public static final Optional<TaskHook> INSTALLED =
            ServiceLoader.load(TaskHook.class, TaskHook.class.getClassLoader()).findFirst();

    private TaskHooks() {}
}
