package io.quorate.engine.shuffle;

import io.quorate.engine.shuffle.BlockStore.Block;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import java.io.Closeable;
import java.io.DataInputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Collections;
import java.util.List;
import java.util.function.IntFunction;

/** The pieces of some tasks in one block. It checks the framing; the kernel checks the pieces. */
public final class BlockReader implements PieceSource, Closeable {
    private final BlockName name;
    private final DataInputStream in;
    private final List<Integer> wanted;
    private final IntFunction<byte[]> buffers;
    private final FrameChain chain;
    private final ByteBuffer header = ByteBuffer.allocate(FrameChain.HEADER_BYTES);
    private long remainingBytes;

    /**
     * @param wanted in ascending order
     * @param buffers lends an array of at least the given length
     */
    public BlockReader(BlockName name, Block block, List<Integer> wanted, IntFunction<byte[]> buffers) {
        this.name = name;
        this.in = new DataInputStream(block.bytes());
        this.wanted = wanted;
        this.buffers = buffers;
        this.chain = new FrameChain(name);
        this.remainingBytes = block.lengthBytes();
    }

    public static Block openLocal(BlockStore store, BlockName name) throws UnreadableBlockException {
        try {
            return store.openLocal(name);
        } catch (IOException e) {
            throw new UnreadableBlockException(name, e);
        }
    }

    @Override
    public Piece next() throws UnreadableBlockException {
        try {
            return read();
        } catch (UnreadableBlockException e) {
            throw e;
        } catch (IOException e) {
            throw new UnreadableBlockException(name, e);
        }
    }

    private Piece read() throws IOException {
        while (remainingBytes >= FrameChain.HEADER_BYTES + FrameChain.END_BYTES) {
            in.readFully(header.array());
            int task = header.getInt(0);
            int length = header.getInt(Integer.BYTES);
            remainingBytes -= FrameChain.HEADER_BYTES + (long) length;
            if (header.getInt(2 * Integer.BYTES) != chain.add(task, length)
                    || length < 0
                    || remainingBytes < FrameChain.END_BYTES) {
                throw new UnreadableBlockException(name);
            }
            if (Collections.binarySearch(wanted, task) >= 0) {
                byte[] bytes = buffers.apply(length);
                in.readFully(bytes, 0, length);
                return new Piece(task, name.index(), bytes, 0, length);
            }
            in.skipNBytes(length);
        }
        if (remainingBytes != FrameChain.END_BYTES || in.readInt() != chain.end()) {
            throw new UnreadableBlockException(name);
        }
        return null;
    }

    @Override
    public void close() throws IOException {
        in.close();
    }
}
