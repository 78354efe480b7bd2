package io.quorate.engine.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.apache.commons.lang3.SerializationUtils;
import org.junit.jupiter.api.Test;

class OutputSnapshotTest {
    @Test
    void arrivesAsItWasSent() {
        OutputSnapshot snapshot = new OutputSnapshot(
                3,
                ByteString.copyFromUtf8("lineage"),
                List.of(
                        new OutputSnapshot.Source(11, List.of(0, 1, 4)),
                        new OutputSnapshot.Source(12, List.of(2)),
                        new OutputSnapshot.Source(1L << 33, List.of(3, 5))));

        assertThat(SerializationUtils.roundtrip(snapshot)).isEqualTo(snapshot);
        assertThat(SerializationUtils.roundtrip(OutputSnapshot.EMPTY)).isEqualTo(OutputSnapshot.EMPTY);
    }
}
