package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.protocol.model.Digests;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** Indexes differ in their kind of tag, and machines in how they compute SHA-256. */
class ChunkSumsTest {
    private static final StoreKey KEY = StoreKey.of(new byte[32]);
    private static final BulkSha256 BULK = () -> Optional.of(chunks -> {
        ByteBuffer digests = ByteBuffer.allocate(BulkSha256.CHUNKS * Digests.BYTES);
        for (int at = 0; at < chunks.length; at += CHUNK_BYTES) {
            digests.put(ChunkSums.sha256(chunks, at, CHUNK_BYTES));
        }
        return digests.array();
    });

    private final byte[] chunk = new byte[CHUNK_BYTES];

    ChunkSumsTest() {
        new Random(1).nextBytes(chunk);
    }

    @Test
    void polymurTagsAreThoseOfStoredIndexes() {
        ChunkTag polymur = new PolymurTag(KEY);
        byte[] sum = ChunkSums.sumOf(
                polymur, ChunkSums.sha256(chunk, 0, CHUNK_BYTES), polymur.universalHash(chunk, 0, CHUNK_BYTES));
        assertThat(HexFormat.of().formatHex(sum))
                .isEqualTo("96e633b75e0ebfbdfce81f8a171ff51b2b773329f65375e28b0d7187395098a66f81d7cddba4fa0f");
    }

    @Test
    void everyMachineChecksEveryKindOfTagAndSeesAFlipInAnyByte() {
        for (ChunkTag written : KEY.chunkTags()) {
            for (int length : new int[] {1, 15, 16, 8191, 8193, CHUNK_BYTES - 3}) {
                // Not the chunk's digest, so that only the tag can match.
                byte[] sum = ChunkSums.sumOf(written, new byte[Digests.BYTES], written.universalHash(chunk, 3, length));
                List<ChunkTag> kinds = new ArrayList<>(KEY.chunkTags());
                assertThat(ChunkSums.matches(kinds, sum, chunk, 3, length)).isTrue();
                assertThat(kinds.get(0)).hasSameClassAs(written);
                assertThat(ChunkSums.matches(kinds, sum, chunk, 3, length - 1)).isFalse();
                for (int index = length - 1; index >= 0; index -= 509) {
                    chunk[3 + index] ^= 1;
                    assertThat(ChunkSums.matches(kinds, sum, chunk, 3, length)).isFalse();
                    chunk[3 + index] ^= 1;
                }
                assertThat(ChunkSums.matches(new ArrayList<>(StoreKey.random().chunkTags()), sum, chunk, 3, length))
                        .isFalse();
            }
        }
    }

    @Test
    void nhHashesAreThoseOfStoredIndexes() {
        byte[] bytes = new byte[9_000];
        new Random(1).nextBytes(bytes);
        assertThat(HexFormat.of().formatHex(new NhTag(StoreKey.of(new byte[32])).universalHash(bytes, 3, 8_990)))
                .isEqualTo("0000231e86d5b157f9d4f73796230c513912184b8df8bbb2dde50bedadedc956facc6f51");
    }

    @Test
    void anNhHashIsTheSameOnceCompiledAndDependsOnEveryByte() {
        ChunkTag nh = new NhTag(KEY);
        byte[] first = nh.universalHash(chunk, 0, CHUNK_BYTES);
        for (int index = 0; index < CHUNK_BYTES; index++) {
            chunk[index] ^= (byte) (1 << (index % 7));
            assertThat(nh.universalHash(chunk, 0, CHUNK_BYTES)).isNotEqualTo(first);
            chunk[index] ^= (byte) (1 << (index % 7));
        }
        assertThat(nh.universalHash(chunk, 0, CHUNK_BYTES)).isEqualTo(first);
    }

    @Test
    void anNhHashSeesMovedWordsAndBlocksAndAppendedZeros() {
        ChunkTag nh = new NhTag(KEY);
        List<String> hashes = new ArrayList<>();
        for (int place : new int[] {0, 4, 8, 32, 8192}) {
            for (int length : new int[] {8193, 8194, 16_384, CHUNK_BYTES}) {
                byte[] zerosButOne = new byte[length];
                zerosButOne[place] = 1;
                hashes.add(HexFormat.of().formatHex(nh.universalHash(zerosButOne, 0, length)));
            }
        }
        assertThat(hashes).doesNotHaveDuplicates();
    }

    @Test
    void aSeriesOfAnyLengthHasTheSumsOfItsChunksInOrder() {
        Random random = new Random(2);
        for (int count : new int[] {1, 5, 19, 20, 21, 70}) {
            ChunkHasher hasher = new ChunkHasher(KEY, BULK);
            List<byte[]> expected = new ArrayList<>();
            List<byte[]> sums = new ArrayList<>();
            for (int index = 0; index < count; index++) {
                random.nextBytes(chunk);
                int length = index == 40 ? 100 : CHUNK_BYTES;
                expected.add(ChunkSums.sumOf(KEY, chunk, 0, length));
                hasher.add(chunk, 0, length, sums::add);
            }
            hasher.flush();
            assertThat(sums).containsExactlyElementsOf(expected);
        }
    }

    @Test
    void unlikeMachinesMayHashOneFileButEachMustFinish() throws IOException {
        FileSums file = new FileSums(CHUNK_BYTES);
        for (ChunksRead read : List.of(new ChunksRead(), new ChunksRead(BULK))) {
            read.add(KEY, "f", 0, chunk, 0, CHUNK_BYTES);
            read.finish();
            file.add(read);
        }
        assertThat(file.whole()).isPresent();

        ChunksRead unfinished = new ChunksRead(BULK);
        unfinished.add(KEY, "f", 0, chunk, 0, CHUNK_BYTES);
        file.add(unfinished);
        assertThat(file.whole()).isEmpty();
    }

    @Test
    void aChunkThatChangedIsNoticedEvenIfItWasStillHeld() {
        ChunksRead read = new ChunksRead(BULK);
        assertThatThrownBy(() -> {
                    for (int number = 0; number < 8; number++) {
                        read.add(KEY, "f", number, chunk, 0, CHUNK_BYTES);
                    }
                    chunk[0] ^= 1;
                    read.add(KEY, "f", 7, chunk, 0, CHUNK_BYTES);
                    read.finish();
                })
                .hasMessage("f changed while it was read");
    }
}
