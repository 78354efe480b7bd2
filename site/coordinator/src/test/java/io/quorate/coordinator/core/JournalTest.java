package io.quorate.coordinator.core;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.core.JournalReader;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class JournalTest {
    private static final String OWNER = "site a";
    private static final int KEYS_PER_COMMIT = 200;

    @TempDir
    Path folder;

    @Test
    void changesApplyInOrderAndErasingTakesExactlyThePrefix() throws IOException {
        commit(put("job/1", "x"), put("job/1/\u00e9", "x"), put("job/1/a", "x"), put("job/10", ""), put("job/1%", "x"));
        commit(put("job/1/b", "x"), new Effects.Erase("job/1/"), put("job/1/c", "x"), put("job/1", "new"));

        assertThat(recover())
                .containsOnlyKeys("job/1", "job/1%", "job/1/c", "job/10")
                .containsEntry("job/1", ByteString.copyFromUtf8("new"))
                .containsEntry("job/10", ByteString.EMPTY);
    }

    @Test
    void aKilledWriterLeavesEveryConfirmedCommitAndNoPartOfAnother() throws Exception {
        for (int kill = 0; kill < 3; kill++) {
            Process writer = new ProcessBuilder(
                            Path.of(System.getProperty("java.home"), "bin", "java")
                                    .toString(),
                            "-Dorg.sqlite.tmpdir=" + folder,
                            "-cp",
                            System.getProperty("java.class.path"),
                            EndlessWriter.class.getName(),
                            file().toString())
                    .redirectError(ProcessBuilder.Redirect.INHERIT)
                    .start();
            int confirmed = -1;
            try (BufferedReader confirmations = writer.inputReader()) {
                while (confirmed < 20 + 7 * kill) {
                    confirmed = Integer.parseInt(confirmations.readLine());
                }
                writer.destroyForcibly().waitFor();
            }

            Map<String, ByteString> entries = recover();
            assertThat(entries).hasSize(KEYS_PER_COMMIT);
            assertThat(entries.values().stream().distinct()).hasSize(1);
            assertThat(Integer.parseInt(entries.get("vote/0").toStringUtf8())).isGreaterThanOrEqualTo(confirmed);
        }
    }

    @Test
    void aChangedByteIsNotTakenForAVote() throws IOException {
        commit(put("vote", "for the first value"));
        Files.writeString(file(), Files.readString(file(), ISO_8859_1).replace("first", "other"), ISO_8859_1);

        assertThatThrownBy(this::recover).hasMessageContaining("entry vote is damaged");
    }

    @Test
    void theArchiveStaysOnDiskAndIsCheckedWhenItIsRead() throws IOException, SQLException {
        String old = JournalKeys.HISTORY + "old";
        commit(put("vote", "x"), put(old, "1"));
        try (Journal journal = Journal.open(file(), OWNER)) {
            assertThat(journal.recover().entries()).containsOnlyKeys("vote");
            List<JournalReader> readers = List.of(journal.reader(), journal.openReader());
            readers.forEach(reader ->
                    assertThat(reader.get(JournalKeys.HISTORY + "new")).isEmpty());
            journal.commit(List.of(put(JournalKeys.HISTORY + "new", "2")));
            for (JournalReader reader : readers) {
                assertThat(reader.keysUnder(JournalKeys.HISTORY)).containsExactly("new", "old");
                assertThat(reader.get(old)).contains(ByteString.copyFromUtf8("1"));
            }
        }
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file().toUri());
                Statement statement = connection.createStatement()) {
            statement.execute("UPDATE entries SET value = x'33' WHERE value = x'31'");
        }
        try (Journal journal = Journal.open(file(), OWNER)) {
            assertThatThrownBy(() -> journal.reader().get(old)).hasMessageContaining("is damaged");
            assertThatThrownBy(journal::recover).hasMessageContaining("is damaged");
        }
    }

    @Test
    void anotherSitesJournalIsRefused() throws IOException {
        commit(put("vote", "x"));

        assertThatThrownBy(() -> Journal.open(file(), "site b")).hasMessageContaining("belongs to site a");
    }

    @Test
    void aJournalOfAnotherFormatIsRefusedAndLeftAlone() throws IOException, SQLException {
        commit(put("vote", "x"));
        setFormat(Journal.FORMAT + 1);
        assertThatThrownBy(this::recover).hasMessageContaining("has format " + (Journal.FORMAT + 1));

        setFormat(Journal.FORMAT);
        assertThat(recover()).containsOnlyKeys("vote");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void aJournalOfAnEarlierFormatKeepsItsEntriesWhenItIsUpgraded(int format) throws IOException, SQLException {
        commit(put("vote", "x"));
        setFormat(format);
        try (Journal journal = Journal.open(file(), OWNER)) {
            journal.upgrade();
        }

        assertThat(recover()).containsOnly(Map.entry("vote", ByteString.copyFromUtf8("x")));
    }

    private void setFormat(int format) throws SQLException {
        try (Connection connection = DriverManager.getConnection("jdbc:sqlite:" + file().toUri());
                Statement statement = connection.createStatement()) {
            statement.execute("PRAGMA user_version = " + format);
        }
    }

    private Path file() {
        return folder.resolve("a journal?.db");
    }

    private void commit(Effects.JournalChange... changes) throws IOException {
        try (Journal journal = Journal.open(file(), OWNER)) {
            journal.commit(List.of(changes));
        }
    }

    private Map<String, ByteString> recover() throws IOException {
        try (Journal journal = Journal.open(file(), OWNER)) {
            return journal.recover().entries();
        }
    }

    private static Effects.Put put(String key, String value) {
        return new Effects.Put(key, ByteString.copyFromUtf8(value));
    }

    /** Replaces all entries with the commit's number, and prints that number once it is confirmed. */
    static final class EndlessWriter {
        public static void main(String[] arguments) throws IOException {
            Journal journal = Journal.open(Path.of(arguments[0]), OWNER);
            for (int commit = 0; !System.out.checkError(); commit++) {
                List<Effects.JournalChange> changes = new ArrayList<>(List.of(new Effects.Erase("vote/")));
                for (int key = 0; key < KEYS_PER_COMMIT; key++) {
                    changes.add(put("vote/" + key, String.valueOf(commit)));
                }
                journal.commit(changes);
                System.out.println(commit);
            }
        }
    }
}
