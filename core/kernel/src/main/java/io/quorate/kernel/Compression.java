package io.quorate.kernel;

import net.jpountz.lz4.LZ4Exception;
import net.jpountz.lz4.LZ4Factory;

/** LZ4, loaded only if it is used. Its bytes differ between machines, so they are never hashed. */
final class Compression {
    private static final LZ4Factory LZ4 = LZ4Factory.fastestInstance();

    private Compression() {}

    static int maxLength(int length) {
        return LZ4.fastCompressor().maxCompressedLength(length);
    }

    /** Returns the compressed length. */
    static int compress(byte[] source, int length, byte[] target) {
        return LZ4.fastCompressor().compress(source, 0, length, target, 0);
    }

    static void expand(byte[] source, int sourceOffset, int sourceLength, byte[] target, int offset, int length)
            throws Trailer.Damage {
        int expanded;
        try {
            expanded = LZ4.safeDecompressor().decompress(source, sourceOffset, sourceLength, target, offset, length);
        } catch (LZ4Exception e) {
            throw new Trailer.Damage("a piece cannot be decompressed: " + e.getMessage());
        }
        if (expanded != length) {
            throw new Trailer.Damage("a piece expands to " + expanded + " bytes instead of " + length);
        }
    }
}
