package io.quorate.hadoop.task;

import java.lang.reflect.Field;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.FileSystem;
import org.apache.hadoop.io.WritableComparator;
import org.apache.hadoop.io.WritableFactories;
import org.apache.hadoop.util.ReflectionUtils;

/**
 * Hadoop expects a JVM to end with its task, and holds on to classes for ever. An engine runs for months. The private
 * fields are those of the Hadoop that is shipped with this very jar.
 */
final class HadoopStatics {
    private static final List<Map<?, ?>> BY_CLASS = List.of(
            (Map<?, ?>) read(ReflectionUtils.class, "CONSTRUCTOR_CACHE"),
            (Map<?, ?>) read(WritableComparator.class, "comparators"),
            (Map<?, ?>) read(WritableFactories.class, "CLASS_TO_FACTORY"));

    private HadoopStatics() {}

    /** It only tidies statistics that nobody reads, and would keep all of the job's classes alive. */
    static void endBackgroundThread() {
        ((Thread) read(FileSystem.Statistics.class, "STATS_DATA_CLEANER")).interrupt();
    }

    static void forgetClassesOf(ClassLoader loader) {
        BY_CLASS.forEach(map -> map.keySet().removeIf(type -> loader.equals(((Class<?>) type).getClassLoader())));
    }

    private static Object read(Class<?> type, String name) {
        try {
            Field field = type.getDeclaredField(name);
            field.setAccessible(true);
            return field.get(null);
        } catch (ReflectiveOperationException e) {
            throw new IllegalStateException("this Hadoop is not the one that the adapter was written for", e);
        }
    }
}
