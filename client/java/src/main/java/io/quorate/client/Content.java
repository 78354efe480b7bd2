package io.quorate.client;

import com.google.protobuf.ByteString;
import io.grpc.Deadline;
import io.quorate.protocol.model.Hasher;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.MessageDigest;
import java.util.Optional;

/** What some bytes must be. */
record Content(ByteString sha256, long lengthBytes) {

    private static final int BUFFER_BYTES = 128 << 10;

    static Content of(Path file, Optional<Deadline> deadline) throws IOException {
        MessageDigest sha256 = Hasher.newSha256();
        try (InputStream in = Files.newInputStream(file)) {
            byte[] buffer = new byte[BUFFER_BYTES];
            long length = 0;
            for (int read = in.read(buffer); read >= 0; read = in.read(buffer)) {
                sha256.update(buffer, 0, read);
                length += read;
                requireTimeLeft(file, deadline);
            }
            return new Content(ByteString.copyFrom(sha256.digest()), length);
        }
    }

    /** For whoever hashes a file, after each piece. */
    static void requireTimeLeft(Path file, Optional<Deadline> deadline) {
        if (deadline.filter(Deadline::isExpired).isPresent()) {
            throw QuorateException.noAnswer(
                    file + " was still being hashed at the timeout; repeat this with a longer one");
        }
    }
}
