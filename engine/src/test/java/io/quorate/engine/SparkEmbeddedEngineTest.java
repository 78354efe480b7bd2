package io.quorate.engine;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.EngineEvent;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(UnderSpark.class)
class SparkEmbeddedEngineTest extends EmbeddedEngineTest {
    /** The same flips. But one that only moves the last offset past the end of the file loses no byte here. */
    @Test
    @Override
    void mendsAFlipInAnyByteOfSparksIndexOfAShuffleFile() throws Exception {
        TestJob job = new TestJob(rig, "index", 2, TestJob.ordinaryFiles(1));
        int lastOffset = 2 * Long.BYTES;
        for (int position = 0; position < 3 * Long.BYTES; position++) {
            List<Path> before = rig.files(".index");
            job.run(0, true);
            List<Path> fresh = new ArrayList<>(rig.files(".index"));
            fresh.removeAll(before);
            assertThat(fresh).hasSize(1);
            ByteBuffer index = ByteBuffer.wrap(Files.readAllBytes(fresh.get(0)));
            long endOfFile = index.getLong(lastOffset);
            index.array()[position] ^= (byte) (0x80 >> (position % 7));
            Files.write(fresh.get(0), index.array());
            rig.forgetEvents();

            job.ask(List.of(1, 2, 3), true);
            job.await(List.of(1, 2, 3));

            if (index.getLong(lastOffset) <= endOfFile) {
                assertThat(rig.events).as("byte %s", position).anyMatch(EngineEvent::hasMended);
            }
            job.assertRightAndNeverFailed();
        }
    }
}
