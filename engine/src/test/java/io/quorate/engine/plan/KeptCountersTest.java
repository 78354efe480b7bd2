package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Strings;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.apache.spark.util.SizeEstimator;
import org.junit.jupiter.api.Test;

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
        return SizeEstimator.estimate(spark.planner);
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
