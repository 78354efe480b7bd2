package io.quorate.coordinator.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Effects;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CommitCountTest {
    private static final int COMMITS = 120;

    @TempDir
    Path folder;

    /** The copy is what a killed coordinator leaves. At 100 nothing is flipped. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 50, 87, 99, 100})
    void aFlippedBitInTheWriteAheadLogNeverLosesEntriesUnnoticed(int percent) throws IOException {
        Path copy = Files.createDirectory(folder.resolve("copy"));
        try (Journal journal = Journal.open(folder.resolve("journal.db"), "a")) {
            for (int entry = 0; entry < COMMITS; entry++) {
                journal.commit(List.of(new Effects.Put("vote/" + entry, ByteString.copyFromUtf8("yes"))));
            }
            for (String name : List.of("journal.db", "journal.db-wal", "journal.db-commits")) {
                Files.copy(folder.resolve(name), copy.resolve(name));
            }
        }
        byte[] log = Files.readAllBytes(copy.resolve("journal.db-wal"));
        if (percent < 100) {
            log[log.length / 100 * percent] ^= 1;
        }
        Files.write(copy.resolve("journal.db-wal"), log);

        for (int start = 0; start < 2; start++) {
            try (Journal journal = Journal.open(copy.resolve("journal.db"), "a")) {
                assertThat(journal.recover().entries().size() < COMMITS).isEqualTo(percent < 100);
                assertThat(journal.hasLostCommits()).isEqualTo(percent < 100);
            }
        }
    }
}
