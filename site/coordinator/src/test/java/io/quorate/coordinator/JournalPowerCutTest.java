package io.quorate.coordinator;

import static io.quorate.powercut.PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED;
import static io.quorate.powercut.PowerCuts.acknowledge;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.coordinator.core.Journal;
import io.quorate.powercut.PowerCuts;
import io.quorate.protocol.core.Effects;
import io.quorate.transport.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A site that loses power at any moment remembers all that it may have sent, and no half of a commit. */
class JournalPowerCutTest {
    private static final String STATE = "new/state";
    private static final String OWNER = "site a";
    private static final int KEYS = 5;

    @TempDir
    Path scratch;

    @Test
    void everyCommitThatReturnedSurvives() throws Exception {
        PowerCuts.check(scratch, WHEN_THEIR_FOLDER_IS_SYNCED, this::examine, Writer.class);
    }

    @Test
    void aCommitThatARestartedSiteHasReadSurvivesThoughItsWriterWasKilledBeforeTheSync() throws Exception {
        PowerCuts.check(scratch, WHEN_THEIR_FOLDER_IS_SYNCED, this::examine, Successor.class);
    }

    private void examine(Path disk, List<String> acknowledged) throws IOException {
        try (StateFolder state = StateFolder.lock(disk.resolve(STATE));
                Journal journal = Journal.open(state.journal(), OWNER)) {
            Map<String, ByteString> entries = journal.recover().entries();
            if (entries.isEmpty()) {
                assertThat(acknowledged).isEmpty();
                return;
            }
            assertThat(entries).hasSize(KEYS);
            assertThat(Set.copyOf(entries.values())).hasSize(1);
            int commit = entries.values().iterator().next().size() / 1_000;
            assertThat(commit).isGreaterThanOrEqualTo(acknowledged.size());
        }
    }

    /** Replaces all entries with ones of 1,000 bytes times the commit's number, so that it takes several pages. */
    private static void commit(Journal journal, int number) throws IOException {
        ByteString value = ByteString.copyFromUtf8("v".repeat(1_000 * number));
        journal.commit(Stream.<Effects.JournalChange>concat(
                        Stream.of(new Effects.Erase("vote/")),
                        IntStream.range(0, KEYS).mapToObj(key -> new Effects.Put("vote/" + number + key, value)))
                .toList());
    }

    /** Each close has SQLite move its log into the main file, as it does whenever the log has grown. */
    static final class Writer {
        public static void main(String[] arguments) throws IOException {
            StateFolder state = StateFolder.lock(Path.of(arguments[0], STATE));
            for (int number : List.of(1, 3)) {
                try (Journal journal = Journal.open(state.journal(), OWNER)) {
                    commit(journal, number);
                    acknowledge("commit " + number);
                    commit(journal, number + 1);
                    acknowledge("commit " + (number + 1));
                }
            }
        }
    }

    /** Starts on what a coordinator leaves that is killed between writing its log and syncing it. */
    static final class Successor {
        public static void main(String[] arguments) throws IOException {
            Path elsewhere = Path.of(arguments[0]).resolveSibling("journal.db");
            Journal.open(elsewhere, OWNER).close();
            commit(Journal.open(elsewhere, OWNER), 1);
            Path file = StateFolder.lock(Path.of(arguments[0], STATE)).journal();
            Path copy = Files.write(file.resolveSibling("copy"), Files.readAllBytes(elsewhere));
            DurableFiles.sync(copy);
            DurableFiles.sync(Files.move(copy, file).getParent());
            Files.write(Path.of(file + "-wal"), Files.readAllBytes(Path.of(elsewhere + "-wal")));

            assertThat(Journal.open(file, OWNER).recover().entries()).hasSize(KEYS);
            acknowledge("read commit 1");
        }
    }
}
