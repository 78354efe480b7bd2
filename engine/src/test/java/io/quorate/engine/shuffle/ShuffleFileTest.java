package io.quorate.engine.shuffle;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.engine.work.Edition.Source;
import io.quorate.engine.work.Machine;
import io.quorate.kernel.Digest;
import io.quorate.kernel.Piece;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ShuffleFileTest {
    private static final Machine HERE = new Machine("0", "a1", "a1", 0, 1);
    private static final Machine THERE = new Machine("1", "a2", "a2", 0, 1);
    private static final int PARTITIONS = 3;

    @TempDir
    Path folder;

    private final Map<BlockName, byte[]> stored = new HashMap<>();
    private final BlockStore store = new MemoryStore();

    /** Tasks 0 and 1 write two pieces each to partitions 0 and 2. Only the second can meet a full memory. */
    private void write(long bundle, long memoryBytes) throws IOException {
        try (ShuffleFile file = new ShuffleFile(store, 1, bundle, PARTITIONS, 2, memoryBytes)) {
            for (int task = 0; task < 2; task++) {
                assertThat(file.takesAnotherTask()).isTrue();
                for (String place : List.of("0a", "0b", "2a", "2b")) {
                    byte[] bytes = ("." + task + ":" + place).getBytes(StandardCharsets.UTF_8);
                    file.accept(new Piece(task, place.charAt(0) - '0', bytes, 1, bytes.length - 1));
                    Arrays.fill(bytes, (byte) '?');
                }
            }
            file.publish();
        }
    }

    private List<String> read(int partition, List<Source> sources) throws IOException {
        List<String> pieces = new ArrayList<>();
        try (Gatherer gatherer = new Gatherer(store, 1, sources, partition, 1 << 20, holder -> true)) {
            for (Piece piece = gatherer.next(); piece != null; piece = gatherer.next()) {
                pieces.add(new String(piece.toArray(), StandardCharsets.UTF_8));
            }
        }
        return pieces;
    }

    private List<String> read(int partition, Integer... tasks) throws IOException {
        return read(partition, List.of(new Source(HERE, 7, List.of(tasks))));
    }

    @ParameterizedTest
    @ValueSource(longs = {250, 320, 380, 440, 1 << 20})
    void givesEachPartitionItsPiecesInOrderWheneverMemoryRunsOut(long memoryBytes) throws IOException {
        write(7, memoryBytes);

        assertThat(read(0, 0, 1)).containsExactly("0:0a", "0:0b", "1:0a", "1:0b");
        assertThat(read(1, 0, 1)).isEmpty();
        assertThat(read(2, 1)).containsExactly("1:2a", "1:2b");
    }

    @Test
    void noticesEveryFlipInTheFramingAndEveryCut() throws IOException {
        write(7, 1 << 20);
        BlockName name = new BlockName(1, 7, 0);
        byte[] sound = stored.get(name);
        int frameBytes = FrameChain.HEADER_BYTES + "0:0a".length();
        for (int position = 0; position < sound.length; position++) {
            for (int bit = 0; bit < Byte.SIZE && position % frameBytes < FrameChain.HEADER_BYTES; bit++) {
                stored.put(name, sound.clone());
                stored.get(name)[position] ^= (byte) (1 << bit);
                assertThatThrownBy(() -> read(0, 1)).isInstanceOf(UnreadableBlockException.class);
            }
            stored.put(name, Arrays.copyOf(sound, position));
            assertThatThrownBy(() -> read(0, 1)).isInstanceOf(UnreadableBlockException.class);
        }
    }

    @Test
    void refusesASoundBlockOfAnotherPartitionOrBundle() throws IOException {
        write(7, 1 << 20);
        write(8, 1 << 20);
        stored.put(new BlockName(1, 7, 0), stored.get(new BlockName(1, 7, 1)));
        stored.put(new BlockName(1, 7, 2), stored.get(new BlockName(1, 8, 2)));

        assertThatThrownBy(() -> read(0, 0)).isInstanceOf(UnreadableBlockException.class);
        assertThatThrownBy(() -> read(2, 0)).isInstanceOf(UnreadableBlockException.class);
    }

    @Test
    void gathersEveryBlockOnceFromHereAndElsewhere() throws IOException {
        for (int bundle = 0; bundle < 700; bundle++) {
            write(bundle, 1 << 20);
        }
        List<Source> sources = LongStream.range(0, 700)
                .mapToObj(bundle -> new Source(bundle % 10 == 0 ? HERE : THERE, bundle, List.of(0)))
                .toList();

        assertThat(read(2, sources)).hasSize(2 * 700);
    }

    @Test
    void tellsWhichPartitionsTwoAttemptsDifferInUnlessATableIsDamaged() {
        Digest one = new Digest(1, 0, 0, 0);
        Digest two = new Digest(2, 0, 0, 0);
        SegmentTable before = SegmentTable.of(new TreeMap<>(Map.of(0, one, 1, one, 2, one)));
        SegmentTable after = SegmentTable.of(new TreeMap<>(Map.of(0, one, 1, two, 3, one)));
        byte[] bytes = before.toArray();

        assertThat(SegmentTable.parse(bytes).orElseThrow().differences(after, 5).stream())
                .containsExactly(1, 2, 3);
        bytes[5] ^= 1;
        assertThat(SegmentTable.parse(bytes)).isEmpty();
    }

    private final class MemoryStore implements BlockStore {
        @Override
        public Path draft(int job, long bundle) {
            return folder.resolve("draft");
        }

        @Override
        public void publish(int job, long bundle, Path draft, long[] blockLengths) throws IOException {
            ByteArrayInputStream file = new ByteArrayInputStream(Files.readAllBytes(draft));
            for (int index = 0; index < blockLengths.length; index++) {
                stored.put(new BlockName(job, bundle, index), file.readNBytes((int) blockLengths[index]));
            }
            assertThat(file.available()).isZero();
        }

        @Override
        public void delete(int job, long bundle) {
            stored.keySet().removeIf(name -> name.bundle() == bundle);
        }

        @Override
        public boolean isLocal(Machine holder) {
            return holder.equals(HERE);
        }

        @Override
        public Block openLocal(BlockName name) {
            return new Block(stored.get(name).length, new ByteArrayInputStream(stored.get(name)));
        }

        @Override
        public void fetch(Machine holder, List<BlockName> names, long memoryBytes, Receiver receiver) {
            names.forEach(name -> receiver.received(name, openLocal(name)));
        }
    }
}
