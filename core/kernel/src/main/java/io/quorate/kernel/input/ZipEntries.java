package io.quorate.kernel.input;

import java.io.ByteArrayInputStream;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PushbackInputStream;
import java.io.SequenceInputStream;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.zip.CRC32;
import org.apache.commons.compress.archivers.zip.ZipArchiveEntry;
import org.apache.commons.compress.archivers.zip.ZipArchiveInputStream;

/**
 * The library's reader of zip, with what it leaves to its caller: checksums, and the archive's end. A stored entry that was
 * written to a pipe has its size only after it. The library would hold all of it in memory, so this class passes it on.
 */
final class ZipEntries extends ZipArchiveInputStream {
    /** The library takes a file that ends within a header's length after an entry for whole. With zeros after it, it throws. */
    private static final int PADDING_BYTES = 64;

    /** What follows such an entry: | this (4) | checksum (4) | size (4 or 8) | size again |, little-endian. */
    private static final int DESCRIPTOR = 0x08074b50;

    private static final int SHORT_DESCRIPTOR_BYTES = 16;
    private static final int LONG_DESCRIPTOR_BYTES = 24;

    /** The library's stream takes no more back. */
    private static final int AHEAD_BYTES = 512;

    private final CRC32 checksum = new CRC32();
    private ZipArchiveEntry entry;
    private long entryBytes;
    private boolean seeksDescriptor;

    ZipEntries(InputStream file) {
        super(new SequenceInputStream(file, new ByteArrayInputStream(new byte[PADDING_BYTES])), "UTF-8", true, true);
    }

    @Override
    public ZipArchiveEntry getNextEntry() throws IOException {
        transferTo(OutputStream.nullOutputStream());
        ZipArchiveEntry next = super.getNextEntry();
        // An entry's checksum is known once the next was asked for.
        if (entry != null && entry.getCrc() != checksum.getValue()) {
            throw new IOException("its checksum is wrong");
        }
        entry = next;
        entryBytes = 0;
        checksum.reset();
        seeksDescriptor = next != null
                && canReadEntryData(next)
                && next.getMethod() == ZipArchiveEntry.STORED
                && next.getGeneralPurposeBit().usesDataDescriptor();
        if (next == null && in.readNBytes(PADDING_BYTES + 1).length != PADDING_BYTES) {
            throw new IOException("it does not end where its directory does");
        }
        return next;
    }

    @Override
    public int read(byte[] target, int offset, int length) throws IOException {
        int count = seeksDescriptor ? readBeforeDescriptor(target, offset, length) : super.read(target, offset, length);
        if (count > 0) {
            checksum.update(target, offset, count);
            entryBytes += count;
        }
        return count;
    }

    /** A signature among the content does not end it, since the checksum and both sizes have to fit. */
    private int readBeforeDescriptor(byte[] target, int offset, int length) throws IOException {
        byte[] ahead = in.readNBytes(AHEAD_BYTES);
        if (ahead.length < LONG_DESCRIPTOR_BYTES) {
            throw new EOFException("it ends too early, or its checksum is wrong");
        }
        ByteBuffer fields = ByteBuffer.wrap(ahead).order(ByteOrder.LITTLE_ENDIAN);
        int descriptorBytes = lengthOfDescriptor(fields);
        if (descriptorBytes > 0) {
            // The library has seen none of the content, so it is given the descriptor of an empty entry.
            Arrays.fill(ahead, Integer.BYTES, descriptorBytes, (byte) 0);
            ((PushbackInputStream) in).unread(ahead);
            seeksDescriptor = false;
            checksum.reset();
            return -1;
        }
        int count = Math.min(1, length);
        while (count < Math.min(length, ahead.length - Integer.BYTES) && fields.getInt(count) != DESCRIPTOR) {
            count++;
        }
        System.arraycopy(ahead, 0, target, offset, count);
        ((PushbackInputStream) in).unread(ahead, count, ahead.length - count);
        return count;
    }

    /** Or 0, if these bytes do not describe what has been read. */
    private int lengthOfDescriptor(ByteBuffer fields) {
        if (fields.getInt(0) != DESCRIPTOR || fields.getInt(4) != (int) checksum.getValue()) {
            return 0;
        }
        if (fields.getLong(8) == entryBytes && fields.getLong(16) == entryBytes) {
            return LONG_DESCRIPTOR_BYTES;
        }
        return fields.getInt(8) == (int) entryBytes && fields.getInt(12) == (int) entryBytes
                ? SHORT_DESCRIPTOR_BYTES
                : 0;
    }
}
