package io.quorate.hadoop.task;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.io.WritableFactories;
import org.apache.hadoop.util.ReflectionUtils;

/**
 * Reaches private fields of the Hadoop that is shipped with this very jar. Hadoop expects a JVM to end with its task, and
 * holds on to classes for ever, where a child JVM runs many tasks.
 */
final class HadoopInternals {
    private static final String OTHER_HADOOP = "this Hadoop is not the one that the adapter was written for";
    private static final List<Map<?, ?>> BY_CLASS = List.of(
            (Map<?, ?>) read(ReflectionUtils.class, "CONSTRUCTOR_CACHE"),
            (Map<?, ?>) read(WritableComparator.class, "comparators"),
            (Map<?, ?>) read(WritableFactories.class, "CLASS_TO_FACTORY"));

    private HadoopInternals() {}

    /** It only tidies statistics that nobody reads, and would keep all of the job's classes alive. */
    static void endBackgroundThread() {
        ((Thread) read(FileSystem.Statistics.class, "STATS_DATA_CLEANER")).interrupt();
    }

    static void forgetClassesOf(ClassLoader loader) {
        BY_CLASS.forEach(map -> map.keySet().removeIf(type -> loader.equals(((Class<?>) type).getClassLoader())));
    }

    static void write(Class<?> type, String name, Object owner, Object value) {
        try {
            field(type, name).set(owner, value);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(OTHER_HADOOP, e);
        }
    }

    private static Object read(Class<?> type, String name) {
        try {
            return field(type, name).get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException(OTHER_HADOOP, e);
        }
    }

    private static Field field(Class<?> type, String name) throws NoSuchFieldException {
        Field field = type.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }
}
