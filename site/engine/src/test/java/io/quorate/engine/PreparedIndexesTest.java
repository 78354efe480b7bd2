package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.plan.PreparationJob;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class PreparedIndexesTest {
    @Test
    void aSlowWriteHoldsUpOnlyItsOwnFile(@TempDir Path folder) throws IOException {
        List<Runnable> writes = new ArrayList<>();
        List<String> indexed = new ArrayList<>();
        PreparedIndexes indexes = new PreparedIndexes(
                Store.open(folder.toString(), Map.of(), StoreKey.random()).inputs(),
                writes::add,
                steps -> List.of(),
                (read, file) -> indexed.add(file.orElseThrow().getPath()));

        indexes.add(List.of(empty("slow"), empty("quick")));
        writes.get(1).run();
        indexes.add(List.of());
        assertThat(indexed).containsExactly("quick");

        writes.get(0).run();
        indexes.finish();
        assertThat(indexed).containsExactly("quick", "slow");
    }

    private static PreparationJob.Hashed empty(String path) {
        return new PreparationJob.Hashed(0, path, 0, List.of());
    }
}
