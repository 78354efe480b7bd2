package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Federation;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DefaultsTest {
    @ParameterizedTest
    @CsvSource({"4, 256, 6", "7, 378, 7", "10, 1080, 10"})
    void aJobHasStripesOnceItsInputPaysForTheirVotes(int sites, long mebibytes, int stripes) {
        ImmutableSortedMap.Builder<String, ByteString> keys = ImmutableSortedMap.naturalOrder();
        for (int site = 0; site < sites; site++) {
            keys.put("s" + site, ByteString.copyFromUtf8("key " + site));
        }
        Federation federation =
                new Federation(ByteString.EMPTY, (sites - 1) / 3, keys.buildOrThrow(), ImmutableSortedMap.of());

        assertThat(Defaults.stripes((mebibytes << 20) - 1, federation, any -> true))
                .isEqualTo(1);
        assertThat(Defaults.stripes(mebibytes << 20, federation, any -> true)).isEqualTo(stripes);
    }
}
