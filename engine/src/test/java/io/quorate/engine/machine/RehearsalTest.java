package io.quorate.engine.machine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.shuffle.BlockName;
import io.quorate.engine.shuffle.BlockStore;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Scene;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A scene holds a core that the planner counts as free, so it must give that up when asked. */
@Timeout(120)
class RehearsalTest {
    private static final Machine MACHINE = new Machine("0", "a1", "host", 0, 1);

    @TempDir
    Path folder;

    private final List<Long> published = new ArrayList<>();
    private final List<Long> deleted = new ArrayList<>();
    private boolean fetching;

    private Report playOnlyScene(BooleanSupplier isUnwanted) throws Exception {
        MachineSettings settings = new MachineSettings(
                folder.resolve("store").toString(), Map.of(), StoreKey.random().toHex(), 600, false);
        return new Workshop(settings, new Unanswering(), folder)
                .perform(new Assignment(-1, MACHINE, new Scene(0, true)), isUnwanted);
    }

    @Test
    void aSceneGivesWayAfterItsCurrentTask() throws Exception {
        assertThat(playOnlyScene(() -> !published.isEmpty())).isInstanceOf(Report.Ran.class);

        assertThat(published).hasSize(1).isSubsetOf(deleted);
        assertThat(folder.resolve("rehearsal")).doesNotExist();
    }

    @Test
    void aSceneGivesWayWhileItWaitsForTheNetwork() throws Exception {
        assertThat(playOnlyScene(() -> fetching)).isInstanceOf(Report.Ran.class);

        assertThat(published).isNotEmpty().isSubsetOf(deleted);
    }

    /** As on a machine whose firewall drops what it sends to itself. */
    private final class Unanswering implements BlockStore {
        @Override
        public Path draft(int job, long bundle) {
            return folder.resolve("draft");
        }

        @Override
        public void publish(int job, long bundle, Path draft, long[] blockLengths) throws IOException {
            Files.delete(draft);
            published.add(bundle);
        }

        @Override
        public void delete(int job, long bundle) {
            deleted.add(bundle);
        }

        @Override
        public boolean isLocal(Machine holder) {
            return false;
        }

        @Override
        public Block openLocal(BlockName name) {
            throw new AssertionError("no block is local");
        }

        @Override
        public void fetch(Machine holder, List<BlockName> names, long memoryBytes, Receiver receiver) {
            fetching = true;
        }
    }
}
