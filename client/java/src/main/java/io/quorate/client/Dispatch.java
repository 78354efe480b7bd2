package io.quorate.client;

import com.google.common.collect.Comparators;
import io.grpc.Deadline;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.Units;
import java.time.Duration;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * Follows the couriers of one delivery, and says when to stop. Each file needs its own 2f+1 sites, which need not be those of
 * the others. Thread-safe.
 */
final class Dispatch implements Courier.Listener {
    /** How soon a silence or a deadline is noticed. */
    private static final long LOOK_EVERY_MILLIS = 100;

    private final Sites sites;
    private final List<Courier.Parcel> parcels;
    private final ProgressLines progress;
    private final long totalBytes;
    private final long startNanos = System.nanoTime();
    private final IdentityHashMap<Courier.Parcel, Replies<Signed>> replies = new IdentityHashMap<>();
    private final SortedMap<String, SiteProgress> bySite = new TreeMap<>();
    private Optional<RuntimeException> ownFailure = Optional.empty();
    private int openFiles;
    private Deadline stall;

    private static final class SiteProgress {
        long bytes;
        int endedFiles;
        boolean hasAnswered;
        /** The last, unless the site has got further since. */
        Optional<SiteFailure> trouble = Optional.empty();
    }

    Dispatch(Sites sites, List<Courier.Parcel> parcels, ProgressLines progress) {
        this.sites = sites;
        this.parcels = parcels;
        this.progress = progress;
        this.totalBytes =
                parcels.stream().mapToLong(each -> each.file().lengthBytes()).sum();
        this.openFiles = parcels.size();
        parcels.forEach(parcel ->
                replies.put(parcel, Replies.awaitedFrom(sites.federation().sites())));
        sites.federation().sites().forEach(site -> bySite.put(site, new SiteProgress()));
        advance();
    }

    @Override
    public synchronized void onProgress(String site, long bytes) {
        SiteProgress state = bySite.get(site);
        state.hasAnswered = true;
        if (bytes > 0) {
            state.bytes += bytes;
            state.trouble = Optional.empty();
            advance();
        }
    }

    @Override
    public synchronized void onStatement(String site, Courier.Parcel parcel, Signed statement) {
        bySite.get(site).trouble = Optional.empty();
        end(site, parcel, replies.get(parcel).withAnswer(site, statement));
    }

    @Override
    public synchronized void onFailure(String site, Courier.Parcel parcel, SiteFailure failure, boolean isRefusal) {
        if (isRefusal) {
            end(site, parcel, replies.get(parcel).withRefusal(site, failure));
        } else {
            bySite.get(site).trouble = Optional.of(failure);
            replies.put(parcel, replies.get(parcel).withTrouble(site, failure));
        }
    }

    @Override
    public synchronized void onOwnFailure(RuntimeException failure) {
        ownFailure = ownFailure.or(() -> Optional.of(failure));
        notifyAll();
    }

    /** Until each file is acknowledged or cannot be, or no site has got any further for longer than a call may take. */
    void awaitQuorums(Deadline deadline) {
        awaitUntil(() -> openFiles == 0 || stall.isExpired() || deadline.isExpired());
    }

    /** Gives the sites that are still at work as long again as the others took, and those that fail or are silent only a moment. */
    void awaitTheRest(Deadline deadline) {
        Duration elapsed = Duration.ofNanos(System.nanoTime() - startNanos);
        Deadline last = Patience.after(Comparators.max(sites.patience().straggler(), elapsed))
                .minimum(deadline);
        Deadline moment = Patience.after(sites.patience().poll());
        awaitUntil(() -> last.isExpired()
                || bySite.values().stream()
                        .allMatch(site -> site.endedFiles == parcels.size()
                                || (moment.isExpired() && (!site.hasAnswered || site.trouble.isPresent()))));
    }

    /** The files that 2f+1 sites have signed for so far. */
    synchronized List<Courier.Parcel> withQuorums() {
        return parcels.stream()
                .filter(parcel -> signersOf(parcel).size() >= sites.federation().correctMajority())
                .toList();
    }

    synchronized Set<String> signersOf(Courier.Parcel parcel) {
        return replies.get(parcel).answers().keySet();
    }

    synchronized Optional<RuntimeException> ownFailure() {
        return ownFailure;
    }

    synchronized Replies<Signed> repliesOn(Courier.Parcel parcel) {
        Replies<Signed> all = replies.get(parcel);
        for (Map.Entry<String, SiteProgress> site : bySite.entrySet()) {
            SiteProgress state = site.getValue();
            if (!all.isHeard(site.getKey()) && (state.hasAnswered || state.trouble.isPresent())) {
                all = all.withTrouble(site.getKey(), state.trouble.orElse(SiteFailure.other("has not finished")));
            }
        }
        return all;
    }

    private synchronized void awaitUntil(BooleanSupplier isOver) {
        try {
            while (ownFailure.isEmpty() && !isOver.getAsBoolean()) {
                wait(LOOK_EVERY_MILLIS);
                progress.maybeShow(this::describe);
            }
        } catch (InterruptedException e) {
            throw QuorateException.interrupted();
        }
    }

    private void end(String site, Courier.Parcel parcel, Replies<Signed> now) {
        Replies<Signed> before = replies.put(parcel, now);
        openFiles -= isOpen(before) && !isOpen(now) ? 1 : 0;
        bySite.get(site).endedFiles++;
        advance();
        notifyAll();
    }

    private boolean isOpen(Replies<Signed> file) {
        int needed = sites.federation().correctMajority();
        return file.answers().size() < needed
                && sites.federation().size() - file.refusals().size() >= needed;
    }

    private void advance() {
        stall = Patience.after(sites.patience().decision().plus(sites.patience().answer()));
    }

    private String describe() {
        return "sending " + Units.describeBytes(totalBytes) + ": "
                + bySite.entrySet().stream()
                        .map(site -> site.getKey() + " " + 100 * site.getValue().bytes / Math.max(1, totalBytes) + "%"
                                + site.getValue()
                                        .trouble
                                        .map(why -> " (" + why.words() + ")")
                                        .orElse(""))
                        .collect(Collectors.joining(", "));
    }
}
