package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkArgument;
import static com.google.common.base.Preconditions.checkState;

import com.google.common.primitives.Ints;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.concurrent.locks.ReentrantLock;

/** Fills pages for as long as it gets them, and otherwise moves to a file of its own. */
final class Writer implements OutputWriter {
    /** It asks for more pages as it grows, up to so many at once. */
    private static final int MOST_PAGES_AT_ONCE = 32;

    private final Store store;
    private final OutputId id;
    private final Kind kind;
    private final int slices;

    /** Whoever holds it may touch the pages. An abort must not release them under a copy. */
    private final ReentrantLock working = new ReentrantLock();

    private final ByteBuffer header = ByteBuffer.allocate(Integer.BYTES);
    private final PlaceIndex.Builder index = new PlaceIndex.Builder();
    private final SegmentCounts.Note segments = new SegmentCounts.Note();
    private int[] pages = new int[0];
    private int pageCount;

    /** Null while it is in memory. */
    private Disk.Draft file;

    private long length;
    private int place = -1;
    private int task;
    private boolean committed;
    private volatile boolean aborted;

    Writer(Store store, OutputId id, Kind kind, int slices) {
        checkArgument(slices >= 1 && slices <= Exchange.MOST_SLICES, "an output cannot have %s slices", slices);
        this.store = store;
        this.id = id;
        this.kind = kind;
        this.slices = slices;
    }

    @Override
    public void write(Frame frame) throws IOException {
        working.lock();
        boolean written = false;
        try {
            checkOpen();
            enter(frame);
            segments.add(frame.partition());
            long end = length + Integer.BYTES + frame.length();
            if (file == null && !reserve(end)) {
                moveToFile();
            }
            append(header.putInt(0, frame.length()).array(), 0, Integer.BYTES);
            append(frame.bytes(), frame.offset(), frame.length());
            written = true;
        } finally {
            endWork(written);
        }
    }

    private void checkOpen() throws IOException {
        checkState(!committed, "%s is committed", id);
        if (aborted) {
            throw new IOException("the output was aborted");
        }
    }

    private void enter(Frame frame) {
        checkArgument(
                frame.partition() >= 0
                        && frame.partition() < Places.MOST_PARTITIONS
                        && frame.slice() >= 0
                        && frame.slice() < slices,
                "there is no partition %s with a slice %s",
                frame.partition(),
                frame.slice());
        int next = Places.of(frame.partition(), frame.slice(), slices);
        checkArgument(
                place < 0 || (next >= place && frame.task() == task), "a frame is out of turn, or another task's");
        if (next != place) {
            index.add(next, length);
            place = next;
            task = frame.task();
        }
    }

    private boolean reserve(long end) {
        long needed = pagesFor(end);
        while (pageCount < needed) {
            // One that is too large would push all others out, and then follow them.
            if (end > store.arena.limitBytes() / 2) {
                return false;
            }
            int most = (int) Math.max(needed - pageCount, Math.min(MOST_PAGES_AT_ONCE, pageCount / 8));
            pages = Ints.ensureCapacity(pages, pageCount + most, pageCount);
            int taken = store.takePages(this, pages, pageCount, most);
            if (taken == 0) {
                return false;
            }
            pageCount += taken;
        }
        return true;
    }

    private static long pagesFor(long bytes) {
        return (bytes + Arena.PAGE_BYTES - 1) / Arena.PAGE_BYTES;
    }

    private void moveToFile() throws IOException {
        checkOpen();
        long number = store.nextFileNumber();
        Disk disk = store.diskFor(number);
        if (kind == Kind.SET_ASIDE && !disk.hasRoomFor(length)) {
            throw new IOException("the disk is too full for set-aside records");
        }
        long start = System.nanoTime();
        file = disk.create(number, kind);
        file.copy(
                length, (position, target, offset, count) -> store.arena.read(pages, position, target, offset, count));
        store.meters.writeWaitNanos.add(System.nanoTime() - start);
        releasePagesFrom(0);
        store.changed();
    }

    private void append(byte[] bytes, int offset, int count) throws IOException {
        if (file == null) {
            store.arena.write(pages, length, bytes, offset, count);
        } else {
            long start = System.nanoTime();
            file.write(bytes, offset, count);
            store.meters.writeWaitNanos.add(System.nanoTime() - start);
        }
        length += count;
    }

    private void releasePagesFrom(int first) {
        store.arena.release(pages, first, pageCount);
        pageCount = first;
    }

    @Override
    public long commit() throws IOException {
        working.lock();
        try {
            checkOpen();
            Body body = finish();
            committed = store.commit(this, new Output(id, task, length, segments.finish(), kind), body);
            if (!committed) {
                throw new IOException("the output was aborted");
            }
            pageCount = 0;
            store.meters.writtenBytes.add(length);
            if (file != null) {
                store.meters.spilledBytes.add(length);
                file.close();
                file = null;
            }
            return length;
        } finally {
            endWork(committed);
        }
    }

    private Body finish() throws IOException {
        if (file == null) {
            releasePagesFrom((int) pagesFor(length));
            return new Body.InMemory(Arrays.copyOf(pages, pageCount), index.build(length));
        }
        long start = System.nanoTime();
        OutputFile finished = file.finish(index.build(length), false);
        store.meters.writeWaitNanos.add(System.nanoTime() - start);
        return new Body.OnDisk(finished, 0);
    }

    /** An output with a part of a frame must never be committed. */
    private void endWork(boolean succeeded) {
        working.unlock();
        if (aborted || !succeeded) {
            close();
        }
    }

    boolean isAborted() {
        return aborted;
    }

    @Override
    public void close() {
        aborted = true;
        // If another thread is at work, it comes here afterwards.
        if (working.tryLock()) {
            try {
                releasePagesFrom(0);
                if (file != null) {
                    file.discard();
                    file = null;
                }
            } finally {
                working.unlock();
            }
        }
        store.aborted(id, this);
    }
}
