package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import com.google.common.collect.Sets;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.platform.commons.support.HierarchyTraversalMode;
import org.junit.platform.commons.support.ModifierSupport;
import org.junit.platform.commons.support.ReflectionSupport;

/** An engine runs a job until it is closed, however far ahead of all other sites it is. Counters must not fill its heap. */
class KeptCountersTest {
    private final FakeSpark spark = new FakeSpark();

    /** Each of these tasks has 90 KB of counters. */
    @Test
    void aJobWithTooManyTakesLessThanThirtyOfItsTasksWould() {
        assertThat(bytesKeptFor(400, KeptCountersTest::tooMany)).isLessThan(30 * 90_000);
    }

    @Test
    void asManyAsHadoopAllowsTakeUnderAKilobyteForEachTask() {
        assertThat(bytesKeptFor(400, KeptCountersTest::ordinary)).isLessThan(400 * 1_000);
    }

    @Test
    void aRepeatedReportHasTheSameCountersAndComputesNothing() {
        run(spark, 40, KeptCountersTest::ordinary);
        spark.events.clear();

        spark.run(IntStream.range(0, 40).toArray());

        assertThat(spark.computed()).isEmpty();
        assertThat(spark.attempts())
                .hasSize(40)
                .allSatisfy(attempt -> assertThat(attempt.getCountersList()).isEqualTo(ordinary(attempt.getTask())));
    }

    @Test
    void aTaskWhoseCountersWereDroppedIsComputedAgain() {
        run(spark, 40, KeptCountersTest::tooMany);
        List<Integer> order = spark.computed();
        int first = order.get(0);
        int last = order.get(39);
        spark.events.clear();

        spark.run(first, last);

        assertThat(spark.computed()).containsExactly(last);
        assertThat(spark.attempts())
                .extracting(Attempt::getCountersList)
                .containsExactly(tooMany(first), tooMany(last));
    }

    private static long bytesKeptFor(int maps, IntFunction<List<Counter>> counters) {
        return bytesOfPlanner(maps, counters) - bytesOfPlanner(maps, task -> List.of());
    }

    private static long bytesOfPlanner(int maps, IntFunction<List<Counter>> counters) {
        FakeSpark spark = new FakeSpark();
        run(spark, maps, counters);
        return bytesOf(spark.planner, Sets.newIdentityHashSet());
    }

    /** Roughly, and the same on every run. The JDK's own fields are closed, so its classes are measured from outside. */
    private static long bytesOf(Object object, Set<Object> seen) {
        if (object == null || !seen.add(object)) {
            return 0;
        }
        if (object instanceof String text) {
            return 40L + text.length();
        } else if (object instanceof byte[] bytes) {
            return 16L + bytes.length;
        }
        return 16
                + referencesOf(object)
                        .mapToLong(next -> 4 + bytesOf(next, seen))
                        .sum();
    }

    private static Stream<?> referencesOf(Object object) {
        if (object instanceof Collection<?> collection) {
            return collection.stream();
        } else if (object instanceof Map<?, ?> map) {
            return Stream.concat(map.keySet().stream(), map.values().stream());
        } else if (object instanceof Optional<?> optional) {
            return optional.stream();
        }
        return ReflectionSupport.streamFields(
                        object.getClass(),
                        field -> ModifierSupport.isNotStatic(field)
                                && !field.getType().isPrimitive()
                                && field.trySetAccessible(),
                        HierarchyTraversalMode.TOP_DOWN)
                .map(field ->
                        ReflectionSupport.tryToReadFieldValue(field, object).getOrThrow(IllegalStateException::new));
    }

    private static void run(FakeSpark spark, int maps, IntFunction<List<Counter>> counters) {
        spark.counters = counters;
        spark.join("a1", 4);
        spark.open(maps, 1);
        spark.run(IntStream.range(0, maps).toArray());
        assertThat(spark.computed()).hasSize(maps);
    }

    private static List<Counter> tooMany(int task) {
        return IntStream.range(0, 256)
                .mapToObj(index -> counter(task + "/" + index, 256, 1))
                .toList();
    }

    private static List<Counter> ordinary(int task) {
        return IntStream.range(0, 120)
                .mapToObj(
                        index -> counter("name " + index, 40, index == 0 ? Long.MIN_VALUE : (task - 9) * 999L * index))
                .toList();
    }

    private static Counter counter(String name, int characters, long value) {
        return Counter.newBuilder()
                .setName(Strings.padStart(name, characters, '_'))
                .setValue(value)
                .build();
    }
}
