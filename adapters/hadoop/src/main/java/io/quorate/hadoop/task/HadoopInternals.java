package io.quorate.hadoop.task;

import java.lang.reflect.Field;

/** Reaches private fields of the Hadoop that is shipped with this very jar. */
final class HadoopInternals {
    private HadoopInternals() {}

    static void write(Class<?> type, String name, Object owner, Object value) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            field.set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this Hadoop is not the one that the adapter was written for", e);
        }
    }
}
