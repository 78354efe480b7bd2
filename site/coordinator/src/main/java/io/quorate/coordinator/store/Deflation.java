package io.quorate.coordinator.store;

import com.google.protobuf.ByteString;
import java.util.Optional;
import java.util.zip.DataFormatException;
import java.util.zip.Deflater;
import java.util.zip.Inflater;

/** Shortens a piece for its way over a link, and restores it. */
final class Deflation {
    private Deflation() {}

    /** Empty unless that makes it shorter. */
    static Optional<ByteString> deflate(ByteString plain) {
        Deflater deflater = new Deflater();
        try {
            deflater.setInput(plain.asReadOnlyByteBuffer());
            deflater.finish();
            byte[] deflated = new byte[plain.size()];
            int length = deflater.deflate(deflated);
            return deflater.finished() && length < plain.size()
                    ? Optional.of(ByteString.copyFrom(deflated, 0, length))
                    : Optional.empty();
        } finally {
            deflater.end();
        }
    }

    /** Empty unless it gives exactly so many bytes. A peer may lie, so no more than one beyond them is ever inflated. */
    static Optional<ByteString> inflate(ByteString deflated, int plainBytes) {
        Inflater inflater = new Inflater();
        try {
            inflater.setInput(deflated.asReadOnlyByteBuffer());
            byte[] plain = new byte[plainBytes + 1];
            return inflater.inflate(plain) == plainBytes && inflater.finished()
                    ? Optional.of(ByteString.copyFrom(plain, 0, plainBytes))
                    : Optional.empty();
        } catch (DataFormatException garbage) {
            return Optional.empty();
        } finally {
            inflater.end();
        }
    }
}
