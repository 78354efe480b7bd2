package io.quorate.store;

import static java.nio.ByteOrder.LITTLE_ENDIAN;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdException;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * One stored part of a sealed file, open for reading. It is a zstd file, so {@code zstd -d} gives the part's bytes. Every frame
 * but the last holds as many of them, so any range can be read alone. Numbers take four bytes, little-endian as in zstd.
 *
 * <pre>
 * | frame | frame | ... | 0x184D2A51 | size of the rest | each frame's stored length | each chunk's SHA-256 | bytes a frame | 1 |
 *                        \______________________________ a frame that zstd skips _______________________________________/
 * </pre>
 *
 * The last number is the format's version. Not thread-safe.
 */
final class FramedPart implements Closeable {
    private static final int SKIPPABLE = 0x184D2A51;
    private static final int VERSION = 1;
    private static final int HEAD_BYTES = 2 * Integer.BYTES;
    private static final int FOOT_BYTES = 2 * Integer.BYTES;

    /** Leaves room for a later release to choose other frames, and bounds what a damaged foot can make a reader allocate. */
    private static final int MAX_FRAME_BYTES = 4 << 20;

    private static final int ZSTD_MAGIC = 0xFD2FB528;
    private static final int HAS_CHECKSUM = 0x04;

    private final Volume.Source source;
    private final String path;
    private final int lengthBytes;
    private final int frameBytes;
    private final long[] frameStarts;
    private final ByteString chunkDigests;
    private byte[] stored = {};

    /** Throws {@link Volume.UnreadableException} unless the part ends in a table that fits the seal. */
    static FramedPart open(Volume volume, BankSeal seal, int index) throws IOException {
        String path = SealPaths.part(seal, index);
        Volume.Source source = volume.open(path);
        try {
            return new FramedPart(source, path, volume.lengthBytes(path), seal, index);
        } catch (IOException | RuntimeException failure) {
            try (source) {
                throw failure;
            }
        }
    }

    private FramedPart(Volume.Source source, String path, long storedBytes, BankSeal seal, int index)
            throws IOException {
        this.source = source;
        this.path = path;
        this.lengthBytes = seal.lengthOfPart(index);
        // One read takes the foot and the table of the usual frames.
        int usualBytes = (int) Math.min(storedBytes, HEAD_BYTES + tableBytesFor(BankSeal.FRAME_BYTES));
        require(usualBytes >= FOOT_BYTES);
        ByteBuffer end = read(storedBytes - usualBytes, usualBytes);
        ByteBuffer foot = end.slice(usualBytes - FOOT_BYTES, FOOT_BYTES).order(LITTLE_ENDIAN);
        frameBytes = foot.getInt();
        require(foot.getInt() == VERSION
                && frameBytes > 0
                && frameBytes <= MAX_FRAME_BYTES
                && frameBytes % Manifests.CHUNK_BYTES == 0);
        int frames = (lengthBytes + frameBytes - 1) / frameBytes;
        int digestBytes = (int) Manifests.countChunks(lengthBytes) * Digests.BYTES;
        int tableBytes = tableBytesFor(frameBytes);
        long framesEnd = storedBytes - tableBytes - HEAD_BYTES;
        ByteBuffer table = HEAD_BYTES + tableBytes == usualBytes ? end : read(framesEnd, HEAD_BYTES + tableBytes);
        require(table.getInt() == SKIPPABLE && table.getInt() == tableBytes);
        frameStarts = new long[frames + 1];
        for (int frame = 0; frame < frames; frame++) {
            int length = table.getInt();
            require(length > 0 && length <= Zstd.compressBound(frameBytes));
            frameStarts[frame + 1] = frameStarts[frame] + length;
        }
        chunkDigests = ByteString.copyFrom(table, digestBytes);
        require(frameStarts[frames] == framesEnd && Digests.sha256(chunkDigests).equals(seal.digestOfPart(index)));
    }

    private int tableBytesFor(int bytesOfFrame) {
        return (lengthBytes + bytesOfFrame - 1) / bytesOfFrame * Integer.BYTES
                + (int) Manifests.countChunks(lengthBytes) * Digests.BYTES
                + FOOT_BYTES;
    }

    /** What follows frames of {@link BankSeal#FRAME_BYTES} with these stored lengths. */
    static byte[] tableOf(List<Integer> frameLengths, ByteString chunkDigests) {
        int tableBytes = frameLengths.size() * Integer.BYTES + chunkDigests.size() + FOOT_BYTES;
        ByteBuffer table = ByteBuffer.allocate(HEAD_BYTES + tableBytes).order(LITTLE_ENDIAN);
        table.putInt(SKIPPABLE).putInt(tableBytes);
        frameLengths.forEach(table::putInt);
        chunkDigests.copyTo(table);
        return table.putInt(BankSeal.FRAME_BYTES).putInt(VERSION).array();
    }

    /** False unless these are one zstd frame, which has a checksum and gives exactly so many bytes. */
    static boolean decode(byte[] frame, int storedLength, byte[] target, int length) {
        try {
            return storedLength > Integer.BYTES
                    && storedLength <= Zstd.compressBound(length)
                    && ByteBuffer.wrap(frame).order(LITTLE_ENDIAN).getInt() == ZSTD_MAGIC
                    && (frame[Integer.BYTES] & HAS_CHECKSUM) != 0
                    && Zstd.findFrameCompressedSize(frame, 0, storedLength) == storedLength
                    && Zstd.decompressByteArray(target, 0, length, frame, 0, storedLength) == length;
        } catch (ZstdException damaged) {
            return false;
        }
    }

    int frameBytes() {
        return frameBytes;
    }

    int frames() {
        return frameStarts.length - 1;
    }

    /** They have been checked against the seal. */
    ByteString chunkDigests() {
        return chunkDigests;
    }

    /**
     * Returns the number of bytes.
     *
     * @param isProven whether to check them against the seal. The frame's own checksum finds only accidents
     */
    int readFrame(int frame, byte[] target, boolean isProven) throws IOException {
        int storedLength = (int) (frameStarts[frame + 1] - frameStarts[frame]);
        if (stored.length < storedLength) {
            stored = new byte[(int) Zstd.compressBound(frameBytes)];
        }
        int length = Math.min(frameBytes, lengthBytes - frame * frameBytes);
        require(source.read(frameStarts[frame], stored, 0, storedLength) == storedLength
                && decode(stored, storedLength, target, length));
        int firstDigest = frame * (frameBytes / Manifests.CHUNK_BYTES) * Digests.BYTES;
        require(!isProven || chunkDigests.substring(firstDigest).startsWith(BankSeal.chunkDigests(target, 0, length)));
        return length;
    }

    /** As it came. Whoever takes it checks it. */
    ByteString storedFrame(int frame) throws IOException {
        return ByteString.copyFrom(read(frameStarts[frame], (int) (frameStarts[frame + 1] - frameStarts[frame])));
    }

    private ByteBuffer read(long position, int length) throws IOException {
        byte[] bytes = new byte[length];
        require(position >= 0 && source.read(position, bytes, 0, length) == length);
        return ByteBuffer.wrap(bytes).order(LITTLE_ENDIAN);
    }

    private void require(boolean holds) throws IOException {
        if (!holds) {
            throw new Volume.UnreadableException(
                    new IOException(path + " is damaged; its bank mends that by delivering the file again"));
        }
    }

    @Override
    public void close() throws IOException {
        source.close();
    }
}
