package io.quorate.client;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.wire.Part;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.DigestOutputStream;
import java.security.MessageDigest;

/** What some bytes must be. */
record Content(ByteString sha256, long lengthBytes) {

    static Content of(Part part) {
        return new Content(part.getSha256(), part.getLengthBytes());
    }

    static Content of(Path file) throws IOException {
        MessageDigest sha256 = Hasher.newSha256();
        try (InputStream in = Files.newInputStream(file)) {
            long length = in.transferTo(new DigestOutputStream(OutputStream.nullOutputStream(), sha256));
            return new Content(ByteString.copyFrom(sha256.digest()), length);
        }
    }
}
