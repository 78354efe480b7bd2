package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.kernel.Frame;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** Every piece that a run makes reaches its partition's block unchanged and in order, in bounded memory. */
@Timeout(120)
class ShuffleOutputTest {
    private static final long RUN = 7;
    private static final int PARTITIONS = 5;
    private static final int LAST_TASK = 3;

    private record Copy(int partition, int task, ByteString bytes) {
        Copy(Frame piece) {
            this(piece.partition(), piece.task(), ByteString.copyFrom(piece.bytes(), piece.offset(), piece.length()));
        }
    }

    @AfterEach
    void close() {
        ShuffleOutput.close(RUN);
    }

    @Test
    void everyPieceArrivesWhereverTheLimitFalls() throws Exception {
        for (int seed = 0; seed < 100; seed++) {
            Random random = new Random(seed);
            FramePipe pipe = new FramePipe();
            ShuffleOutput output = ShuffleOutput.open(RUN, LAST_TASK, 1, random.nextInt(1 << (seed % 25)), pipe);
            FutureTask<List<Copy>> tasks = new FutureTask<>(() -> runTasks(random, output, pipe));
            new Thread(tasks).start();
            List<Copy> read = new ArrayList<>();
            for (int partition = 0; partition < PARTITIONS; partition++) {
                read.addAll(writeAndRead(output, partition));
            }
            assertThat(read).as("seed %s", seed).isEqualTo(tasks.get());
        }
    }

    @Test
    void aSharedFileHasNoBlockForAnEmptySliceAndItsReaderMissesAnyOther() throws IOException {
        FramePipe pipe = new FramePipe();
        ShuffleOutput left = ShuffleOutput.open(RUN, 0, 4, 1_000, pipe);
        ShuffleOutput writer = ShuffleOutput.open(RUN, 1, 4, 1_000, pipe);
        List.of(left, writer).forEach(output -> output.shareWriting(1));
        left.add(new Frame(0, 0, 0, new byte[1], 0, 1));
        left.add(new Frame(0, 0, 2, new byte[1], 0, 1));
        writer.add(new Frame(1, 0, 0, new byte[1], 0, 1));
        pipe.end();
        writer.takeOver(left);
        List<byte[]> blocks = new ArrayList<>();
        for (int slice = 0; slice < 4; slice++) {
            ByteArrayOutputStream block = new ByteArrayOutputStream();
            writer.writeBlock(slice, block);
            blocks.add(block.toByteArray());
        }
        assertThat(blocks).map(block -> block.length > 0).containsExactly(true, false, true, false);
        assertThat(writer.heldBytes()).isZero();

        List<Integer> tasks = new ArrayList<>();
        ShuffleInput input = new ShuffleInput(
                new OutputSnapshot(0, ByteString.EMPTY, List.of(new OutputSnapshot.Source(RUN, List.of(0, 1)))),
                0,
                0,
                4);
        input.read(new ByteArrayInputStream(blocks.get(0)), 1, piece -> tasks.add(piece.task()));
        assertThat(input.nextSlice()).isEqualTo(2);
        input.moveTo(1);
        assertThat(input.incompleteRuns()).isEmpty();
        input.moveTo(2);
        assertThat(input.incompleteRuns()).containsExactly(RUN);
        input.read(new ByteArrayInputStream(blocks.get(2)), 1, piece -> tasks.add(piece.task()));
        assertThat(input.incompleteRuns()).isEmpty();
        assertThat(tasks).containsExactly(1, 0, 0);
    }

    /** Spark writes a first slice last if it lies with its group. */
    @Test
    void eachBlockNamesTheNextSliceInWhateverOrderTheyAreWritten() throws IOException {
        for (List<Integer> order : Collections2.permutations(List.of(0, 1, 3))) {
            FramePipe pipe = new FramePipe();
            ShuffleOutput output = ShuffleOutput.open(RUN, LAST_TASK, 4, 1_000, pipe);
            for (int slice : List.of(0, 1, 3)) {
                output.add(new Frame(0, 0, slice, new byte[1], 0, 1));
            }
            pipe.end();
            int[] nextSlices = new int[4];
            for (int slice : order) {
                ByteArrayOutputStream block = new ByteArrayOutputStream();
                output.writeBlock(slice, block);
                BlockFormat.Reader reader = new BlockFormat.Reader(0);
                assertThat(reader.open(new ByteArrayInputStream(block.toByteArray())))
                        .isTrue();
                assertThat(reader.next()).isNotNull();
                assertThat(reader.next()).isNull();
                nextSlices[slice] = reader.nextSlice();
            }
            assertThat(nextSlices).as("written in the order %s", order).containsExactly(1, 3, 0, 0);
        }
    }

