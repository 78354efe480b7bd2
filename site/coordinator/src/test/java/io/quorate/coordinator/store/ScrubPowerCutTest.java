package io.quorate.coordinator.store;

import static io.quorate.powercut.PowerCuts.acknowledge;
import static java.nio.file.StandardOpenOption.CREATE_NEW;
import static java.nio.file.StandardOpenOption.SYNC;
import static java.nio.file.StandardOpenOption.WRITE;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.powercut.PowerCuts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Scrub;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ScrubPowerCutTest {
    private static final byte[] BYTES = {1, 2, 3};
    private static final ByteString SHA256 =
            ByteString.copyFrom(Hasher.newSha256().digest(BYTES));
    private static final String PART = "outputs/job/0-" + Digests.hex(SHA256) + "-1";

    @TempDir
    Path scratch;

    @Test
    void aPartThatAScrubHasCountedSurvivesAPowerCut() throws Exception {
        PowerCuts.check(
                scratch, PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED, ScrubPowerCutTest::examine, Scrubbing.class);
    }

    private static void examine(Path disk, List<String> acknowledged) {
        if (!acknowledged.isEmpty()) {
            assertThat(disk.resolve(PART)).hasBinaryContent(BYTES);
        }
    }

    /** Finds a part whose writer was killed after it had named the part, and before it had synced the folder. */
    static final class Scrubbing {
        public static void main(String[] arguments) throws IOException {
            Path part = Path.of(arguments[0], PART);
            Files.createDirectories(part.getParent());
            Files.write(part, BYTES, CREATE_NEW, WRITE, SYNC);
            Scrub scrub = Scrub.newBuilder()
                    .setJobId("job")
                    .addParts(Part.newBuilder().setSha256(SHA256).setLengthBytes(BYTES.length))
                    .build();
            Store store = Store.open(arguments[0], Map.of(), StoreKey.of(new byte[32]));
            if (OutputScrub.run(store, scrub).intact().get(0)) {
                acknowledge("held");
            }
        }
    }
}
