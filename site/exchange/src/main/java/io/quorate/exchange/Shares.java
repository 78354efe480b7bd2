package io.quorate.exchange;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Lists;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Remembers this holder's shares, so that its resolver is asked once for all the reduces of a round. Thread-safe. */
final class Shares {
    private static final Logger LOG = LoggerFactory.getLogger(Shares.class);

    /** Twice the largest job's, in about 50 MB. */
    private static final long MOST_OUTPUTS = 1 << 21;

    private static final int LEAST_WEIGHT = 16;
    private static final int THREADS = 2;

    /** Whoever asked asks again at once, so this paces them all. */
    private static final Duration PAUSE_AFTER_FAILURE = Duration.ofMillis(200);

    /** The selection of a {@link Offers.Lot}. No resolver is asked for it. */
    static final long LOT = Long.MIN_VALUE;

    /** A share, with its outputs at hand. */
    static final class Known {
        final Share share;
        final boolean isLot;

        private final Store store;

        /** Threads may race to fill it, and then find the same. */
        private final AtomicReferenceArray<Output> outputs;

        private volatile Optional<SegmentCounts> counts = Optional.empty();

        Known(Share share, Store store) {
            this(share, store, false);
        }

        private Known(Share share, Store store, boolean isLot) {
            this.isLot = isLot;
            this.share = share;
            this.store = store;
            outputs = new AtomicReferenceArray<>(share.size());
        }

        int size() {
            return share.size();
        }

        OutputId id(int index) {
            return share.output(index);
        }

        int task(int index) {
            return share.task(index);
        }

        /** Empty if an output has never been here. */
        Optional<SegmentCounts> counts() {
            if (counts.isEmpty()) {
                List<Output> all =
                        IntStream.range(0, size()).mapToObj(this::output).toList();
                try {
                    if (!all.contains(null)) {
                        counts = Optional.of(new SegmentCounts(Lists.transform(all, output -> output.segments)));
                    }
                } catch (IOException e) {
                    LOG.warn("The segments of a share cannot be counted: {}", e.toString());
                }
            }
            return counts;
        }

        /** Null if it has never been here. */
        Output output(int index) {
            Output output = outputs.get(index);
            if (output == null) {
                output = store.find(id(index));
                outputs.set(index, output);
            }
            return output;
        }
    }

    private record Key(long selection, long fingerprint) {}

    private final Store store;
    private final Share.Resolver resolver;
    private final ExecutorService threads = Executors.newFixedThreadPool(THREADS, Monitors.daemons("shares"));
    private final Map<Key, CompletableFuture<Optional<Known>>> pending = new HashMap<>();
    private final Cache<Key, Known> known = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MOST_OUTPUTS)
            .<Key, Known>weigher((key, share) -> LEAST_WEIGHT + share.size())
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    /** By fingerprint. A reader pulls its lot at once. */
    private final Cache<Long, Known> lots = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MOST_OUTPUTS / 8)
            .<Long, Known>weigher((key, share) -> LEAST_WEIGHT + share.size())
            .expireAfterAccess(Duration.ofMinutes(1))
            .build();

    Shares(Store store, Share.Resolver resolver) {
        this.store = store;
        this.resolver = resolver;
    }

    /** The share that the question is about, if any. */
    CompletableFuture<Optional<Known>> find(Question question) {
        if (question instanceof Request request) {
            return find(request.selection(), request.fingerprint());
        }
        return question instanceof Question.ShareWanted wanted
                ? find(wanted.selection(), wanted.fingerprint())
                : CompletableFuture.completedFuture(Optional.empty());
    }

    ByteBuffer answer(Question question, Optional<Known> share, Supplier<Replier> replier) {
        if (question instanceof Question.OffersWanted wanted) {
            Offers.Lot lot = store.offers.lot(wanted);
            lots.put(lot.outputs().fingerprint(), new Known(lot.outputs(), store, true));
            return lot.toReply();
        }
        return share.map(found -> question instanceof Request request
                        ? replier.get().answer(request, found)
                        : Listing.answer((Question.ShareWanted) question, found))
                .orElseGet(Reply.Status.DISOWNED::alone);
    }

    /** Empty if this holder has no such share. It fails if that is not known now. */
    synchronized CompletableFuture<Optional<Known>> find(long selection, long fingerprint) {
        if (selection == LOT) {
            return CompletableFuture.completedFuture(Optional.ofNullable(lots.getIfPresent(fingerprint)));
        }
        Key key = new Key(selection, fingerprint);
        Known share = known.getIfPresent(key);
        if (share != null) {
            return CompletableFuture.completedFuture(Optional.of(share));
        }
        if (threads.isShutdown()) {
            return new CompletableFuture<>();
        }
        return pending.computeIfAbsent(key, unused -> CompletableFuture.supplyAsync(() -> resolve(key), threads));
    }

    private Optional<Known> resolve(Key key) {
        try {
            Optional<Known> found = resolver.resolve(key.selection())
                    .filter(share -> share.fingerprint() == key.fingerprint())
                    .map(share -> new Known(share, store));
            found.ifPresent(share -> known.put(key, share));
            return found;
        } catch (IOException | RuntimeException e) {
            LOG.debug("This machine's share of selection {} is not known yet", key.selection(), e);
            Uninterruptibles.sleepUninterruptibly(PAUSE_AFTER_FAILURE);
            throw new CompletionException(e);
        } finally {
            synchronized (this) {
                pending.remove(key);
            }
        }
    }

    synchronized void close() {
        threads.shutdownNow();
    }
}
