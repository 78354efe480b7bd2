package io.quorate.exchange;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/** A machine's early copies, and when they give their memory up. They never go to a disk. The {@link Store}'s lock guards it. */
final class EarlyCopies {
    /** Reduces follow each other much sooner. */
    private static final long IDLE_NANOS = 1_000_000_000;

    /** The copies of one feed. */
    static final class Shelf {
        private final long feed;
        private final Deque<EarlyCopy> copies = new ArrayDeque<>();
        private final BitSet partitions = new BitSet();
        private final BitSet read = new BitSet();
        private int outputs;
        private int loans;
        private long returnedNanos;
        private boolean discarded;

        private Shelf(long feed) {
            this.feed = feed;
        }

        /** Only a repeated job or a retry would read it again. Some of its reduces may have run elsewhere. */
        private boolean isSpent() {
            return 4 * read.cardinality() > 3 * partitions.cardinality()
                    || (4 * read.cardinality() > partitions.cardinality()
                            && System.nanoTime() - returnedNanos > IDLE_NANOS);
        }
    }

    /** Copies that stay until they are given back. */
    record Loan(Shelf shelf, List<EarlyCopy> copies, BitSet partitions) {}

    private final Arena arena;
    private final long heapLimitBytes;

    /** Those of the feeds that are wanted, the oldest first. */
    private final Map<Long, Shelf> shelves = new LinkedHashMap<>();

    /** With those of the copies that are being made. */
    private long pages;

    private long heapBytes;

    EarlyCopies(Arena arena, long heapLimitBytes) {
        this.arena = arena;
        this.heapLimitBytes = heapLimitBytes;
    }

    /** An eighth of the memory stays free for writers, and an eighth holds outputs until they have been copied. */
    boolean areWithinLimits() {
        return pages * Arena.PAGE_BYTES <= arena.limitBytes() / 4 * 3 && heapBytes <= heapLimitBytes;
    }

    void took(int count) {
        pages += count;
    }

    void release(int[] which) {
        pages -= which.length;
        arena.release(which, 0, which.length);
    }

    void keepOnly(List<Long> feeds) {
        Set<Long> wanted = Set.copyOf(feeds);
        List.copyOf(shelves.values()).stream()
                .filter(shelf -> !wanted.contains(shelf.feed))
                .forEach(this::discard);
        feeds.forEach(feed -> shelves.computeIfAbsent(feed, Shelf::new));
    }

    /** Its feed gets no further copy until the next plan. */
    void discard(Shelf shelf) {
        shelves.remove(shelf.feed, shelf);
        shelf.discarded = true;
        while (shelf.loans == 0 && !shelf.copies.isEmpty()) {
            dropLatest(shelf);
        }
    }

    void add(long feed, EarlyCopy copy) {
        Shelf shelf = shelves.get(feed);
        if (shelf == null) {
            release(copy.body.pages());
            return;
        }
        shelf.copies.add(copy);
        shelf.partitions.or(copy.partitions);
        shelf.outputs += copy.outputs.size();
        heapBytes += copy.heapBytes();
    }

    private void dropLatest(Shelf shelf) {
        EarlyCopy copy = shelf.copies.removeLast();
        shelf.outputs -= copy.outputs.size();
        heapBytes -= copy.heapBytes();
        release(copy.body.pages());
    }

    /**
     * Drops a copy if it is worth less than the output that would go to the disk next, and returns whether it did. A feed's copies do
     * not give way to its own outputs: it would copy others in their place, and lose those too.
     */
    boolean giveWayTo(Optional<Output> next) {
        return dropSpent()
                || (pages * Arena.PAGE_BYTES > arena.limitBytes() / 8 * 7 && dropAny())
                || next.filter(output -> output.kind == Kind.LIVE)
                        .map(output -> drop(shelf -> shelf.feed != output.feed))
                        .orElse(false);
    }

    boolean dropSpent() {
        return drop(Shelf::isSpent);
    }

    boolean dropAny() {
        return drop(any -> true);
    }

    private boolean drop(Predicate<Shelf> which) {
        Optional<Shelf> found = shelves.values().stream()
                .filter(shelf -> shelf.loans == 0 && !shelf.copies.isEmpty() && which.test(shelf))
                .findFirst();
        found.ifPresent(this::dropLatest);
        return found.isPresent();
    }

    /** All that have the partition. */
    List<Loan> lend(int partition) {
        List<Loan> loans = new ArrayList<>();
        for (Shelf shelf : shelves.values()) {
            if (shelf.partitions.get(partition)) {
                shelf.loans++;
                loans.add(new Loan(
                        shelf,
                        shelf.copies.stream()
                                .filter(copy -> copy.partitions.get(partition))
                                .toList(),
                        (BitSet) shelf.partitions.clone()));
            }
        }
        return loans;
    }

    void markRead(Loan loan, int partition) {
        loan.shelf().read.set(partition);
    }

    void takeBack(Loan loan) {
        loan.shelf().loans--;
        loan.shelf().returnedNanos = System.nanoTime();
        if (loan.shelf().discarded) {
            discard(loan.shelf());
        }
    }

    /** By feed, of how many outputs there is a copy. */
    Map<Long, Integer> outputs() {
        Map<Long, Integer> counts = new HashMap<>();
        shelves.forEach((feed, shelf) -> counts.put(feed, shelf.outputs));
        return counts;
    }
}
