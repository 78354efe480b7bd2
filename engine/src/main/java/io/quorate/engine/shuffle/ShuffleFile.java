package io.quorate.engine.shuffle;

import io.quorate.kernel.Piece;
import java.io.BufferedOutputStream;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Interleaves the pieces of a bundle's tasks, so that each partition is one block. Small outputs wait
 * in memory. The task that fills the memory, or is known to be the last, streams through to the disk,
 * taking the waiting pieces along; so nothing is written twice, and an output may be of any size.
 *
 * <p>A task that fails may leave pieces behind. No edition lists it, so no reduce takes them.
 */
public final class ShuffleFile implements PieceSink, Closeable {
    private static final int BUFFER_BYTES = 128 * 1024;
    // The array's header and the record that points to it.
    private static final int BYTES_PER_WAITING_PIECE = 56;

    private final BlockStore store;
    private final int job;
    private final long bundle;
    private final int partitions;
    private final long memoryBytes;
    private final Path draft;
    private final long[] lengths;
    private final Map<Integer, List<Piece>> waiting = new HashMap<>();
    private final ByteBuffer header = ByteBuffer.allocate(FrameChain.HEADER_BYTES);
    private final OutputStream out;
    private long waitingBytes;
    private boolean streaming;
    private boolean broken;
    private int block;
    private FrameChain chain;

    public ShuffleFile(BlockStore store, int job, long bundle, int partitions, int slots, long memoryBytes)
            throws IOException {
        this.store = store;
        this.job = job;
        this.bundle = bundle;
        this.partitions = partitions;
        this.memoryBytes = memoryBytes;
        this.lengths = new long[partitions + slots];
        this.chain = new FrameChain(new BlockName(job, bundle, 0));
        this.draft = store.draft(job, bundle);
        this.out = new BufferedOutputStream(Files.newOutputStream(draft), BUFFER_BYTES);
    }

    /** The next task's pieces need not wait for any other's. */
    public void expectLastTask() {
        streaming = true;
    }

    public boolean takesAnotherTask() {
        return !streaming;
    }

    @Override
    public void accept(Piece piece) throws IOException {
        if (streaming) {
            broken = true;
            advanceTo(piece.partition());
            writeWaiting();
            write(piece);
            broken = false;
        } else {
            hold(new Piece(piece.task(), piece.partition(), piece.toArray(), 0, piece.length()));
            streaming = waitingBytes >= memoryBytes;
        }
    }

    public void putTable(int slot, int task, SegmentTable table) {
        byte[] bytes = table.toArray();
        hold(new Piece(task, partitions + slot, bytes, 0, bytes.length));
    }

    private void hold(Piece piece) {
        waiting.computeIfAbsent(piece.partition(), index -> new ArrayList<>()).add(piece);
        waitingBytes += piece.length() + BYTES_PER_WAITING_PIECE;
    }

    public void publish() throws IOException {
        if (broken) {
            throw new IOException("an earlier write to the shuffle file " + draft + " failed");
        }
        advanceTo(lengths.length);
        out.close();
        store.publish(job, bundle, draft, lengths);
    }

    private void advanceTo(int index) throws IOException {
        while (block < index) {
            writeWaiting();
            out.write(header.putInt(0, chain.end()).array(), 0, FrameChain.END_BYTES);
            lengths[block++] += FrameChain.END_BYTES;
            chain = new FrameChain(new BlockName(job, bundle, block));
        }
    }

    private void writeWaiting() throws IOException {
        List<Piece> pieces = waiting.remove(block);
        if (pieces != null) {
            for (Piece piece : pieces) {
                write(piece);
            }
        }
    }

    private void write(Piece piece) throws IOException {
        header.clear().putInt(piece.task()).putInt(piece.length()).putInt(chain.add(piece.task(), piece.length()));
        out.write(header.array());
        out.write(piece.bytes(), piece.offset(), piece.length());
        lengths[block] += FrameChain.HEADER_BYTES + piece.length();
    }

    /** Leaves nothing behind unless the file was published. */
    @Override
    public void close() throws IOException {
        try {
            out.close();
        } finally {
            Files.deleteIfExists(draft);
        }
    }
}
