package io.quorate.hadoop.pairs;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * A sorter's runs on disk, in blocks of {@code | key length (4) | value length (4) | copies (4) | key | value | ...}.
 * Each block's place and checksum stay in memory, where the disk cannot change them.
 */
final class SpillFile implements AutoCloseable {
    /** Every run holds one block while they are merged: a thousandth of what was spilled. */
    private static final int BLOCK_BYTES = 32 * 1024;

    private static final int HEADER_BYTES = 3 * Integer.BYTES;

    private record Block(long position, int length, int checksum) {}

    private final SortHost context;
    private final RandomAccessFile file;
    private long length;

    SpillFile(SortHost context) {
        this.context = context;
        try {
            file = new RandomAccessFile(
                    Files.createTempFile(context.spillFolder(), "sort-", "").toFile(), "rw");
        } catch (IOException e) {
            throw context.machineTrouble(e);
        }
    }

    /** Returns the same pairs, to be read once all runs are written. */
    Run write(Run run) {
        List<Block> blocks = new ArrayList<>();
        ByteBuffer block = ByteBuffer.allocate(BLOCK_BYTES);
        while (run.advance()) {
            int needed = HEADER_BYTES + run.end - run.start;
            if (needed > block.remaining()) {
                append(block, blocks);
                block = ByteBuffer.allocate(Math.max(BLOCK_BYTES, needed));
            }
            block.putInt(run.keyEnd - run.start).putInt(run.end - run.keyEnd).putInt(run.copies);
            block.put(run.array, run.start, run.end - run.start);
        }
        append(block, blocks);
        return new Reader(blocks.iterator());
    }

    @SuppressWarnings("ByteBufferBackingArray") // Blocks are allocated in this class, so they start at 0.
    private void append(ByteBuffer block, List<Block> blocks) {
        if (block.position() == 0) {
            return;
        }
        blocks.add(new Block(length, block.position(), checksum(block.array(), block.position())));
        length += block.position();
        try {
            file.write(block.array(), 0, block.position());
        } catch (IOException e) {
            throw context.machineTrouble(e);
        }
        context.progress();
    }

    private static int checksum(byte[] bytes, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, 0, length);
        return (int) checksum.getValue();
    }

    @Override
    public void close() {
        try {
            file.close();
        } catch (IOException e) {
            throw context.machineTrouble(e);
        }
    }

    private final class Reader extends Run {
        private final Iterator<Block> blocks;
        private ByteBuffer block = ByteBuffer.allocate(0);

        Reader(Iterator<Block> blocks) {
            this.blocks = blocks;
        }

        @Override
        boolean advance() {
            if (!block.hasRemaining()) {
                if (!blocks.hasNext()) {
                    return false;
                }
                read(blocks.next());
            }
            start = block.position() + HEADER_BYTES;
            keyEnd = start + block.getInt();
            end = keyEnd + block.getInt();
            copies = block.getInt();
            block.position(end);
            return true;
        }

        private void read(Block next) {
            array = new byte[next.length()];
            try {
                file.seek(next.position());
                file.readFully(array);
                if (checksum(array, array.length) != next.checksum()) {
                    throw new IOException("a block of a spill does not match its checksum");
                }
            } catch (IOException e) {
                throw context.machineTrouble(e);
            }
            block = ByteBuffer.wrap(array);
        }
    }
}
