package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;
import static io.quorate.store.Fixtures.flipBit;
import static io.quorate.store.Fixtures.randomBytes;
import static io.quorate.store.Fixtures.sha256;
import static io.quorate.store.Fixtures.truncate;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.ManifestFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(booleans = {false, true})
class InputFileTest {
    private static final byte[] BYTES = randomBytes(5 * CHUNK_BYTES + 123, 1);

    @Parameter
    boolean throughHadoop;

    @TempDir
    Path folder;

    private Store store;
    private ManifestFile file;

    @BeforeEach
    void deliver() throws IOException {
        store = throughHadoop
                ? NoRenameFileSystem.storeAt(folder)
                : Store.open(folder.toString(), Map.of(), Fixtures.KEY);
        file = deliver("f", BYTES);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void aChecksumIsRememberedForExactlyTheBytesThatWereRead() throws IOException {
        ManifestFile shortened =
                file.toBuilder().setLengthBytes(2 * CHUNK_BYTES).build();
        assertThat(store.inputs().sha256("in", shortened)).isNotEqualTo(Fixtures.sha256(BYTES));
        assertThat(store.inputs().recallSha256(file)).isEmpty();

        assertThat(store.inputs().sha256("in", file)).isEqualTo(Fixtures.sha256(BYTES));
        assertThat(store.inputs().recallSha256(file)).contains(Fixtures.sha256(BYTES));

        Fixtures.flipBit(folder.resolve(StorePaths.checksum(file.getDigest())), 50);
        assertThat(store.inputs().recallSha256(file)).isEmpty();
    }

    @Test
    void aFilesDigestIsThatOfItsChunksDigestsHoweverItWasDivided() throws IOException {
        ByteString joined = ByteString.EMPTY;
        for (int chunk = 0; chunk < 6; chunk++) {
            joined = joined.concat(Digests.sha256(chunk(chunk)));
        }
        List<ChunkSums> ranges = List.of(
                store.inputs().hash("in", "f", 0, 2 * CHUNK_BYTES),
                store.inputs().hash("in", "f", 2 * CHUNK_BYTES, BYTES.length - 2 * CHUNK_BYTES));

        assertThat(file.getDigest()).isEqualTo(Digests.sha256(joined));
        assertThat(store.inputs().index("f", BYTES.length, ranges)).isEqualTo(file);
        assertThat(deliver("empty", new byte[0]).getDigest()).isEqualTo(sha256(new byte[0]));
    }

    @Test
    void anyRangeReadsAsDeliveredAndBytesAddedLaterDoNotExist() throws IOException {
        Files.write(data(), new byte[CHUNK_BYTES], StandardOpenOption.APPEND);
        Random random = new Random(2);
        try (InputFile input = store.inputs().open("in", file)) {
            for (int round = 0; round < 200; round++) {
                int position = random.nextBoolean() ? random.nextInt(BYTES.length) : random.nextInt(6) * CHUNK_BYTES;
                byte[] buffer = new byte[4 + random.nextInt(3 * CHUNK_BYTES)];
                int read = input.read(position, buffer, 3, buffer.length - 3);

                assertThat(read).isEqualTo(Math.min(buffer.length - 3, BYTES.length - position));
                assertThat(Arrays.mismatch(buffer, 3, 3 + read, BYTES, position, position + read))
                        .isEqualTo(-1);
            }
            assertThat(input.read(BYTES.length, new byte[1], 0, 1)).isEqualTo(-1);
        }
    }

    @Test
    void changedShortAndMissingFilesEachNameTheirChunk() throws IOException {
        truncate(data(), 4 * CHUNK_BYTES + 1);
        assertDamaged(file, 4, "cut short");
        flipBit(data(), 3 * CHUNK_BYTES - 1);
        assertDamaged(file, 2, "changed");
        Files.delete(data());
        assertDamaged(file, 0, "missing");
    }

    @Test
    void aChangeThatKeepsTheChunksCrcIsNeverRead() throws IOException {
        // Adding CRC32C's own polynomial to any bytes leaves their CRC as it was.
        byte[] polynomial = {(byte) 0xf1, 0x76, (byte) 0xec, 0x05, 0x01};
        byte[] forged = BYTES.clone();
        for (int at = 0; at < polynomial.length; at++) {
            forged[2 * CHUNK_BYTES + 100 + at] ^= polynomial[at];
        }
        assertThat(Hashing.crc32c().hashBytes(forged))
                .isEqualTo(Hashing.crc32c().hashBytes(BYTES));

        Files.write(data(), forged);
        assertDamaged(file, 2, "changed");
    }

    @Test
    void anIndexThatAnyoneButTheSiteWroteCannotVouchForChangedBytes() throws IOException {
        flipBit(data(), CHUNK_BYTES);
        StoreKey guessed = StoreKey.random();
        ChunkSums forged =
                Store.open(folder.toString(), Map.of(), guessed).inputs().hash("in", "f", 0, BYTES.length);
        ChunkIndex.write(new LocalVolume(folder), guessed, file.getDigest(), forged);

        assertDamaged(file, 0, "so is its index");
    }

    @Test
    void chunksCannotSwapPlacesTogetherWithTheirEntries() throws IOException {
        swapFirstTwo(data(), CHUNK_BYTES);
        swapFirstTwo(index(file), (int) Files.size(index(file)) / 6);
        assertDamaged(file, 0, "so is its index");
    }

    @Test
    void aChangeWhileTheFileIsOpenIsNeverRead() throws IOException {
        byte[] buffer = new byte[BYTES.length];
        try (InputFile input = store.inputs().open("in", file)) {
            input.read(0, buffer, 0, buffer.length);
            // Every byte of a short last chunk, and every alignment at both ends of a whole one.
            for (int position : IntStream.concat(
                            IntStream.range(0, 200), IntStream.range(5 * CHUNK_BYTES - 200, BYTES.length))
                    .toArray()) {
                flipBit(data(), position);
                assertThatThrownBy(() -> input.read(0, buffer, 0, buffer.length))
                        .isInstanceOf(DamagedInputException.class);
                flipBit(data(), position);
            }
        }
    }

    @Test
    void aSiteWithANewKeyStillReadsItsFiles() throws IOException {
        store.close();
        store = Store.open(folder.toString(), Map.of(), StoreKey.random());
        assertThat(readAll(file)).isEqualTo(BYTES);
    }

    @Test
    void aFileOfOneChunkIsCheckedWithoutAnIndex() throws IOException {
        ManifestFile small = deliver("small", chunk(0).toByteArray());
        assertThat(index(small)).doesNotExist();
        assertThat(readAll(small)).isEqualTo(chunk(0).toByteArray());

        flipBit(folder.resolve("in/small"), 9);
        assertDamaged(small, 0, "changed");
        repair(small, 0, chunk(0));
        assertThat(readAll(small)).isEqualTo(chunk(0).toByteArray());
    }

    @Test
    void aRepairIsVerifiedAndLeavesTheDeliveredFileAlone() throws IOException {
        flipBit(data(), CHUNK_BYTES);
        truncate(data(), 5 * CHUNK_BYTES);
        byte[] damaged = Files.readAllBytes(data());

        assertThatThrownBy(() -> repair(file, 1, chunk(2))).isInstanceOf(WrongBytesException.class);
        repair(file, 1, chunk(1));
        repair(file, 5, chunk(5));

        assertThat(readAll(file)).isEqualTo(BYTES);
        assertThat(data()).hasBinaryContent(damaged);

        flipBit(folder.resolve(StorePaths.repair(file.getDigest(), 1)), 0);
        assertDamaged(file, 1, "changed");
    }

    @Test
    void aMissingOrDamagedIndexIsRebuilt() throws IOException {
        byte[] original = Files.readAllBytes(index(file));
        for (int position = 0; position < original.length; position += 13) {
            flipBit(index(file), position);
            assertThat(readAll(file)).isEqualTo(BYTES);
            assertThat(index(file)).hasBinaryContent(original);
        }
        Files.delete(index(file));
        assertThat(readAll(file)).isEqualTo(BYTES);
        assertThat(index(file)).hasBinaryContent(original);
    }

    @Test
    void anotherFilesIndexCannotVouchForItsBytes() throws IOException {
        ManifestFile other = deliver("other", randomBytes(BYTES.length, 3));
        Files.write(data(), Files.readAllBytes(folder.resolve("in/other")));
        Files.write(index(file), Files.readAllBytes(index(other)));
        assertDamaged(file, 0, "so is its index");
    }

    @Test
    void withBothFileAndIndexDamagedAPeersDigestsLocateTheDamage() throws IOException {
        ByteString digests;
        try (InputFile input = store.inputs().open("in", file)) {
            digests = input.chunkDigests().orElseThrow();
        }
        Files.delete(index(file));
        flipBit(data(), 3 * CHUNK_BYTES);
        assertDamaged(file, 0, "so is its index");

        ByteString swapped = digests.substring(Digests.BYTES).concat(digests.substring(0, Digests.BYTES));
        assertThatThrownBy(() -> store.inputs().restoreIndex(file, swapped)).isInstanceOf(WrongBytesException.class);
        store.inputs().restoreIndex(file, digests);
        assertDamaged(file, 3, "changed");
    }

    @Test
    void aSplitNeedsOnlyItsOwnEntriesOfTheIndex() throws IOException {
        // With both of these gone, a reader that depended on the whole index could not go on.
        flipBit(index(file), 0);
        flipBit(data(), 0);
        byte[] buffer = new byte[CHUNK_BYTES];
        try (InputFile input = store.inputs().open("in", file)) {
            input.read(3 * CHUNK_BYTES, buffer, 0, buffer.length);
        }
        assertThat(buffer).isEqualTo(chunk(3).toByteArray());
    }

    private ManifestFile deliver(String name, byte[] bytes) throws IOException {
        Files.write(Files.createDirectories(folder.resolve("in")).resolve(name), bytes);
        return store.inputs().index(name, bytes.length, List.of(store.inputs().hash("in", name, 0, bytes.length)));
    }

    private static void swapFirstTwo(Path path, int length) throws IOException {
        byte[] before = Files.readAllBytes(path);
        byte[] after = before.clone();
        System.arraycopy(before, 0, after, length, length);
        System.arraycopy(before, length, after, 0, length);
        Files.write(path, after);
    }

    private Path data() {
        return folder.resolve("in/f");
    }

    private Path index(ManifestFile of) {
        return folder.resolve(StorePaths.index(of.getDigest()));
    }

    private static ByteString chunk(int number) {
        return ByteString.copyFrom(
                BYTES, number * CHUNK_BYTES, Math.min(CHUNK_BYTES, BYTES.length - number * CHUNK_BYTES));
    }

    private byte[] readAll(ManifestFile of) throws IOException {
        byte[] all = new byte[(int) of.getLengthBytes()];
        try (InputFile input = store.inputs().open("in", of)) {
            input.read(0, all, 0, all.length);
        }
        return all;
    }

    private void repair(ManifestFile of, int chunk, ByteString bytes) throws IOException {
        try (InputFile input = store.inputs().open("in", of)) {
            input.repair(chunk, bytes);
        }
    }

    private void assertDamaged(ManifestFile of, long chunk, String how) {
        assertThatThrownBy(() -> readAll(of))
                .hasMessageContaining(how)
                .isInstanceOfSatisfying(
                        DamagedInputException.class,
                        damage -> assertThat(damage.chunk()).isEqualTo(chunk));
    }
}
