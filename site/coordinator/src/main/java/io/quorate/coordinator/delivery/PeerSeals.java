package io.quorate.coordinator.delivery;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Sets;
import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.quorate.coordinator.core.Threads;
import io.quorate.transport.Channels;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SealCount;
import io.quorate.transport.SealLists;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.wire.BankServiceGrpc;
import io.quorate.transport.wire.SealsWanted;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletionService;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorCompletionService;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/**
 * One round of questions to the peers about their seals. Only lists cross sites, never a file's bytes. A peer that fails or lags
 * once is left out for the rest of the round, so it costs one wait however many nights there are. Thread-safe.
 */
final class PeerSeals implements AutoCloseable {
    /** The level of the wire from which peers answer. */
    static final int LEVEL = 10;

    /** For a page, as a client would wait. */
    private static final long PAGE_SECONDS = 15;

    /** Once enough have answered, the rest get as long again and this: the round trips of a new connection, and a busy host. */
    private static final long GRACE_MILLIS = 2_000;

    private final Map<String, ManagedChannel> channels = new ConcurrentHashMap<>();
    private final ExecutorService threads = Executors.newCachedThreadPool(Threads.isolated("peer-seals"));
    private final FederationFile file;

    PeerSeals(FederationFile file, Identity self, List<SiteEntry> peers) {
        this.file = file;
        peers.forEach(peer -> channels.put(peer.name(), Channels.toSite(self, peer)));
    }

    /** With the site itself they are n-f, among whom is one that is correct and has signed for any acknowledged file. */
    int enough() {
        return file.federation().size() - file.federation().faults() - 1;
    }

    /** By each peer that answers. */
    Map<String, List<String>> nights() {
        return ask(channel -> SealLists.nights(wanted -> desk(channel).listNights(wanted), () -> {}));
    }

    /** By each peer that answers. */
    Map<String, List<SealCount.Listed>> sealsOf(String night, List<SealCount.Listed> own) {
        SealLists lists = new SealLists(file.verifier(), Status.UNAVAILABLE::asRuntimeException);
        own.forEach(listed -> lists.trust(listed.seal()));
        SealsWanted all = SealsWanted.newBuilder().setNight(night).build();
        return ask(channel -> lists.seals(wanted -> desk(channel).listSeals(wanted), all, () -> {}));
    }

    @Override
    public void close() {
        channels.values().forEach(ManagedChannel::shutdownNow);
        threads.shutdownNow();
    }

    private <T> Map<String, T> ask(Function<ManagedChannel, T> question) {
        CompletionService<T> calls = new ExecutorCompletionService<>(threads);
        IdentityHashMap<Future<T>, String> open = new IdentityHashMap<>();
        channels.forEach((peer, channel) -> open.put(calls.submit(() -> question.apply(channel)), peer));
        Set<String> asked = Set.copyOf(open.values());
        Map<String, T> answers = new TreeMap<>();
        Stopwatch elapsed = Stopwatch.createStarted();
        long lastMillis = Long.MAX_VALUE;
        try {
            while (!open.isEmpty() && answers.size() + open.size() >= enough()) {
                Future<T> call = calls.poll(lastMillis - elapsed.elapsed(TimeUnit.MILLISECONDS), TimeUnit.MILLISECONDS);
                if (call == null) {
                    break;
                }
                String peer = open.remove(call);
                answerOf(call).ifPresent(answer -> answers.put(peer, answer));
                if (answers.size() >= enough()) {
                    lastMillis = Math.min(lastMillis, 2 * elapsed.elapsed(TimeUnit.MILLISECONDS) + GRACE_MILLIS);
                }
            }
        } catch (InterruptedException stopping) {
            Thread.currentThread().interrupt();
        }
        Sets.difference(asked, answers.keySet())
                .forEach(peer -> Optional.ofNullable(channels.remove(peer)).ifPresent(ManagedChannel::shutdownNow));
        return answers;
    }

    private static <T> Optional<T> answerOf(Future<T> call) throws InterruptedException {
        try {
            return Optional.of(call.get());
        } catch (ExecutionException silentOrLying) {
            return Optional.empty();
        }
    }

    private static BankServiceGrpc.BankServiceBlockingStub desk(ManagedChannel channel) {
        return BankServiceGrpc.newBlockingStub(channel).withDeadlineAfter(PAGE_SECONDS, TimeUnit.SECONDS);
    }
}
