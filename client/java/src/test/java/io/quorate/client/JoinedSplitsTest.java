package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Specification;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** How many splits the client gives each map. */
class JoinedSplitsTest extends WithFakeSites {
    private static final long MIB = 1 << 20;
    private static final long BYTES_PER_VOTE = 650;

    @ParameterizedTest
    @CsvSource({
        "272629760,1040,262144,6",
        "272629760,266240,1024,1",
        "200000000,20000,10000,1",
        "2000000000,20000,100000,6",
        "60000000,14649,4096,64"
    })
    void theVotesOnMapsFollowTheSizeOfTheInput(long bytes, long splits, long largestSplitBytes, int stripes) {
        long maps = (splits - 1) / Defaults.splitsPerMapForTraffic(bytes, splits, largestSplitBytes, stripes) + 1;

        assertThat(maps * stripes * BYTES_PER_VOTE).isLessThan(bytes / 700);
    }

    @Test
    void splitsStayApartIfTheyAreLargeOrFewOrTheJobIsTiny() {
        assertThat(Defaults.splitsPerMapForTraffic(90_000 * 600 * MIB, 90_000, 600 * MIB, 1))
                .isOne();
        assertThat(Defaults.splitsPerMapForTraffic(5 * MIB, 40, MIB / 8, 1)).isOne();
        assertThat(Defaults.splitsPerMapForTraffic(MIB, MIB / 16, 16, 1)).isOne();
    }

    @Test
    void manyEmptyFilesDoNotPutAllOfALargeOneIntoOneMap() {
        assertThat(Defaults.splitsPerMapForTraffic(8_192 * MIB, 900_064, 128 * MIB, 1))
                .isEqualTo(8);
    }

    /** One split would find what another has left in /tmp, in a static field or in the JVM's settings. */
    @Test
    void aUsersJobHasATaskForEverySplit() {
        Manifest.Builder files = Manifest.newBuilder();
        for (int file = 0; file < 1_000; file++) {
            files.addFiles(ManifestFile.newBuilder().setPath("file" + file).setLengthBytes(MIB / 8));
        }
        Program program = new Program(request("own"), federation.notary.federation());

        Specification layout = program.layoutFor(125 * MIB, files.build());

        assertThat(layout.getSplitsPerMap()).isZero();
        assertThat(program.canRunIn(layout.toBuilder().setSplitsPerMap(8).build()))
                .isFalse();
    }
}
