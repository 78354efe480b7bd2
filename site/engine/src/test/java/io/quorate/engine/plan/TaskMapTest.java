package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class TaskMapTest {
    private static final int FIRST = 1_000;

    @Test
    void itAnswersAsATreeDoesAlsoForTasksOfOtherRounds() {
        Random random = new Random(1);
        Map<Integer, Integer> tree = new TreeMap<>();
        TaskMap<Integer> map = new TaskMap<>(FIRST);
        for (int step = 0; step < 3_000; step++) {
            int own = FIRST + random.nextInt(100);
            int any = FIRST - 50 + random.nextInt(300);
            assertThat(map.put(own, step)).isEqualTo(tree.put(own, step));
            assertThat(map.get(any)).isEqualTo(tree.get(any));
            assertThat(map.remove(any)).isEqualTo(tree.remove(any));
            assertThat(List.copyOf(map.entrySet())).isEqualTo(List.copyOf(tree.entrySet()));
            assertThat(map.size()).isEqualTo(tree.size());
            if (step % 500 == 0) {
                map.clear();
                tree.clear();
            }
        }
    }
}
