package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Ints;
import io.quorate.exchange.Pull.Incomplete;
import io.quorate.exchange.Pull.Losses;
import io.quorate.exchange.Pull.Wait;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;

/**
 * Fetches from the holders for a pull or an early copy. It works through the places in order, and leaves one only when every holder's {@link Position} has passed it. Each
 * holder has at most one of its requests. Replies with bytes that are due take one of a few slots, and those for later
 * places wait within their holder's equal part of a second allowance. So no holder can keep out one that is needed.
 */
final class Gather {
    /** A slow holder takes one, and leaves the others busy. */
    private static final int SLOTS = 16;

    /**
     * @param replyBytes of one reply; a pull holds up to {@link #SLOTS} that are due
     * @param aheadBytes of all replies for later places
     */
    record Limits(int replyBytes, int aheadBytes) {
        static final Limits DEFAULT = new Limits(Request.LARGEST_REPLY_BYTES, 16 << 20);
    }

    /** A holder, and what has come from it. */
    private final class Source {
        final Holding holding;
        final BitSet skipped;

        /** Null for this machine. */
        final Link link;

        final Deque<Reply> replies = new ArrayDeque<>();
        Position position;
        int heldBytes;
        boolean hasReplied;
        boolean queued;
        boolean asking;
        long askedNanos;
        Link.Call call;

        // For this machine.
        Shares.Known share;
        Replier replier;

        Source(Holding holding, BitSet skipped, Link link, int firstPlace) {
            this.skipped = skipped;
            this.holding = holding;
            this.link = link;
            position = Position.before(firstPlace < endPlace ? firstPlace : Places.END);
        }

        boolean hasDueReply() {
            return !replies.isEmpty() && replies.element().place() <= place;
        }

        Request request(int mostBytes, int aheadBytes) {
            return new Request(
                    holding.selection(), holding.fingerprint(), position, endPlace, mostBytes, aheadBytes, skipped);
        }
    }

    private final Store store;
    private final Limits limits;
    private final LongAdder waitNanos;
    private final int firstPartition;
    private final int endPlace;

    // The monitor guards these, and the sources.
    private final List<Source> sources = new ArrayList<>();
    private final Deque<Source> remoteToAsk = new ArrayDeque<>();
    private final Deque<Source> localToAsk = new ArrayDeque<>();
    private final Deque<Source> ready = new ArrayDeque<>();
    private int place;
    private int freeSlots = SLOTS;

    /** The sources that have been asked for the current place. */
    private int awaited;

    private boolean blocked;
    private long segments;
    private Pull.Taken taken = Pull.Taken.NONE;
    private volatile Losses losses;
    private volatile boolean closed;

    // Only the reading thread uses these.
    private Source reading;
    private Reply reply;
    private int readingPlace;
    private Frame afterEndOfSlice;
    private int givenPlace = -1;
    private int latestPartition;

    /** @param waitNanos counts how long its reader is blocked */
    Gather(Store store, Limits limits, int first, int end, LongAdder waitNanos) {
        checkArgument(
                first >= 0 && first <= end && end <= Places.MOST_PARTITIONS, "no partitions from %s to %s", first, end);
        this.store = store;
        this.limits = limits;
        this.waitNanos = waitNanos;
        firstPartition = first;
        latestPartition = first;
        place = Places.first(first) - 1;
        endPlace = Places.first(end);
    }

    synchronized void addRemote(Holding holding, BitSet skipped, Link link) {
        sources.add(new Source(holding, skipped, link, Places.first(firstPartition)));
    }

