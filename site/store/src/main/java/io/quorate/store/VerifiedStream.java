package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Hasher;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.security.MessageDigest;

/** Reads a whole file, and throws {@link WrongBytesException} in place of its end unless it has the right SHA-256. */
final class VerifiedStream extends InputStream {
    private final Volume.Source source;
    private final String path;
    private final ByteString expected;
    private final MessageDigest sha256 = Hasher.newSha256();
    private long position;
    private boolean verified;

    VerifiedStream(Volume volume, String path, ByteString expected) throws IOException {
        this.source = volume.open(path);
        this.path = path;
        this.expected = expected;
    }

    /** False for a missing, changed or unreadable file. A file system that does not answer throws. */
    static boolean isIntact(Volume volume, String path, ByteString expected) throws IOException {
        try (VerifiedStream in = new VerifiedStream(volume, path, expected)) {
            byte[] buffer = new byte[64 * 1024];
            while (!in.verified) {
                in.fill(buffer, 0, buffer.length);
            }
            return true;
        } catch (FileNotFoundException | WrongBytesException damaged) {
            return false;
        }
    }

    @Override
    public int read() throws IOException {
        byte[] one = new byte[1];
        return read(one, 0, 1) < 0 ? -1 : one[0] & 0xff;
    }

    @Override
    public int read(byte[] buffer, int offset, int length) throws IOException {
        if (length == 0) {
            return 0;
        }
        int read = verified ? 0 : fill(buffer, offset, length);
        return read == 0 ? -1 : read;
    }

    private int fill(byte[] buffer, int offset, int length) throws IOException {
        int read;
        try {
            read = source.read(position, buffer, offset, length);
        } catch (Volume.UnreadableException lost) {
            // Such a file needs the same remedy as a damaged one: another copy.
            throw new WrongBytesException(path + " cannot be read: " + lost.getMessage());
        }
        sha256.update(buffer, offset, read);
        position += read;
        if (read < length) {
            if (!expected.equals(ByteString.copyFrom(sha256.digest()))) {
                throw new WrongBytesException(path + " does not match its digest");
            }
            verified = true;
        }
        return read;
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
