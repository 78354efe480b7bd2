package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.api.FolderNames;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Specification;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FolderRoomTest extends WithFakeSites {
    private static final long BYTES = 5 << 20;

    @ParameterizedTest
    @CsvSource({"33600,17", "10000,240", "200000,60"})
    void aSmallNightOfManyFilesHasRoomForAFolderForEach(int files, int pathBytes) {
        long parts =
                program(statements()).layoutFor(BYTES, files(files, pathBytes)).getPartitions(1);

        assertThat(files / parts).isLessThan(FolderNames.MAX_PER_TASK * 2 / 3);
        assertThat(files / parts * pathBytes).isLessThan(FolderNames.MAX_BYTES_PER_TASK * 2 / 3);
    }

    @Test
    void aLayoutThatWasPreparedForFewFilesIsKeptUntilItLacksRoom() {
        JobProgram program = program(statements());
        Specification prepared = program.layoutFor(BYTES);

        assertThat(program.hasOutgrown(prepared, BYTES, files(10_000, 40))).isFalse();
        assertThat(program.hasOutgrown(prepared, BYTES, files(40_000, 40))).isTrue();
    }

    @Test
    void otherJobsAndChosenPartitionsStayAsTheyAre() {
        Manifest many = files(40_000, 40);
        JobProgram other = program(JobRequest.of("other", "night", code).parameter("folders", ""));

        assertThat(other.layoutFor(BYTES, many)).isEqualTo(other.layoutFor(BYTES));
        assertThat(program(statements().partitions(2)).layoutFor(BYTES, many).getPartitionsList())
                .containsExactly(2, 1);
    }

    private JobRequest statements() {
        return JobRequest.of("statements", "night", code)
                .parameter("folders", "")
                .parameter("judging", "");
    }

    private JobProgram program(JobRequest request) {
        return new JobProgram(request, federation.verifier.federation());
    }

    private static Manifest files(int count, int pathBytes) {
        Manifest.Builder files = Manifest.newBuilder();
        for (int file = 0; file < count; file++) {
            files.addFilesBuilder()
                    .setPath("x".repeat(pathBytes - 7) + (1_000_000 + file))
                    .setLengthBytes(BYTES / count);
        }
        return files.build();
    }
}