    @Test
    void aRunEndsWithTheTaskThatExceedsTheLimit() throws IOException {
        ShuffleOutput output = ShuffleOutput.open(RUN, LAST_TASK, 1, 1_000, new FramePipe());
        output.add(new Frame(0, 0, new byte[600], 0, 600));
        assertThat(output.endsWith(0)).isFalse();
        output.add(new Frame(1, 0, new byte[600], 0, 600));
        assertThat(output.endsWith(1)).isTrue();
    }

    @Test
    void aStoppedTaskThatWritesOnDoesNotCostTheRunItsEarlierTasks() throws IOException {
        FramePipe pipe = new FramePipe();
        ShuffleOutput output = ShuffleOutput.open(RUN, LAST_TASK, 1, 1_000, pipe);
        Frame earlier = new Frame(0, 1, new byte[10], 0, 10);
        output.add(earlier);
        pipe.end();
        assertThat(writeAndRead(output, 0)).isEmpty();

        output.add(new Frame(LAST_TASK, 0, new byte[10], 0, 10));
        pipe.flush();

        assertThat(writeAndRead(output, 1)).containsExactly(new Copy(earlier));
    }

    @Test
    void aBlockOfARunThatBrokeOffGetsNoEnd() {
        FramePipe pipe = new FramePipe();
        ShuffleOutput output = ShuffleOutput.open(RUN, LAST_TASK, 1, 0, pipe);
        pipe.breakOff();
        assertThatThrownBy(() -> output.writeBlock(0, OutputStream.nullOutputStream()))
                .isInstanceOf(IOException.class);
    }

    /** No later block would notice, and every site would lose the same piece. */
    @Test
    void aPieceThatComesAfterItsBlockFailsEvenTheLastBlock() throws IOException {
        FramePipe pipe = new FramePipe();
        ShuffleOutput output = ShuffleOutput.open(RUN, LAST_TASK, 1, 0, pipe);
        output.add(new Frame(LAST_TASK, PARTITIONS - 1, new byte[1], 0, 1));
        output.add(new Frame(LAST_TASK, 0, new byte[1], 0, 1));
        pipe.flush();
        pipe.end();
        assertThatThrownBy(() -> output.writeBlock(PARTITIONS - 1, OutputStream.nullOutputStream()))
                .hasMessageContaining("out of turn");
    }

    /** Returns the pieces as the blocks should hold them. Some are larger than any buffer on their way. */
    private static List<Copy> runTasks(Random random, ShuffleOutput output, FramePipe pipe) throws IOException {
        List<Copy> made = new ArrayList<>();
        for (int task = 0; task == 0 || !output.endsWith(task - 1); task++) {
            for (int partition = 0; partition < PARTITIONS; partition++) {
                for (int pieces = random.nextInt(6); pieces > 0; pieces--) {
                    byte[] bytes = new byte[1 + random.nextInt(1 << random.nextInt(21))];
                    random.nextBytes(bytes);
                    Frame piece = new Frame(task, partition, bytes, 1, bytes.length - 1);
                    made.add(new Copy(piece));
                    output.add(piece);
                    // The bytes were only borrowed.
                    Arrays.fill(bytes, (byte) 0);
                }
            }
        }
        pipe.flush();
        pipe.end();
        made.sort(Comparator.comparing(Copy::partition));
        return made;
    }

    private static List<Copy> writeAndRead(ShuffleOutput output, int partition) throws IOException {
        ByteArrayOutputStream block = new ByteArrayOutputStream();
        output.writeBlock(partition, block);
        BlockFormat.Reader reader = new BlockFormat.Reader(partition);
        assertThat(reader.open(new ByteArrayInputStream(block.toByteArray()))).isTrue();
        assertThat(reader.place()).isEqualTo(partition);
        List<Copy> pieces = new ArrayList<>();
        for (Frame piece = reader.next(); piece != null; piece = reader.next()) {
            pieces.add(new Copy(piece));
        }
        assertThat(reader.wasWhole()).isTrue();
        return pieces;
    }
}
