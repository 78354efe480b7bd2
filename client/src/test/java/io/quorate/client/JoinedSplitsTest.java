package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Manifests;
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
        "40,6815744,262144,6",
        "1,272629760,1024,1",
        "20000,10000,134217728,1",
        "20000,100000,8388608,6",
        "3,20000000,4096,64"
    })
    void theVotesOnMapsFollowTheSizeOfTheInput(int files, long fileBytes, long splitBytes, int stripes) {
        Manifest input = files(files, fileBytes);
        JobRequest request = JobRequest.of("small", "night", code).parameter("striped", "");

        Specification layout = layoutOf(request.splitBytes(splitBytes).stripes(stripes), input);

        long maps = (Manifests.countSplits(input, splitBytes) - 1) / Math.max(1, layout.getSplitsPerMap()) + 1;
        assertThat(maps * stripes * BYTES_PER_VOTE).isLessThan(files * fileBytes / 700);
    }

    @Test
    void splitsStayApartIfTheyAreLargeOrFewOrTheJobIsTinyOrTheSubmitterSaysSo() {
        assertThat(splitsPerMap(request("large"), files(90_000, 600 * MIB))).isZero();
        assertThat(splitsPerMap(request("few"), files(40, MIB / 8))).isZero();
        assertThat(splitsPerMap(request("tiny").splitBytes(16), files(1, MIB))).isZero();
        assertThat(splitsPerMap(request("asked").separateSplits(), files(1_000, MIB / 8)))
                .isZero();
    }

    @Test
    void aUsersCombinerNeverSeesThePairsOfTwoSplits() {
        JobRequest combined = request("combined").parameter("combined", "");
        Specification joined = layoutOf(request("plain"), files(1_000, MIB / 8));

        assertThat(joined.getSplitsPerMap()).isEqualTo(8);
        assertThat(splitsPerMap(combined, files(1_000, MIB / 8))).isZero();
        assertThat(program(request("plain")).canRunIn(joined)).isTrue();
        assertThat(program(combined).canRunIn(joined)).isFalse();
    }

    @Test
    void manyEmptyFilesDoNotPutAllOfALargeOneIntoOneMap() {
        Manifest input = files(900_000, 0).toBuilder()
                .addFiles(ManifestFile.newBuilder().setPath("large").setLengthBytes(8_192 * MIB))
                .build();

        Specification layout = layoutOf(request("uneven"), input);

        assertThat(layout.getSplitsPerMap() * layout.getSplitBytes()).isEqualTo(1_024 * MIB);
    }

    private int splitsPerMap(JobRequest request, Manifest input) {
        return layoutOf(request, input).getSplitsPerMap();
    }

    private Specification layoutOf(JobRequest request, Manifest input) {
        long totalBytes = input.getFilesList().stream()
                .mapToLong(ManifestFile::getLengthBytes)
                .sum();
        return program(request).layoutFor(totalBytes, input);
    }

    private Program program(JobRequest request) {
        return new Program(request, federation.notary.federation());
    }

    private static Manifest files(int count, long bytes) {
        Manifest.Builder manifest = Manifest.newBuilder();
        for (int file = 0; file < count; file++) {
            manifest.addFilesBuilder().setPath("file" + file).setLengthBytes(bytes);
        }
        return manifest.build();
    }
}
