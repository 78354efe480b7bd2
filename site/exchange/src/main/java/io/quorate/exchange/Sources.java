package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.MapMaker;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;

/** Puts a machine's questions to the holders, of which it is one. Cancelling an answer withdraws its question. Thread-safe. */
final class Sources {
    /** Those of the largest job, in about 30 MB. */
    private static final long MOST_LISTED_OUTPUTS = 1 << 20;

    private static final int LEAST_WEIGHT = 16;

    private final Store store;
    private final Shares shares;
    final Holder self;
    private final Gather.Limits limits;
    private final Optional<Function<Holder, Link>> network;

    /** A link lasts while a pull or a connection refers to it. */
    private final Map<Holder, Link> links = new MapMaker().weakValues().makeMap();

    private final Cache<Holding, Listing> listings = CacheBuilder.newBuilder()
            .concurrencyLevel(1)
            .maximumWeight(MOST_LISTED_OUTPUTS)
            .<Holding, Listing>weigher((holding, listing) -> LEAST_WEIGHT + listing.share.size())
            .expireAfterAccess(Duration.ofMinutes(10))
            .build();

    Sources(Store store, Shares shares, Holder self, Gather.Limits limits, Optional<Function<Holder, Link>> network) {
        this.store = store;
        this.shares = shares;
        this.self = self;
        this.limits = limits;
        this.network = network;
    }

    private Link linkTo(Holder holder) {
        checkArgument(network.isPresent(), "this exchange has no network to reach %s", holder);
        return links.computeIfAbsent(holder, network.orElseThrow());
    }

    Gather gather(int first, int end, LongAdder waitNanos) {
        return new Gather(store, limits, first, end, waitNanos);
    }

    /** @param skipped the outputs that are not wanted, by their indexes in the share */
    void add(Gather gather, Holding holding, BitSet skipped) {
        if (holding.holder().equals(self)) {
            gather.addLocal(holding, skipped, () -> shares.find(holding.selection(), holding.fingerprint()));
        } else {
            gather.addRemote(holding, skipped, linkTo(holding.holder()));
        }
    }

    /**
     * Empty if the holder does not list its share. All of a machine's reduces share one answer.
     *
     * @param likely the partitions that later pulls are likely to be for
     */
    CompletableFuture<Optional<Listing>> listing(Holding holding, int partition, BitSet likely) {
        Listing known = listings.getIfPresent(holding);
        if (known != null && known.segmentsIn(partition).isPresent()) {
            return CompletableFuture.completedFuture(Optional.of(known));
        }
        int most = Question.ShareWanted.MOST_PARTITIONS;
        boolean allFit = likely.cardinality() <= most;
        Question.ShareWanted question = new Question.ShareWanted(
                holding.selection(),
                holding.fingerprint(),
                likely.stream()
                        .filter(each -> allFit || each >= partition)
                        .limit(most)
                        .toArray());
        return ask(holding.holder(), question, reply -> {
            Optional<Listing> listing = Listing.readFrom(reply, question);
            listing.ifPresent(found -> listings.put(holding, found));
            return listing;
        });
    }

    CompletableFuture<Offers.Lot> lot(Holder holder, Question.OffersWanted question) {
        return ask(holder, question, Offers.Lot::readFrom);
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The handlers throw nothing.
    private <T> CompletableFuture<T> ask(Holder holder, Question question, Function<ByteBuffer, T> reader) {
        CompletableFuture<T> answer = new CompletableFuture<>();
        if (holder.equals(self)) {
            shares.find(question)
                    .whenComplete((share, failure) -> answer.complete(reader.apply(shares.answer(
                            question, failure == null ? share : Optional.empty(), () -> new Replier(store)))));
        } else {
            Link link = linkTo(holder);
            Link.Call call = link.ask(question, reply -> answer.complete(reader.apply(reply)));
            answer.whenComplete((found, cancelled) -> link.withdraw(call));
        }
        return answer;
    }
}
