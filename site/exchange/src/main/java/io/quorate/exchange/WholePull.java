package io.quorate.exchange;

import com.google.common.collect.Sets;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A task's pull. It takes from early copies the outputs that its shares name, and {@linkplain Gather gathers} the rest. The kernel cannot
 * miss a segment of which nothing comes, so this counts those that it hands over, and ends only if the holders' writers noted as many.
 */
final class WholePull implements Pull {
    private static final Logger LOG = LoggerFactory.getLogger(WholePull.class);

    private final Store store;
    private final Sources sources;
    private final int first;
    private final int end;
    private final Consumer<WholePull> onClose;
    private final long startNanos = System.nanoTime();

    // The monitor guards these.
    private final Map<Holding, CompletableFuture<Optional<Listing>>> listings = new HashMap<>();
    private final Set<EarlyCopies.Loan> used = Sets.newIdentityHashSet();
    private List<Holding> holdings;
    private List<EarlyCopies.Loan> loans = List.of();
    private boolean blocked;

    private volatile boolean closed;

    /** Null until the listings have come. */
    private volatile Gather gather;

    // Only the reading thread uses these.
    private List<Listing.Match> matches = List.of();
    private CopyReader copies;
    private final BitSet tasksSeen = new BitSet();
    private long segmentsSeen;

    /** In the shares that are copied whole, and so are not gathered. */
    private long segmentsCopied;

    private int partition = -1;
    private int endedPartitions;
    private boolean partitionHasEnded;
    private int place;
    private int givenPlace;
    private Frame gathered;
    private boolean gatherHasEnded;
    private Frame afterEndOfSlice;
    private Incomplete failure;

    WholePull(Store store, Sources sources, int first, int end, Consumer<WholePull> onClose) {
        this.store = store;
        this.sources = sources;
        this.first = first;
        this.end = end;
        this.onClose = onClose;
    }

    void startLocally(Holding holding, Shares.Known share) {
        gather = sources.gather(first, end, store.meters.pullWaitNanos);
        gather.addLocal(holding, new BitSet(), () -> CompletableFuture.completedFuture(Optional.of(share)));
        gather.start();
    }

