package io.quorate.client;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Hasher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;

/** What some bytes must be. */
record Content(ByteString sha256, long lengthBytes) {

    private static final int BUFFER_BYTES = 128 << 10;

    static Content of(Path file) throws IOException {
        MessageDigest sha256 = Hasher.newSha256();
        try (InputStream in = Files.newInputStream(file)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            long length = 0;
            for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
                sha256.update(buffer, 0, read);
                length += read;
            }
            return new Content(ByteString.copyFrom(sha256.digest()), length);
        }
    }
}
