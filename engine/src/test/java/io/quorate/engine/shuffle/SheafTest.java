package io.quorate.engine.shuffle;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.quorate.engine.shuffle.BlockStore.Block;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SheafTest {
    private static final Sheaf SHEAF = new Sheaf(1, 10, 20, 1, 8);

    @TempDir
    Path folder;

    private final Catalogue catalogue = new Catalogue();

    private Path publish(int job, long bundle, String... blocks) throws IOException {
        Path file = Files.writeString(folder.resolve("bundle-" + bundle), String.join("", blocks));
        catalogue.add(
                job,
                bundle,
                file,
                Arrays.stream(blocks).mapToLong(String::length).toArray());
        return file;
    }

    /** Through the smallest buffer that will do. */
    private byte[] tied() {
        Tying tying = catalogue.tie(SHEAF);
        ByteBuffer tied = ByteBuffer.allocate(tying.lengthBytes());
        ByteBuffer buffer = ByteBuffer.allocate(tying.leastBufferBytes());
        while (tied.hasRemaining()) {
            tying.fill(buffer.clear());
            tied.put(buffer.flip());
        }
        return tied.array();
    }

    private static Map<Long, String> untied(byte[] bytes) throws IOException {
        List<BlockName> wanted = LongStream.range(0, 30)
                .mapToObj(bundle -> new BlockName(1, bundle, 1))
                .toList();
        Map<Long, String> texts = new TreeMap<>();
        for (Map.Entry<BlockName, Block> entry :
                SHEAF.untie(Unpooled.wrappedBuffer(bytes), wanted).entrySet()) {
            texts.put(
                    entry.getKey().bundle(), new String(entry.getValue().bytes().readAllBytes(), UTF_8));
        }
        return texts;
    }

    @Test
    void freesItsBytesOnceTheWantedBlocksAreClosed() throws IOException {
        publish(1, 10, "x", "wanted");
        publish(1, 11, "x", "replaced");
        BlockName wanted = new BlockName(1, 10, 1);
        ByteBuf received = Unpooled.copiedBuffer(tied());
        Map<BlockName, Block> blocks = SHEAF.untie(received, List.of(wanted));
        received.release();

        assertThat(blocks).containsOnlyKeys(wanted);
        assertThat(received.refCnt()).isOne();
        blocks.get(wanted).close();
        assertThat(received.refCnt()).isZero();
    }

    @Test
    void aHolderKeepsFewFilesOpenAndNoneOfAClosedJob() throws IOException {
        int files = Catalogue.MOST_OPEN_FILES + 50;
        for (long bundle = 0; bundle < files; bundle++) {
            publish(1, bundle, "x", "block");
        }
        Tying all = catalogue.tie(new Sheaf(1, 0, files, 1, 8));
        ByteBuffer tied = ByteBuffer.allocate(all.lengthBytes());
        all.fill(tied);

        assertThat(tied.getLong(tied.limit() - Sheaf.HEADER_BYTES - "block".length()))
                .isEqualTo(files - 1);
        assertThat(countOpenFiles()).isEqualTo(Catalogue.MOST_OPEN_FILES);
        LongStream.range(0, files).forEach(catalogue::remove);
        assertThat(countOpenFiles()).isZero();
    }

    private long countOpenFiles() throws IOException {
        Path real = folder.toRealPath();
        try (Stream<Path> handles = Files.list(Path.of("/proc/self/fd"))) {
            return handles.filter(handle -> leadsInto(handle, real)).count();
        }
    }

    private static boolean leadsInto(Path handle, Path folder) {
        try {
            return Files.readSymbolicLink(handle).startsWith(folder);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }

    @Test
    void holdsTheSmallBlocksOfItsJobPartitionAndRangeOnly() throws IOException {
        publish(1, 9, "x", "early");
        publish(1, 10, "xx", "first", "x");
        publish(2, 11, "x", "foreign");
        publish(1, 12, "x", "far too long");
        publish(1, 13, "x");
        publish(1, 14, "x", "closed");
        catalogue.remove(14);
        publish(1, 20, "xxx", "the last");
        publish(1, 21, "x", "late");

        assertThat(untied(tied())).isEqualTo(Map.of(10L, "first", 20L, "the last"));
    }

    @Test
    void leavesOutWhatItsDiskHasLost() throws IOException {
        Files.delete(publish(1, 10, "x", "gone"));
        Files.writeString(publish(1, 11, "x", "short"), "xsh");
        publish(1, 12, "x", "sound");

        assertThat(untied(tied())).isEqualTo(Map.of(12L, "sound"));
    }

    @Test
    void yieldsNoPartOfABlockWhenCutShort() throws IOException {
        publish(1, 10, "x", "one");
        publish(1, 11, "x", "two");
        byte[] whole = tied();

        for (int length = 0; length < whole.length; length++) {
            assertThat(untied(Arrays.copyOf(whole, length)))
                    .isEqualTo(length < whole.length / 2 ? Map.of() : Map.of(10L, "one"));
        }
    }

    @Test
    void travelsUnderANameThatNoBlockHas() {
        BlockName first = new BlockName(3, (1L << 36) - 1, 7);
        BlockName last = new BlockName(3, first.bundle() + (1 << 20) - 1, 7);
        Sheaf widest = Sheaf.of(List.of(last, first), 512 * 1024).orElseThrow();

        assertThat(widest).isEqualTo(new Sheaf(3, first.bundle(), last.bundle(), 7, 512 * 1024));
        assertThat(Sheaf.named(widest.name())).contains(widest);
        assertThat(Sheaf.named(last)).isEmpty();
        assertThat(Sheaf.of(List.of(first, new BlockName(3, last.bundle() + 1, 7)), 1024))
                .isEmpty();
    }
}
