package io.quorate.engine.stages.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.apache.spark.serializer.SerializationStream;
import org.junit.jupiter.api.Test;

/** A reduce gets exactly the pieces of the wanted attempts, or learns that it did not. */
class ShuffleInputTest {
    private static final long RUN = 7;
    private static final int PARTITION = 3;
    private static final Edition WANTED = new Edition(
            0, ByteString.EMPTY, List.of(new Edition.Source(new Machine("1", "a1", "a1", 0, 1), RUN, List.of(0, 2))));

    private final List<Integer> accepted = new ArrayList<>();

    /** The pieces are empty, since their bytes are the kernel's to check. Task 1 has been replaced. */
    private static byte[] block(long run, int partition) {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        SerializationStream out = new RecordSerializer().newInstance().serializeStream(bytes);
        for (int task = 0; task < 3; task++) {
            out.writeValue(new ShuffleRecord(run, task, partition, new byte[0]), PlacedRdd.anyType());
        }
        out.writeValue(ShuffleRecord.end(run, partition, 3), PlacedRdd.anyType());
        return bytes.toByteArray();
    }

    /** Returns the incomplete runs. */
    private List<Long> read(byte[]... blocks) {
        InputCheck check = new InputCheck(WANTED, PARTITION);
        for (byte[] block : blocks) {
            var pairs = new RecordSerializer()
                    .newInstance()
                    .deserializeStream(new ByteArrayInputStream(block))
                    .asKeyValueIterator();
            while (pairs.hasNext()) {
                ShuffleRecord record = (ShuffleRecord) pairs.next()._2();
                if (check.accept(record)) {
                    accepted.add(record.task());
                }
            }
        }
        return check.incompleteRuns();
    }

    @Test
    void takesOnlyTheWantedTasksOfTheWantedRuns() {
        assertThat(read(block(RUN + 1, PARTITION), block(RUN, PARTITION))).isEmpty();
        assertThat(accepted).containsExactly(0, 2);
    }

    @Test
    void noticesABlockThatIsAbsentRepeatedRecomputedOrMeantForAnotherPartition() {
        assertThat(read()).containsExactly(RUN);
        assertThat(read(block(RUN, PARTITION), block(RUN, PARTITION))).containsExactly(RUN);
        assertThat(read(block(RUN + 1, PARTITION))).containsExactly(RUN);
        assertThat(read(block(RUN, PARTITION + 1))).containsExactly(RUN);
    }

    @Test
    void noticesEveryCutAndEveryFlippedBit() {
        byte[] sound = block(RUN, PARTITION);
        for (int position = 0; position < sound.length; position++) {
            assertThat(read(Arrays.copyOf(sound, position))).containsExactly(RUN);
            assertThat(read(Arrays.copyOfRange(sound, position + 1, sound.length)))
                    .containsExactly(RUN);
            for (int bit = 0; bit < Byte.SIZE; bit++) {
                byte[] flipped = sound.clone();
                flipped[position] ^= (byte) (1 << bit);
                assertThat(read(flipped)).containsExactly(RUN);
            }
        }
    }
}
