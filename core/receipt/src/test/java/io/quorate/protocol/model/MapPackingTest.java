package io.quorate.protocol.model;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Test;

class MapPackingTest {
    private static final int MIB = 1 << 20;
    private static final Specification JOB = Specification.newBuilder()
            .setSplitBytes(2 * MIB)
            .setMapBytes(10 * MIB)
            .build();
    private static final Manifest FILES = files();

    private static Manifest files() {
        Random random = new Random(1);
        Manifest.Builder files = Manifest.newBuilder();
        for (int file = 0; file < 2_000; file++) {
            files.addFilesBuilder()
                    .setPath("file-" + file)
                    .setLengthBytes(random.nextInt(3) * (long) random.nextInt(3 * MIB));
        }
        return files.build();
    }

    @Test
    void everySplitIsInOneMapAndNoMapPassesItsSizeByMoreThanASplit() {
        List<List<Manifests.Split>> maps = MapPacking.splitsByMap(FILES, JOB);

        assertThat(maps.stream().flatMap(List::stream).toList())
                .isEqualTo(Manifests.splits(FILES, JOB.getSplitBytes()));
        assertThat(maps)
                .allMatch(map -> !map.isEmpty()
                        && map.stream().mapToLong(Manifests.Split::lengthBytes).sum() < 12 * MIB);
    }

    /** With other maps, the lost output of a bound job could not be computed again. */
    @Test
    void theRulesNeverChange() {
        List<Integer> sizes =
                MapPacking.splitsByMap(FILES, JOB).stream().map(List::size).toList();

        assertThat(List.of(sizes.size(), sizes.hashCode())).containsExactly(310, 52475847);
    }

    @Test
    void aFileThatIsLeftOutOrGrowsChangesOnlyTheMapsAroundIt() {
        Set<List<String>> before = mapsOf(FILES);
        IntSummaryStatistics changed = new IntSummaryStatistics();
        for (int file = 0; file < FILES.getFilesCount(); file += 20) {
            Manifest.Builder grown = FILES.toBuilder();
            grown.getFilesBuilder(file).setLengthBytes(7 * MIB);
            for (Manifest.Builder corrected : List.of(grown, FILES.toBuilder().removeFiles(file))) {
                changed.accept(
                        Sets.difference(mapsOf(corrected.build()), before).size());
            }
        }
        assertThat(before).hasSizeGreaterThan(250);
        assertThat(changed.getAverage()).isLessThan(4);
        assertThat(changed.getMax()).isLessThanOrEqualTo(16);
    }

    private static Set<List<String>> mapsOf(Manifest files) {
        return MapPacking.splitsByMap(files, JOB).stream()
                .map(map -> map.stream()
                        .map(split -> files.getFiles(split.file()).getPath() + "@" + split.offsetBytes() + "+"
                                + split.lengthBytes())
                        .toList())
                .collect(Collectors.toSet());
    }
}
