package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.MapPacking;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Specification;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** How many splits the client gives each map. */
class JoinedSplitsTest extends WithFakeSites {
    private static final long MIB = 1 << 20;
    private static final long BYTES_PER_VOTE = 650;

    @ParameterizedTest
    @CsvSource({"1040,262144,6", "266240,1024,1", "20000,10000,1", "20000,100000,6", "14649,4096,64"})
    void theVotesOnMapsFollowTheSizeOfTheInput(int files, long fileBytes, int stripes) {
        long maps = pack(stripes, equalFiles(files, fileBytes)).size();

        assertThat(maps * stripes * BYTES_PER_VOTE).isLessThan(files * fileBytes / 700);
    }

    /** The smallest files are as many as a dataset can have. */
    @ParameterizedTest
    @ValueSource(longs = {58, 134, 340, 620, 666, 700, 1_000, 1_500_000})
    void sixtyTerabytesMakeAboutAsManyMapsInFilesOfAnySize(long fileMegabytes) {
        Manifest.Builder files = equalFiles((int) (60_000_000 / fileMegabytes), fileMegabytes * 1_000_000);
        files.addFiles(ManifestFile.newBuilder().setPath("large").setLengthBytes(1_024 * MIB));

        List<List<Manifests.Split>> maps = pack(6, files);

        assertThat(maps.size()).isBetween(50_000, 110_000);
        assertThat(largestBytes(maps)).isLessThan(1_300_000_000);
    }

    /** Three terabytes in files of so many megabytes. Each block of 128 MiB is taken to lie on a machine of its own. */
    @ParameterizedTest
    @CsvSource({
        "30,0",
        "58,0",
        "140,0",
        "200,0",
        "667,0",
        "20000,0",
        "130,17800",
        "667,11000",
        "20000,11000",
        "20000,23000"
    })
    void mostOfEachJoinedMapLiesInOneBlock(long fileMegabytes, long splitKibibytes) {
        Manifest files = equalFiles((int) (3_000_000 / fileMegabytes), fileMegabytes * 1_000_000)
                .build();
        long bytes = files.getFilesCount() * fileMegabytes * 1_000_000;
        Specification.Builder layout =
                new JobProgram(request("packed"), federation.verifier.federation()).layoutFor(bytes, 6).toBuilder();
        if (splitKibibytes > 0) {
            layout.setSplitBytes(splitKibibytes << 10);
        }

        long localBytes = MapPacking.splitsByMap(files, Defaults.packed(layout.build(), bytes, files)).stream()
                .mapToLong(JoinedSplitsTest::bytesInFullestBlock)
                .sum();

        assertThat((double) localBytes / bytes).isGreaterThan(0.9);
    }

    private static long bytesInFullestBlock(List<Manifests.Split> map) {
        long blockBytes = 128 * MIB;
        Map<List<Long>, Long> byBlock = new HashMap<>();
        for (Manifests.Split split : map) {
            long end = split.offsetBytes() + split.lengthBytes();
            for (long block = split.offsetBytes() / blockBytes; block * blockBytes < end; block++) {
                long shared =
                        Math.min(end, (block + 1) * blockBytes) - Math.max(split.offsetBytes(), block * blockBytes);
                byBlock.merge(List.of((long) split.file(), block), shared, Long::sum);
            }
        }
        return Collections.max(byBlock.values());
    }

    @Test
    void tenTimesTheNightMakesAboutAsManyMaps() {
        assertThat(pack(6, equalFiles(900_000, 667_000_000)).size()).isBetween(50_000, 120_000);
    }

    @Test
    void splitsStayApartIfTheyAreLargeOrFewOrTheJobIsTiny() {
        assertThat(pack(6, equalFiles(90_000, 666_000_000)).size()).isEqualTo(90_000);
        assertThat(Defaults.mapBytes(16_000 * 128 * MIB, 16_000, 6)).isEmpty();
        assertThat(Defaults.mapBytes(5 * MIB, 40, 1)).isEmpty();
        assertThat(Defaults.mapBytes(MIB, MIB / 16, 1)).isEmpty();
    }

