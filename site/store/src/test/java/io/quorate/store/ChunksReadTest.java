package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.ObjectInputStream;
import java.io.ObjectOutputStream;
import org.junit.jupiter.api.Test;

class ChunksReadTest {
    @Test
    void allOfItReachesTheDriver() throws Exception {
        ChunksRead sent = new ChunksRead();
        sent.sums.put(0L, Fixtures.randomBytes(ChunkSums.BYTES, 1));
        sent.sums.put(7L, Fixtures.randomBytes(ChunkSums.BYTES, 2));
        sent.stamps.add(new Stamp("file", "version"));
        sent.isUnfinished = true;
        sent.spooled = new SumsSpool.Place("spool", 1, 2, ByteString.copyFromUtf8("digest"));
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (ObjectOutputStream out = new ObjectOutputStream(bytes)) {
            out.writeObject(sent);
        }

        Object received = new ObjectInputStream(new ByteArrayInputStream(bytes.toByteArray())).readObject();

        assertThat(received)
                .usingRecursiveComparison()
                .withEqualsForType(ByteString::equals, ByteString.class)
                .isEqualTo(sent);
    }
}
