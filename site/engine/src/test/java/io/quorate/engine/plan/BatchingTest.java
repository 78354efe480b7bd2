package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.MachineInfo;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class BatchingTest {
    /** The store lists a split's hosts by their names. */
    @Test
    void noHostHasManyMoreMapsTiedToItThanItsShare() {
        Batching batching = new Batching(Specification.newBuilder()
                .setSplitBytes(667_000_000)
                .setStripes(6)
                .addPartitions(667)
                .build());
        List<Integer> maps = IntStream.range(0, 90_000).boxed().toList();
        Random random = new Random(1);
        batching.located(Maps.toMap(
                batching.startLocating(maps),
                map -> random.ints(0, 250)
                        .distinct()
                        .limit(3)
                        .mapToObj(host -> "host" + host)
                        .sorted()
                        .toList()));

        Multiset<List<String>> tied = HashMultiset.create();
        batching.cut(maps, 4_000).forEach(batch -> tied.add(batching.hostsOf(batch), batch.size()));
        assertThat(tied.entrySet())
                .allMatch(hosts -> !hosts.getElement().isEmpty() && hosts.getCount() <= 90_000 / 250 + 5);
    }

    @Test
    void aStoreThatLocatesFewSplitsAtATimeMakesNoBatchShorter() {
        Batching batching = new Batching(Specification.newBuilder()
                .setSplitBytes(9 << 20)
                .addPartitions(4_000)
                .build());
        List<Integer> maps =
                batching.startLocating(IntStream.range(0, 90_000).boxed().toList());
        int batches = 0;
        for (List<Integer> some : Lists.partition(maps, 1_500)) {
            batching.located(Maps.toMap(some, map -> List.of("host" + map / 15 % 100)));
            batches += batching.cut(some, 100).size();
        }
        assertThat(batches).isLessThan(90_000 / 6);
    }

    @Test
    void eitherHostOfABlockCanRunAPreparationsBatch() {
        Batching batching = new Batching(
                Specification.newBuilder()
                        .setSplitBytes(8_900 << 10)
                        .addPartitions(4_000)
                        .build(),
                /* preparing= */ true);
        List<Integer> maps =
                batching.startLocating(IntStream.range(0, 14_000).boxed().toList());
        batching.located(Maps.toMap(maps, map -> List.of("host" + map / 14 % 10, "host" + (10 + map / 14 % 7))));

        assertThat(batching.cut(maps, 17).subList(0, 900))
                .allMatch(batch -> batch.size() == 14 && batching.hostsOf(batch).size() == 2);
    }

    @Test
    void largeMapsScanAloneButReadSetAsideRecordsTogetherAtTheirHolder() {
        Batching batching = new Batching(Specification.newBuilder()
                .setSplitBytes(128 << 20)
                .setStripes(6)
                .addPartitions(22)
                .build());
        List<Integer> maps = IntStream.range(0, 400).boxed().toList();
        assertThat(batching.cut(maps, 8)).hasSameSizeAs(maps);

        List<List<Integer>> batches =
                batching.cutAtHolders(Maps.toMap(maps, map -> new MachineInfo("executor " + map % 2, "m", "m", 4)), 8);
        assertThat(batches.get(0)).containsExactly(0, 2, 4, 6);
        assertThat(batches.get(batches.size() - 1)).containsExactly(399);
        assertThat(batches.stream().flatMap(List::stream).sorted()).isEqualTo(maps);
    }
}
