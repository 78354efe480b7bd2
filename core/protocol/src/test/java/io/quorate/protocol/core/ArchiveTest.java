package io.quorate.protocol.core;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import com.google.protobuf.StringValue;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class ArchiveTest {
    private static final String KEY = JournalKeys.HISTORY + "job";

    private final SortedMap<String, ByteString> disk = new TreeMap<>();
    private final Outbox outbox = new Outbox();
    private final Archive archive = new Archive(new Recovered(disk), outbox);

    @Test
    void aReadSeesASaveThatIsNotSyncedYet() {
        disk.put(KEY, StringValue.of("old").toByteString());
        archive.save(KEY, StringValue.of("new"));
        assertThat(read()).contains("new");
        assertThat(outbox.take().journal()).hasSize(1);
        assertThat(read()).as("while the shell syncs").contains("new");
    }

    @Test
    void whatIsSyncedIsNotKept() {
        archive.save(KEY, StringValue.of("in memory"));
        assertThat(outbox.take().journal()).hasSize(1);
        disk.put(KEY, StringValue.of("on disk").toByteString());
        assertThat(outbox.take().journal()).isEmpty();
        assertThat(read()).contains("on disk");
    }

    private Optional<String> read() {
        return archive.read(KEY, StringValue.parser()).map(StringValue::getValue);
    }
}
