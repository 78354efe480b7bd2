package io.quorate.exchange;

import com.google.common.primitives.Ints;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.BitSet;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What a few outputs of one holder have in some partitions, in this machine's memory. Immutable. Each place is one block:
 *
 * <pre>
 * | task (4) | length (4) | frame | ... | CRC-32C of these (4) |
 * </pre>
 */
final class EarlyCopy {
    static final int FRAME_HEADER_BYTES = 2 * Integer.BYTES;

    /** The copies have used up their part of the memory. */
    static final class NoRoom extends IOException {
        private static final long serialVersionUID = 1;
    }

    /** Takes frames in the order of their places. For one thread, and one copy after another. */
    static final class Builder {
        private static final int BUFFER_BYTES = 64 << 10;

        private final Store store;
        private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
        private final CRC32C checksum = new CRC32C();
        private PlaceIndex.Builder index = new PlaceIndex.Builder();
        private int[] pages = new int[0];
        private int pageCount;
        private long length;
        private int place = -1;

        Builder(Store store) {
            this.store = store;
        }

        /** The frame is a pull's, so its slice is that of its place. */
        void add(Frame frame) throws IOException {
            int next = Places.first(frame.partition()) + frame.slice();
            if (next != place) {
                endBlock();
                index.add(next, length);
                place = next;
            }
            if (buffer.remaining() < FRAME_HEADER_BYTES + frame.length()) {
                flush();
            }
            buffer.putInt(frame.task()).putInt(frame.length());
            if (buffer.remaining() >= frame.length()) {
                buffer.put(frame.bytes(), frame.offset(), frame.length());
            } else {
                flush();
                append(frame.bytes(), frame.offset(), frame.length());
            }
        }

        private void endBlock() throws IOException {
            if (place >= 0) {
                flush();
                append(Ints.toByteArray((int) checksum.getValue()), 0, Integer.BYTES);
                checksum.reset();
            }
        }

        private void flush() throws IOException {
            append(buffer.array(), 0, buffer.position());
            buffer.clear();
        }

        private void append(byte[] bytes, int offset, int count) throws IOException {
            int needed = (int) ((length + count + Arena.PAGE_BYTES - 1) / Arena.PAGE_BYTES);
            pages = Ints.ensureCapacity(pages, needed, pageCount);
            while (pageCount < needed) {
                int taken = store.takeSparePages(pages, pageCount, needed - pageCount);
                if (taken == 0) {
                    throw new NoRoom();
                }
                pageCount += taken;
            }
            checksum.update(bytes, offset, count);
            store.arena.write(pages, length, bytes, offset, count);
            length += count;
        }

        /** The copy owns its pages from then on. */
        EarlyCopy build(Holder holder, Share outputs, BitSet partitions) throws IOException {
            endBlock();
            Body.InMemory body = new Body.InMemory(Arrays.copyOf(pages, pageCount), index.build(length));
            pageCount = 0;
            return new EarlyCopy(holder, outputs, partitions, body);
        }

        /** To be called after each copy, whether it was built or not. */
        void reset() {
            if (pageCount > 0) {
                store.returnSparePages(Arrays.copyOf(pages, pageCount));
            }
            pageCount = 0;
            length = 0;
            place = -1;
            buffer.clear();
            checksum.reset();
            index = new PlaceIndex.Builder();
        }
    }

    final Holder holder;

    /** Each with the number that its frames carry. No two have the same. */
    final Share outputs;

    /** Those numbers, in ascending order. */
    final int[] tasks;

    final BitSet partitions;
    final Body.InMemory body;

    private EarlyCopy(Holder holder, Share outputs, BitSet partitions, Body.InMemory body) {
        this.holder = holder;
        this.outputs = outputs;
        this.partitions = partitions;
        this.body = body;
        tasks = IntStream.range(0, outputs.size()).map(outputs::task).sorted().toArray();
    }

    long heapBytes() {
        return body.heapBytes() + 2L * outputs.bytes();
    }
}
