package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A scratch disk keeps only the shuffle files that are being written, or that may be read. */
class ScratchSweeperTest {
    private static final long RUNNING = 9;
    private static final ScratchSweeper.Driver ONLY_ATTEMPT_1 =
            runs -> Sets.difference(runs, Set.of(PairedRdd.firstRunOf(1)));

    @TempDir
    Path disk;

    private Path write(String executor, String name) throws IOException {
        Path folder = Files.createDirectories(disk.resolve("blockmgr-" + executor + "/00"));
        return Files.write(folder.resolve(name), new byte[100]);
    }

    private Path leave(String executor, String name) throws IOException {
        Files.write(disk.resolve("quorate-blockmgr-" + executor + ".lock"), new byte[0]);
        return write(executor, name);
    }

    private ScratchSweeper sweeper(boolean hasShuffleService) throws IOException {
        Files.createDirectories(disk.resolve("blockmgr-own"));
        ExecutorFolders folders = new ExecutorFolders();
        folders.claimUnclaimed(List.of(disk), 0);
        ScratchSweeper sweeper = new ScratchSweeper(folders, hasShuffleService);
        sweeper.attemptStarted(RUNNING);
        return sweeper;
    }

    @Test
    void anExecutorKeepsWhatIsLiveOrBeingWritten() throws IOException {
        List<Path> kept = List.of(
                write("own", "shuffle_2_1_0.data"),
                write("own", "shuffle_2_1_0.index"),
                write("own", "shuffle_1_9_0.data.7f3a"),
                write("own", "quorate.lock"));
        List<Path> useless = List.of(
                write("own", "shuffle_3_2_0.data"),
                write("own", "shuffle_3_2_0.index"),
                write("own", "shuffle_2_3_0.data.7f3a"));

        sweeper(false).heard(0, ONLY_ATTEMPT_1, Runnable::run);

        assertThat(kept).allMatch(Files::exists);
        assertThat(useless).noneMatch(Files::exists);
    }

    @Test
    void aFileThatIsFinishedAfterItsShuffleWasDeletedGoesToo() throws IOException {
        ScratchSweeper sweeper = sweeper(false);
        sweeper.heard(0, ONLY_ATTEMPT_1, Runnable::run);
        Path late = write("own", "shuffle_3_2_0.data");

        for (int heartbeat = 0; heartbeat < ScratchSweeper.HEARTBEATS_PER_SWEEP; heartbeat++) {
            sweeper.heard(0, ONLY_ATTEMPT_1, Runnable::run);
        }

        assertThat(late).doesNotExist();
    }

    @Test
    void aDraftThatSparkLeftOpenGivesItsSpaceBack() throws IOException {
        try (FileChannel open = FileChannel.open(write("own", "shuffle_2_3_0.data.7f3a"))) {
            sweeper(false).attemptEnded(3, true);

            assertThat(open.size()).isZero();
        }
    }

    @Test
    void anEndedExecutorsFilesStayOnlyWhileAServiceMayBeAskedForThem() throws IOException {
        Path served = leave("ended", "shuffle_2_1_0.data");
        List<Path> useless = List.of(
                leave("ended", "shuffle_3_2_0.data"),
                leave("ended", "shuffle_2_9_0.data.7f3a"),
                leave("of-an-earlier-engine", "shuffle_70_500_0.data"));
        ScratchSweeper sweeper = sweeper(true);

        sweeper.heard(0, ONLY_ATTEMPT_1, Runnable::run);
        assertThat(served).exists();
        assertThat(useless).noneMatch(Files::exists);

        sweeper.heard(1, runs -> runs, Runnable::run);
        assertThat(disk.toFile().list()).containsOnly("blockmgr-own", "quorate-blockmgr-own.lock");
    }

    @Test
    void anExecutorThatStartedBesideAnotherKnowsItsFolderByItsFirstFile() throws IOException {
        Path neighbours = write("neighbour", "shuffle_2_8_0.data.7f3a");
        ScratchSweeper sweeper = sweeper(false);
        Path own = write("own", "shuffle_2_9_0.data.7f3a");

        sweeper.attemptEnded(RUNNING, true);

        assertThat(own).doesNotExist();
        assertThat(neighbours).exists();
    }

    @Test
    void aSilentDriverCostsNoFile() throws IOException {
        List<Path> files = List.of(write("own", "shuffle_3_2_0.data"), leave("ended", "shuffle_3_3_0.data"));

        sweeper(true)
                .heard(
                        1,
                        runs -> {
                            throw new IOException("no answer");
                        },
                        Runnable::run);

        assertThat(files).allMatch(Files::exists);
    }
}
