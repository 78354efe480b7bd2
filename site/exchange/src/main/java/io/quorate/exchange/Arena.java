package io.quorate.exchange;

import com.google.common.math.IntMath;
import com.google.common.primitives.Ints;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import java.math.RoundingMode;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Direct memory in pages. It grows by slabs as far as the budget, and uses the lowest pages first, so that it can give idle
 * slabs back. Pages are reused, since Linux takes longer to provide a fresh one than a task takes to fill it. Thread-safe.
 */
final class Arena {
    private static final Logger LOG = LoggerFactory.getLogger(Arena.class);

    /** An output wastes half of one. Smaller ones would make copies slower. */
    static final int PAGE_BYTES = 8 * 1024;

    /** 32 MiB. The C library maps a block of this size by itself, so freeing it returns it to the system. */
    private static final int SLAB_PAGES = 4096;

    private static final int NEIGHBOURS = 4;

    private final ByteBuf[] slabs;

    /** A slab is set before any of its pages is handed out under the lock, and stays while one is pinned or in use. */
    private final ByteBuffer[] views;

    private final BitSet claimedSlabs = new BitSet();
    private final BitSet free = new BitSet();
    private final ReadWriteLock pins = new ReentrantReadWriteLock();
    private final int budgetPages;

    /** The budget, unless the JVM has refused that much. */
    private int mostPages;

    /** As much of that as the host can spare. */
    private int limitPages;

    private int usedPages;
    private int lowestFree;
    private int growing;

    /** The most pages that were in use since the last {@link #shrink}. */
    private int peakPages;

    Arena(long budgetBytes) {
        budgetPages = Ints.saturatedCast(Math.min(budgetBytes / PAGE_BYTES, 1 << 30));
        mostPages = budgetPages;
        limitPages = budgetPages;
        slabs = new ByteBuf[IntMath.divide(budgetPages, SLAB_PAGES, RoundingMode.UP)];
        views = new ByteBuffer[slabs.length];
    }

    synchronized long limitBytes() {
        return (long) limitPages * PAGE_BYTES;
    }

    /**
     * Follows what the host can spare, down to one slab. Its neighbours see the same, so it counts on a part only, or one more slab, until the
     * next call. Returns whether the limit has changed.
     */
    synchronized boolean fit(long spareBytes) {
        long sparePages = spareBytes / PAGE_BYTES;
        long partPages =
                sparePages < SLAB_PAGES ? sparePages / NEIGHBOURS : Math.max(SLAB_PAGES, sparePages / NEIGHBOURS);
        long fitting = (long) slabs() * SLAB_PAGES + partPages;
        int before = limitPages;
        limitPages = (int) Math.min(mostPages, Math.max(SLAB_PAGES, fitting - fitting % SLAB_PAGES));
        return limitPages != before;
    }

    synchronized long usedBytes() {
        return (long) usedPages * PAGE_BYTES;
    }

    /** Fills a part of the array with pages, and returns how many. None means that the budget is used up. */
    int take(int[] pages, int from, int most) {
        while (true) {
            int slab;
            synchronized (this) {
                int taken = takeFree(pages, from, Math.min(most, limitPages - usedPages));
                slab = claimedSlabs.nextClearBit(0);
                boolean canGrow = (long) slab * SLAB_PAGES < limitPages;
                if (taken > 0 || usedPages >= limitPages || (!canGrow && growing == 0)) {
                    return taken;
                }
                // Several threads may clear fresh memory at once, but not for a job that needs one slab.
                if (!canGrow || growing > usedPages / SLAB_PAGES) {
                    Monitors.await(this);
                    continue;
                }
                claimedSlabs.set(slab);
                growing++;
            }
            grow(slab);
        }
    }

    private int takeFree(int[] pages, int from, int most) {
        int taken = 0;
        for (int page; taken < most && (page = free.nextSetBit(lowestFree)) >= 0; lowestFree = page + 1) {
            free.clear(page);
            pages[from + taken++] = page;
        }
        usedPages += taken;
        peakPages = Math.max(peakPages, usedPages);
        return taken;
    }

    private int pagesOf(int slab) {
        return Math.min(SLAB_PAGES, budgetPages - slab * SLAB_PAGES);
    }

    private void grow(int slab) {
        int bytes = pagesOf(slab) * PAGE_BYTES;
        ByteBuf memory = null;
        try {
            memory = Unpooled.directBuffer(bytes, bytes);
        } catch (OutOfMemoryError e) {
            LOG.warn("The exchange gets less memory than its budget. Raise -XX:MaxDirectMemorySize: {}", e.toString());
        } finally {
            add(slab, memory);
        }
    }

    private synchronized void add(int slab, ByteBuf memory) {
        growing--;
        notifyAll();
        if (memory == null) {
            claimedSlabs.clear(slab);
            mostPages = Math.min(mostPages, slab * SLAB_PAGES);
            limitPages = Math.min(limitPages, mostPages);
            return;
        }
        slabs[slab] = memory;
        views[slab] = memory.nioBuffer(0, memory.capacity());
        free.set(slab * SLAB_PAGES, slab * SLAB_PAGES + pagesOf(slab));
        lowestFree = Math.min(lowestFree, slab * SLAB_PAGES);
    }

    synchronized void release(int[] pages, int from, int to) {
        for (int index = from; index < to; index++) {
            free.set(pages[index]);
            lowestFree = Math.min(lowestFree, pages[index]);
        }
        usedPages -= to - from;
    }

    /** While it is held, pages that have been released can still be read without harm, though they may hold anything. */
    Lock pin() {
        return pins.readLock();
    }

    /** Gives back the empty slabs that have not been needed since the last call. */
    void shrink() {
        if (!pins.writeLock().tryLock()) {
            return;
        }
        List<ByteBuf> idle = new ArrayList<>();
        synchronized (this) {
            for (int slab = IntMath.divide(peakPages, SLAB_PAGES, RoundingMode.UP); slab < slabs.length; slab++) {
                int first = slab * SLAB_PAGES;
                if (slabs[slab] != null && free.nextClearBit(first) >= first + pagesOf(slab)) {
                    idle.add(slabs[slab]);
                    free.clear(first, first + pagesOf(slab));
                    claimedSlabs.clear(slab);
                    slabs[slab] = null;
                    views[slab] = null;
                }
            }
            peakPages = usedPages;
        }
        pins.writeLock().unlock();
        idle.forEach(ByteBuf::release);
    }

    synchronized int slabs() {
        return claimedSlabs.cardinality();
    }

    /** Copies to the bytes that the pages hold together. */
    void write(int[] pages, long position, byte[] source, int offset, int length) {
        for (int done = 0, step; done < length; done += step) {
            int page = pages[(int) ((position + done) / PAGE_BYTES)];
            int inPage = (int) ((position + done) % PAGE_BYTES);
            step = Math.min(length - done, PAGE_BYTES - inPage);
            views[page / SLAB_PAGES].put(page % SLAB_PAGES * PAGE_BYTES + inPage, source, offset + done, step);
        }
    }

    void read(int[] pages, long position, byte[] target, int offset, int length) {
        for (int done = 0, step; done < length; done += step) {
            int page = pages[(int) ((position + done) / PAGE_BYTES)];
            int inPage = (int) ((position + done) % PAGE_BYTES);
            step = Math.min(length - done, PAGE_BYTES - inPage);
            views[page / SLAB_PAGES].get(page % SLAB_PAGES * PAGE_BYTES + inPage, target, offset + done, step);
        }
    }
}
