package io.quorate.engine.work;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.List;
import org.apache.commons.lang3.SerializationUtils;
import org.junit.jupiter.api.Test;

class EditionTest {
    @Test
    void arrivesAsItWasSent() {
        Edition edition = new Edition(
                3,
                ByteString.copyFromUtf8("lineage"),
                List.of(
                        new Edition.Source(11, List.of(0, 1, 4)),
                        new Edition.Source(12, List.of(2)),
                        new Edition.Source(1L << 33, List.of(3, 5))));

        assertThat(SerializationUtils.roundtrip(edition)).isEqualTo(edition);
        assertThat(SerializationUtils.roundtrip(Edition.EMPTY)).isEqualTo(Edition.EMPTY);
    }
}