    /** @param share is asked again for as long as it fails */
    synchronized void addLocal(
            Holding holding, BitSet skipped, Supplier<CompletableFuture<Optional<Shares.Known>>> share) {
        Source source = new Source(holding, skipped, null, Places.first(firstPartition));
        sources.add(source);
        source.asking = true;
        source.askedNanos = System.nanoTime();
        resolve(source, share);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The handler throws nothing.
    private void resolve(Source source, Supplier<CompletableFuture<Optional<Shares.Known>>> share) {
        share.get().whenComplete((found, failure) -> {
            if (failure == null) {
                resolved(source, found);
            } else if (!closed) {
                resolve(source, share);
            }
        });
    }

    private synchronized void resolved(Source source, Optional<Shares.Known> share) {
        answered(source);
        if (share.isEmpty()) {
            losses = new Losses(List.of(), List.of(), List.of(source.holding.holder()));
            return;
        }
        source.share = share.orElseThrow();
        source.replier = new Replier(store);
        schedule(source);
    }

    /** Every pull starts with other holders, or they would all ask the same one first. */
    synchronized void start() {
        Collections.shuffle(sources, ThreadLocalRandom.current());
        advance();
    }

    /** Goes to the next place in which any holder may have something. */
    private void advance() {
        place = Places.END;
        for (Source source : sources) {
            place = Math.min(
                    place,
                    source.replies.isEmpty()
                            ? source.position.place()
                            : source.replies.element().place());
        }
        if (place == Places.END) {
            return;
        }
        awaited = 0;
        for (Source source : sources) {
            awaited += source.asking && source.position.place() <= place ? 1 : 0;
            if (source.hasDueReply()) {
                ready.add(source);
            }
            schedule(source);
        }
        askDue();
    }

    private int aheadRoom(Source source) {
        return Ints.constrainToRange(limits.aheadBytes() / sources.size() - source.heldBytes, 0, limits.replyBytes());
    }

    private void schedule(Source source) {
        if (source.asking || source.queued || source.position.place() == Places.END || closed || losses != null) {
            return;
        }
        if (source.position.place() <= place) {
            source.queued = true;
            (source.link == null ? localToAsk : remoteToAsk).add(source);
        } else if (source.link != null
                && aheadRoom(source) >= Math.max(Request.LEAST_LIMIT_BYTES, limits.replyBytes() / 4)) {
            // A smaller reply would only add a request.
            ask(source, aheadRoom(source), false);
        }
    }

    private void askDue() {
        while (freeSlots > 0 && !remoteToAsk.isEmpty() && !closed && losses == null) {
            ask(remoteToAsk.remove(), limits.replyBytes(), true);
        }
    }

    private void ask(Source source, int mostBytes, boolean takesSlot) {
        markAsking(source);
        freeSlots -= takesSlot ? 1 : 0;
        source.call = source.link.ask(source.request(mostBytes, aheadRoom(source)), bytes -> {
            store.meters.remoteBytes.add(bytes.limit());
            arrived(source, bytes, takesSlot);
        });
    }

    private void markAsking(Source source) {
        source.queued = false;
        source.asking = true;
        source.askedNanos = System.nanoTime();
        awaited += source.position.place() <= place ? 1 : 0;
    }

    private void answered(Source source) {
        source.asking = false;
        source.call = null;
        awaited -= source.position.place() <= place ? 1 : 0;
        notifyAll();
    }

    private synchronized void arrived(Source source, ByteBuffer bytes, boolean hasSlot) {
        answered(source);
        Optional<Losses> lost = Reply.lossesIn(bytes, source.holding.holder());
        if (lost.isPresent()) {
            losses = losses == null ? lost.orElseThrow() : losses;
            return;
        }
        Reply arrival = new Reply(bytes);
        segments += source.hasReplied ? 0 : arrival.segments;
        source.hasReplied = true;
        boolean isLocal = source.link == null;
        taken = taken.plus(
                new Pull.Taken(0, isLocal ? arrival.size() : 0, isLocal ? 0 : arrival.size(), arrival.diskBytes));
        source.position = arrival.next;
        boolean due = arrival.place() <= place;
        arrival.hasSlot = hasSlot && due;
        freeSlots += hasSlot && !due ? 1 : 0;
        if (arrival.place() != Places.END) {
            if (due && source.replies.isEmpty()) {
                ready.add(source);
            }
            source.replies.add(arrival);
            source.heldBytes += arrival.size();
        }
        schedule(source);
        askDue();
    }

    int first() {
        return firstPartition;
    }

    int end() {
        return Places.partition(endPlace);
    }

    /** Those that the whole shares have in the partitions, once all has been read. */
    synchronized long segments() {
        return segments;
    }

    synchronized Pull.Taken taken() {
        return taken;
    }

    void checkTurn(int partition) {
        checkArgument(
                partition >= latestPartition && partition < Places.partition(endPlace),
                "partition %s is out of turn",
                partition);
        latestPartition = partition;
    }

    /** As {@link Pull#next}. */
    Frame next(int partition) throws IOException {
        checkTurn(partition);
        while (true) {
            throwIfEnded();
            Frame frame = afterEndOfSlice;
            afterEndOfSlice = null;
            if (frame == null) {
                if ((reply == null || reply.place() != readingPlace) && !takeReply(partition)) {
                    return null;
                }
                frame = takeFrame();
            }
            if (frame.partition() == partition) {
                boolean endsSlice = givenPlace != readingPlace && givenPlace >= Places.first(partition);
                givenPlace = readingPlace;
                afterEndOfSlice = endsSlice ? frame : null;
                return endsSlice ? Frame.END_OF_SLICE : frame;
            }
        }
    }

    private void throwIfEnded() throws IOException {
        if (closed) {
            throw new InterruptedIOException("the pull was closed");
        }
        if (losses != null) {
            throw new Incomplete(losses);
        }
    }

    private Frame takeFrame() throws IOException {
        int length = reply.startFrame();
        if (reply.holds(length)) {
            return reply.takeFrame(length);
        }
        // It stays with this holder, so that only one such frame is held at a time.
        byte[] whole = new byte[length];
        for (int filled = reply.takePart(whole, 0); filled < length; filled += reply.takePart(whole, filled)) {
            takeReplyOf(reading);
        }
        return reply.frameOf(whole, 0, length);
    }

    /** Returns false if nothing is left up to the partition's end. */
    private boolean takeReply(int partition) throws IOException {
        while (true) {
            Source local;
            synchronized (this) {
                putReplyDown();
                while (ready.isEmpty() && localToAsk.isEmpty() && Places.partition(place) <= partition) {
                    if (awaited == 0 && remoteToAsk.isEmpty()) {
                        throwIfEnded();
                        advance();
                    } else {
                        block();
                    }
                }
                throwIfEnded();
                if (Places.partition(place) > partition) {
                    return false;
                }
                if (!ready.isEmpty()) {
                    pickUp(ready.remove());
                    return true;
                }
                local = localToAsk.remove();
                markAsking(local);
            }
            readLocally(local);
        }
    }

    private void takeReplyOf(Source source) throws IOException {
        synchronized (this) {
            putReplyDown();
            if (source.replies.isEmpty() && source.link == null) {
                localToAsk.remove(source);
                markAsking(source);
            } else if (source.replies.isEmpty() && remoteToAsk.remove(source)) {
                // The slots may all be taken by replies that must wait for this frame.
                ask(source, limits.replyBytes(), false);
            }
        }
        if (source.link == null) {
            readLocally(source);
        }
        synchronized (this) {
            while (source.replies.isEmpty()) {
                block();
            }
            ready.remove(source);
            pickUp(source);
        }
    }

    /** The source has no reply left, so its buffer is free. Half of the limit stays in the cache until the kernel copies it. */
    private void readLocally(Source source) throws IOException {
        int mostBytes = Math.max(Request.LEAST_LIMIT_BYTES, limits.replyBytes() / 2);
        ByteBuffer bytes = null;
        try {
            bytes = source.replier.answer(source.request(mostBytes, mostBytes), source.share);
        } finally {
            if (bytes == null) {
                close();
            }
        }
        store.meters.localBytes.add(bytes.limit());
        arrived(source, bytes, false);
        throwIfEnded();
    }

    private void pickUp(Source source) {
        reading = source;
        reply = source.replies.element();
        readingPlace = reply.place();
    }

    private void putReplyDown() {
        if (reply == null) {
            return;
        }
        freeSlots += reply.hasSlot ? 1 : 0;
        reply.hasSlot = false;
        if (reply.place() == Places.END) {
            reading.heldBytes -= reading.replies.remove().size();
        }
        reply = null;
        if (reading.hasDueReply()) {
            ready.add(reading);
        }
        schedule(reading);
        askDue();
    }

    private void block() throws IOException {
        throwIfEnded();
        long start = System.nanoTime();
        blocked = true;
        Monitors.await(this);
        blocked = false;
        waitNanos.add(System.nanoTime() - start);
    }

    synchronized List<Wait> waits() {
        long now = System.nanoTime();
        return sources.stream()
                .filter(source -> blocked && source.asking && source.position.place() <= place)
                .map(source -> new Wait(source.holding.holder(), Duration.ofNanos(now - source.askedNanos)))
                .sorted(Comparator.comparing(Wait::duration).reversed())
                .toList();
    }

    void close() {
        synchronized (this) {
            closed = true;
            sources.stream().filter(source -> source.call != null).forEach(source -> source.link.withdraw(source.call));
            notifyAll();
        }
    }
}
