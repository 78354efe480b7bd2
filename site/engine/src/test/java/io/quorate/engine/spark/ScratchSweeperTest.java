package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.primitives.ImmutableIntArray;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scratch disk keeps only the shuffle files that are being written, or that may be read. */
class ScratchSweeperTest {
    private static final long RUNNING = 9;
    private static final LiveShuffles ONLY_2_OF_3 = new LiveShuffles(3, ImmutableIntArray.of(2));

    @TempDir
    Path disk;

    private Path write(String executor, String name) throws IOException {
        Path folder = Files.createDirectories(disk.resolve("blockmgr-" + executor + "/00"));
        Files.write(disk.resolve("quorate-blockmgr-" + executor + ".lock"), new byte[0]);
        return Files.write(folder.resolve(name), new byte[100]);
    }

    private ScratchSweeper sweeper(boolean hasShuffleService) {
        return new ScratchSweeper(
                List.of(disk.resolve("blockmgr-own")), hasShuffleService, attempt -> attempt == RUNNING);
    }

    @Test
    void anExecutorKeepsWhatIsLiveOrNewerThanTheAnswerOrBeingWritten() throws IOException {
        List<Path> kept = List.of(
                write("own", "shuffle_2_1_0.data"),
                write("own", "shuffle_2_1_0.index"),
                write("own", "shuffle_4_8_0.data"),
                write("own", "shuffle_1_9_0.data.7f3a"),
                write("own", "quorate.lock"));
        List<Path> useless = List.of(
                write("own", "shuffle_3_2_0.data"),
                write("own", "shuffle_3_2_0.index"),
                write("own", "shuffle_2_3_0.data.7f3a"));

        sweeper(false).heard(ONLY_2_OF_3, Runnable::run);

        assertThat(kept).allMatch(Files::exists);
        assertThat(useless).noneMatch(Files::exists);
    }

    @Test
    void aFileThatIsFinishedAfterItsShuffleWasDeletedGoesToo() throws IOException {
        ScratchSweeper sweeper = sweeper(false);
        sweeper.heard(ONLY_2_OF_3, Runnable::run);
        Path late = write("own", "shuffle_3_2_0.data");

        for (int heartbeat = 0; heartbeat < ScratchSweeper.HEARTBEATS_PER_SWEEP; heartbeat++) {
            sweeper.heard(ONLY_2_OF_3, Runnable::run);
        }

        assertThat(late).doesNotExist();
    }

    @Test
    void aDraftThatSparkLeftOpenGivesItsSpaceBack() throws IOException {
        try (FileChannel open = FileChannel.open(write("own", "shuffle_2_3_0.data.7f3a"))) {
            sweeper(false).sweepOwnFolders();

            assertThat(open.size()).isZero();
        }
    }

    @Test
    void anEndedExecutorsFilesStayOnlyWhileAServiceMayBeAskedForThem() throws IOException {
        Path served = write("ended", "shuffle_2_1_0.data");
        List<Path> useless = List.of(
                write("ended", "shuffle_3_2_0.data"),
                write("ended", "shuffle_2_9_0.data.7f3a"),
                write("of-an-earlier-engine", "shuffle_70_1_0.data"));
        ScratchSweeper sweeper = sweeper(true);

        sweeper.heard(ONLY_2_OF_3, Runnable::run);
        assertThat(served).exists();
        assertThat(useless).noneMatch(Files::exists);

        sweeper.heard(new LiveShuffles(3, ImmutableIntArray.of()), Runnable::run);
        assertThat(disk).isEmptyDirectory();
    }
}