    /** Only a pull of one partition uses copies. */
    synchronized void start(List<Holding> wanted) {
        holdings = wanted;
        if (first >= 0 && end == first + 1) {
            loans = store.withCopies(all -> all.lend(first));
        }
        Set<Holder> copied = new HashSet<>();
        BitSet partitions = new BitSet();
        for (EarlyCopies.Loan loan : loans) {
            loan.copies().forEach(copy -> copied.add(copy.holder));
            partitions.or(loan.partitions());
        }
        for (Holding holding : holdings) {
            if (copied.contains(holding.holder())) {
                listings.computeIfAbsent(holding, any -> listingOf(holding, partitions));
            }
        }
        if (listings.isEmpty()) {
            startGather();
        }
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The handler throws nothing.
    private CompletableFuture<Optional<Listing>> listingOf(Holding holding, BitSet partitions) {
        CompletableFuture<Optional<Listing>> listing = sources.listing(holding, first, partitions);
        listing.whenComplete((found, cancelled) -> wake());
        return listing;
    }

    private synchronized void wake() {
        notifyAll();
    }

    private synchronized void awaitListings() throws IOException {
        long start = System.nanoTime();
        blocked = true;
        while (!closed && !listings.values().stream().allMatch(CompletableFuture::isDone)) {
            Monitors.await(this);
        }
        blocked = false;
        store.meters.pullWaitNanos.add(System.nanoTime() - start);
        throwIfClosed();
        startGather();
    }

    private void startGather() {
        Map<Holder, List<Map.Entry<EarlyCopies.Loan, EarlyCopy>>> byHolder = new HashMap<>();
        loans.forEach(loan -> loan.copies()
                .forEach(copy -> byHolder.computeIfAbsent(copy.holder, any -> new ArrayList<>())
                        .add(Map.entry(loan, copy))));
        matches = new ArrayList<>();
        Gather rest = sources.gather(first, end, store.meters.pullWaitNanos);
        for (Holding holding : holdings) {
            BitSet covered = new BitSet();
            Optional<Listing> listing =
                    Optional.ofNullable(listings.get(holding)).flatMap(CompletableFuture::join);
            listing.ifPresent(known -> byHolder.get(holding.holder())
                    .forEach(copy -> cover(covered, known.match(copy.getValue()), copy.getKey())));
            if (listing.filter(known -> covered.cardinality() == known.share.size())
                    .isPresent()) {
                segmentsCopied += listing.orElseThrow().segmentsIn(first).orElseThrow();
            } else {
                sources.add(rest, holding, covered);
            }
        }
        giveBack(loans.stream().filter(loan -> !used.contains(loan)).toList());
        loans = List.copyOf(used);
        rest.start();
        gather = rest;
    }

    /** No output may come from two copies. */
    private void cover(BitSet covered, Listing.Match match, EarlyCopies.Loan loan) {
        for (int index : match.indexes()) {
            if (covered.get(index)) {
                return;
            }
        }
        for (int index : match.indexes()) {
            covered.set(index);
        }
        if (match.indexes().length > 0) {
            matches.add(match);
            used.add(loan);
        }
    }

    private void giveBack(List<EarlyCopies.Loan> which) {
        if (!which.isEmpty()) {
            store.changeCopies(all -> which.forEach(all::takeBack));
        }
    }

    private synchronized void readPages(int[] pages, long position, byte[] target, int offset, int length)
            throws IOException {
        throwIfClosed();
        store.arena.read(pages, position, target, offset, length);
    }

    private void throwIfClosed() throws IOException {
        if (closed) {
            throw new InterruptedIOException("the pull was closed");
        }
    }

    @Override
    public Frame next(int wanted) throws IOException {
        throwIfClosed();
        if (failure != null) {
            throw failure;
        }
        try {
            if (wanted != partition) {
                enter(wanted);
            }
            Frame frame = copies == null ? gather.next(wanted) : nextOfBoth();
            if (frame == null) {
                endPartition();
            } else if (!frame.isEndOfSlice() && !tasksSeen.get(frame.task())) {
                tasksSeen.set(frame.task());
                segmentsSeen++;
            }
            return frame;
        } catch (Damage e) {
            throw fail(e.getMessage());
        }
    }

    private void enter(int wanted) throws IOException {
        if (gather == null) {
            awaitListings();
        }
        gather.checkTurn(wanted);
        partition = wanted;
        partitionHasEnded = false;
        tasksSeen.clear();
        if (!matches.isEmpty()) {
            copies = new CopyReader(matches, wanted, this::readPages);
            place = Places.first(wanted);
            givenPlace = -1;
        }
    }

    /** In each place the copies go first, while the rest is on its way. */
    private Frame nextOfBoth() throws IOException {
        Frame frame = afterEndOfSlice;
        afterEndOfSlice = null;
        while (frame == null && place != Places.END) {
            frame = copies.place() == place ? copies.next() : nextGathered();
        }
        if (frame != null && givenPlace != place) {
            boolean endsSlice = givenPlace >= 0;
            givenPlace = place;
            afterEndOfSlice = endsSlice ? frame : null;
            return endsSlice ? Frame.END_OF_SLICE : frame;
        }
        return frame;
    }

    /** Null if it has no more in the place, and then that moves on. */
    private Frame nextGathered() throws IOException {
        while (!gatherHasEnded && (gathered == null || gathered.isEndOfSlice())) {
            gathered = gather.next(partition);
            gatherHasEnded = gathered == null;
        }
        int itsPlace = gatherHasEnded ? Places.END : Places.first(partition) + gathered.slice();
        if (itsPlace != place) {
            place = Math.min(itsPlace, copies.place());
            return null;
        }
        Frame frame = gathered;
        gathered = null;
        return frame;
    }

    private void endPartition() throws Incomplete {
        if (partitionHasEnded) {
            return;
        }
        partitionHasEnded = true;
        if (++endedPartitions == end - first) {
            long written = segmentsCopied + gather.segments();
            if (segmentsSeen != written) {
                throw fail(segmentsSeen + " segments came, but " + written + " were written");
            }
            synchronized (this) {
                if (!loans.isEmpty()) {
                    store.changeCopies(all -> loans.forEach(loan -> all.markRead(loan, first)));
                }
            }
        }
    }

    /** No holder is known to be at fault. The next pull goes without these copies. */
    private synchronized Incomplete fail(String problem) {
        LOG.warn("A pull of partition {} is given up: {}", partition, problem);
        store.changeCopies(all -> loans.forEach(loan -> all.discard(loan.shelf())));
        failure = new Incomplete(problem);
        return failure;
    }

    @Override
    public Taken taken() {
        return gather == null ? Taken.NONE : gather.taken().plus(new Taken(copies == null ? 0 : copies.bytes, 0, 0, 0));
    }

    @Override
    public List<Wait> waits() {
        if (gather != null) {
            return gather.waits();
        }
        synchronized (this) {
            Duration waited = Duration.ofNanos(System.nanoTime() - startNanos);
            return listings.entrySet().stream()
                    .filter(listing -> blocked && !listing.getValue().isDone())
                    .map(listing -> new Wait(listing.getKey().holder(), waited))
                    .toList();
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            closed = true;
            listings.values().forEach(listing -> listing.cancel(false));
            giveBack(loans);
            loans = List.of();
            notifyAll();
        }
        if (gather != null) {
            gather.close();
        }
        onClose.accept(this);
    }
}
