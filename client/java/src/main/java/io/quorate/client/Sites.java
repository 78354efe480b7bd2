package io.quorate.client;

import com.google.common.base.Throwables;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.ManagedChannel;
import io.grpc.StatusRuntimeException;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.SignatureVerifier;
import io.quorate.transport.FederationFile;
import java.time.Duration;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.SynchronousQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;

/** All of a federation's sites, and the threads that talk to them. */
final class Sites implements AutoCloseable {
    /** The sites of one epoch. */
    private record Members(SignatureVerifier verifier, SortedMap<String, SiteConnection> byName) {}

    private final Patience patience;
    private final Optional<EpochFollower> follower;
    private volatile Members members;
    private final ExecutorService threads = new ThreadPoolExecutor(
            0,
            Integer.MAX_VALUE,
            1,
            TimeUnit.MINUTES,
            new SynchronousQueue<>(),
            new ThreadFactoryBuilder()
                    .setNameFormat("quorate-client")
                    .setDaemon(true)
                    .build(),
            (work, closed) -> {
                // No refusal, since a call that was under way may have taken effect.
                throw QuorateException.noAnswer("this client is closed; repeat the call with a new one");
            });

    private volatile Consumer<String> waitListener = line -> {};

    Sites(SignatureVerifier verifier, Patience patience, Function<String, ManagedChannel> connect) {
        this.patience = patience;
        follower = Optional.empty();
        members = connect(verifier, connect);
    }

    /** They change with the epoch, and each call that is under way then fails. */
    Sites(EpochFollower follower, Patience patience) {
        this.patience = patience;
        this.follower = Optional.of(follower);
        members = connect(follower.file().verifier(), follower::dial);
    }

    private Members connect(SignatureVerifier verifier, Function<String, ManagedChannel> connect) {
        SortedMap<String, SiteConnection> sites = new TreeMap<>();
        verifier.federation()
                .sites()
                .forEach(name -> sites.put(
                        name, new SiteConnection(name, connect.apply(name), () -> connect.apply(name), patience)));
        return new Members(verifier, sites);
    }

    /** Repeats the call for as long as it fails while the sites change. */
    <T> T acrossEpochs(Supplier<T> call) {
        while (true) {
            int epoch = federation().epoch();
            try {
                return call.get();
            } catch (QuorateException failure) {
                if (federation().epoch() == epoch) {
                    throw failure;
                }
            }
        }
    }

    /** No answer of a site counts under another epoch's thresholds. */
    private <T> Function<SiteConnection, T> withinEpoch(Function<SiteConnection, T> errand) {
        int epoch = federation().epoch();
        return site -> {
            T answer;
            try {
                answer = errand.apply(site);
            } catch (StatusRuntimeException trouble) {
                requireEpoch(epoch, site);
                throw trouble;
            }
            requireEpoch(epoch, site);
            return answer;
        };
    }

    private void requireEpoch(int epoch, SiteConnection heard) {
        follower.ifPresent(each -> {
            each.heed(heard);
            if (each.file().federation().epoch() != epoch) {
                reconnect(each);
                throw QuorateException.sitesChanged();
            }
        });
    }

    private synchronized void reconnect(EpochFollower followed) {
        FederationFile file = followed.file();
        Members former = members;
        if (file.federation().epoch() > federation().epoch()) {
            members = connect(file.verifier(), followed::dial);
            former.byName().values().forEach(site -> site.channel().shutdownNow());
        }
    }

    SignatureVerifier verifier() {
        return members.verifier();
    }

    Federation federation() {
        return verifier().federation();
    }

    /** No lower level of the wire can be in force at sites that serve this client. */
    int leastLevel() {
        return Math.max(
                Levels.CURRENT.oldest(),
                follower.map(each -> each.file().foundingLevel()).orElse(Levels.FIRST));
    }

    /** As far as this client has followed it. */
    FederationFile file() {
        return follower.orElseThrow().file();
    }

    Patience patience() {
        return patience;
    }

    Consumer<String> waitListener() {
        return waitListener;
    }

    void setWaitListener(Consumer<String> listener) {
        waitListener = listener;
    }

    /** n-f: the most sites that can be waited for. */
    int allButFaulty() {
        return federation().size() - federation().faults();
    }

    SiteConnection get(String name) {
        SortedMap<String, SiteConnection> sites = members.byName();
        if (!sites.containsKey(name)) {
            throw QuorateException.refused(
                    "there is no site '" + name + "'; the sites are " + String.join(", ", sites.keySet()));
        }
        return sites.get(name);
    }

    /** Sends the errand to every site at once. */
    <T> QuorumCall<T> quorumCall(Function<SiteConnection, T> errand) {
        return quorumCall(members.byName().keySet(), errand);
    }

    <T> QuorumCall<T> quorumCall(Collection<String> names, Function<SiteConnection, T> errand) {
        return QuorumCall.start(names.stream().map(this::get).toList(), withinEpoch(errand), false, threads, patience);
    }

    /** Sends the errand to every site, and again after each answer or refusal, until the canvass is closed. */
    <T> QuorumCall<T> poll(Function<SiteConnection, T> errand) {
        return QuorumCall.start(List.copyOf(members.byName().values()), withinEpoch(errand), true, threads, patience);
    }

    /** Lets questions that do not depend on each other share one round trip. */
    <T> CompletableFuture<T> meanwhile(Supplier<T> work) {
        return CompletableFuture.supplyAsync(work, threads);
    }

    Executor threads() {
        return threads;
    }

    static <T> T join(Future<T> work) {
        try {
            return work.get();
        } catch (InterruptedException e) {
            throw QuorateException.interrupted();
        } catch (ExecutionException e) {
            Throwables.throwIfUnchecked(e.getCause());
            throw new IllegalStateException(e);
        }
    }

    @Override
    public void close() {
        members.byName().values().forEach(site -> site.channel().shutdownNow());
        threads.shutdownNow();
        // A thread that is still starting a call logs a stack trace if the network's threads have ended meanwhile.
        var unused = Uninterruptibles.awaitTerminationUninterruptibly(threads, Duration.ofSeconds(2));
    }
}