    @Test
    void aTinyInputOfManyFilesGetsAMapForEachMebibyteUnlessTheJobSaysOtherwise() {
        assertThat(mapsOf(regroupable(), 40, 20_000)).isEqualTo(1);
        assertThat(mapsOf(regroupable(), 40, 80_000)).isEqualTo(4);
        assertThat(mapsOf(regroupable(), 16, 20_000)).isEqualTo(16);
        assertThat(mapsOf(regroupable().separateSplits(), 40, 20_000)).isEqualTo(40);
        assertThat(mapsOf(regroupable().splitBytes(MIB), 40, 20_000)).isEqualTo(40);
        assertThat(mapsOf(request("plain"), 40, 20_000)).isEqualTo(40);
    }

    private JobRequest regroupable() {
        return request("tiny").parameter("regroupable", "yes");
    }

    private long mapsOf(JobRequest request, int files, long fileBytes) {
        Manifest manifest = equalFiles(files, fileBytes).build();
        return MapPacking.countMaps(
                manifest,
                new JobProgram(request, federation.verifier.federation()).layoutFor(files * fileBytes, manifest));
    }

    @Test
    void manyEmptyFilesDoNotPutAllOfALargeOneIntoOneMap() {
        Manifest.Builder files = equalFiles(900_000, 0);
        files.addFiles(ManifestFile.newBuilder().setPath("large").setLengthBytes(8_192 * MIB));

        assertThat(largestBytes(pack(1, files))).isEqualTo(128 * MIB);
    }

    @Test
    void aReceiptNamesASizeForItsMapsOnlyWhereNoCountWillDo() {
        assertThat(layout(6, equalFiles(1_040, MIB / 4).build()))
                .matches(joined -> joined.getSplitsPerMap() > 1 && joined.getMapBytes() == 0);
        assertThat(layout(6, equalFiles(176_470, 340_000_000).build()))
                .matches(packed -> packed.getSplitsPerMap() == 0 && packed.getMapBytes() > 0);
    }

    private List<List<Manifests.Split>> pack(int stripes, Manifest.Builder builder) {
        Manifest files = builder.build();
        return MapPacking.splitsByMap(files, layout(stripes, files));
    }

    private Specification layout(int stripes, Manifest files) {
        long bytes = files.getFilesList().stream()
                .mapToLong(ManifestFile::getLengthBytes)
                .sum();
        Specification layout =
                new JobProgram(request("packed"), federation.verifier.federation()).layoutFor(bytes, stripes);
        return Defaults.packed(layout, bytes, files);
    }

    private static long largestBytes(List<List<Manifests.Split>> maps) {
        return maps.stream()
                .mapToLong(map ->
                        map.stream().mapToLong(Manifests.Split::lengthBytes).sum())
                .max()
                .orElseThrow();
    }

    private static Manifest.Builder equalFiles(int count, long lengthBytes) {
        Manifest.Builder files = Manifest.newBuilder();
        for (int file = 0; file < count; file++) {
            files.addFiles(ManifestFile.newBuilder().setPath("file" + file).setLengthBytes(lengthBytes));
        }
        return files;
    }

    /** One split would find what another has left in /tmp, in a static field or in the JVM's settings. */
    @Test
    void aUsersJobHasATaskForEverySplit() {
        Manifest.Builder files = equalFiles(1_000, MIB / 8);
        JobProgram program = new JobProgram(request("own"), federation.verifier.federation());

        Specification layout = program.layoutFor(125 * MIB, files.build());

        assertThat(MapPacking.countMaps(files.build(), layout)).isEqualTo(1_000);
        assertThat(program.canRunIn(layout.toBuilder().setMapBytes(MIB).build()))
                .isFalse();
        assertThat(program.canRunIn(layout.toBuilder().setSplitsPerMap(8).build()))
                .isFalse();
    }
}
