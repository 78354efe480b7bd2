package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Manifests;
import org.junit.jupiter.api.Test;

class FileSumsTest {
    @Test
    void joinsTheChunksOfSeveralPagesInAnyOrder() {
        int chunks = 2_500;
        FileSums joined = new FileSums((long) chunks * Manifests.CHUNK_BYTES);
        ChunkSums inOrder = new ChunkSums();
        for (int chunk = 0; chunk < chunks; chunk++) {
            assertThat(joined.whole()).isEmpty();
            inOrder.addSum(Fixtures.randomBytes(ChunkSums.BYTES, chunk), 0);
            int other = chunks - 1 - chunk;
            ChunksRead read = new ChunksRead();
            read.sums.put((long) other, Fixtures.randomBytes(ChunkSums.BYTES, other));
            joined.add(read);
        }
        assertThat(joined.whole().orElseThrow().fileDigest()).isEqualTo(inOrder.fileDigest());
    }
}
