package io.quorate.kernel.input;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import net.jpountz.lz4.LZ4Factory;
import net.jpountz.lz4.LZ4SafeDecompressor;
import org.apache.commons.io.EndianUtils;

/**
 * What {@code lz4 -l} writes, and no library reads: a signature, and blocks that each follow their length. It ends with the
 * file, or at a number that is too large for a length, as every signature is.
 */
final class LegacyLz4Frame extends BlockInputStream {
    private static final long SIGNATURE = 0x184C2102;

    /** The format's limits on a block. */
    private static final int CONTENT_BYTES = 8 << 20;

    private static final int BEST_RATIO = 255;
    private static final long LARGEST_BLOCK_BYTES = CONTENT_BYTES + CONTENT_BYTES / BEST_RATIO + 16;

    /** The one in plain Java, so that all machines judge a damaged block alike. */
    private static final LZ4SafeDecompressor DECODER = LZ4Factory.safeInstance().safeDecompressor();

    private final InputStream in;
    private InputStream block = InputStream.nullInputStream();

    /** The stream must support marks. */
    LegacyLz4Frame(InputStream in) throws IOException {
        this.in = in;
        if (EndianUtils.readSwappedUnsignedInteger(in) != SIGNATURE) {
            throw new IOException("other bytes follow a block");
        }
    }

    @Override
    int readSome(byte[] target, int offset, int length) throws IOException {
        int count = block.read(target, offset, length);
        if (count >= 0) {
            return count;
        }
        byte[] field = peek(in, Integer.BYTES);
        long blockBytes =
                field.length < Integer.BYTES ? Long.MAX_VALUE : EndianUtils.readSwappedUnsignedInteger(field, 0);
        if (blockBytes > LARGEST_BLOCK_BYTES) {
            return -1;
        }
        in.skipNBytes(Integer.BYTES);
        byte[] stored = in.readNBytes((int) blockBytes);
        if (stored.length < blockBytes) {
            throw new EOFException();
        }
        byte[] content = new byte[(int) Math.min(CONTENT_BYTES, BEST_RATIO * blockBytes)];
        block = new ByteArrayInputStream(content, 0, DECODER.decompress(stored, content));
        return 0;
    }
}
