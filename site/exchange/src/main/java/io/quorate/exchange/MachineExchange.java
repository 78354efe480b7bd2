package io.quorate.exchange;

import com.google.protobuf.ByteString;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.nio.NioEventLoopGroup;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Joins the parts. */
final class MachineExchange implements Exchange {
    /** The indexes of the outputs in memory may take this share of the heap. */
    private static final int HEAP_SHARE = 16;

    /** A core sends or receives gigabytes a second. */
    private static final int THREADS_FOR_A_LOOP = 2;

    final Store store;
    private final Keeper keeper;
    private final Shares shares;
    private final Spiller spiller;
    private final Holder holder;

    // Null without a network.
    private final EventLoopGroup loops;
    private final Server server;

    private final Sources sources;
    private final Copier copier;
    private final Set<Pull> pulls = ConcurrentHashMap.newKeySet();
    private final AtomicBoolean closed = new AtomicBoolean();

    MachineExchange(ExchangeSettings settings, Share.Resolver resolver) throws IOException {
        this(settings, resolver, Disk::new, HostMemory::spareBytes, Gather.Limits.DEFAULT);
    }

    MachineExchange(
            ExchangeSettings settings,
            Share.Resolver resolver,
            Function<Path, Disk> diskOf,
            LongSupplier spareMemoryBytes,
            Gather.Limits limits)
            throws IOException {
        List<Disk> disks = settings.folders().stream().map(diskOf).toList();
        store = new Store(
                new Arena(settings.budgetBytes()), Runtime.getRuntime().maxMemory() / HEAP_SHARE, disks, new Meters());
        keeper = new Keeper(store);
        for (Disk disk : disks) {
            keeper.recover(disk);
        }
        keeper.makeVoidsDurable();
        shares = new Shares(store, resolver);
        if (settings.network().isPresent()) {
            ExchangeSettings.Network network = settings.network().orElseThrow();
            loops = new NioEventLoopGroup(
                    Math.max(1, settings.threads() / THREADS_FOR_A_LOOP), Monitors.daemons("network"));
            try {
                server = new Server(network, settings.threads(), loops, store, shares);
            } catch (IOException e) {
                stopLoops();
                throw e;
            }
            holder = new Holder(network.host(), server.port());
        } else {
            loops = null;
            server = null;
            holder = new Holder("localhost", 0);
        }
        sources = new Sources(
                store,
                shares,
                holder,
                limits,
                settings.network().map(network -> other -> new Link(other, network, loops)));
        copier = new Copier(store, sources);
        spiller = new Spiller(store, keeper, disks, spareMemoryBytes);
    }

    @Override
    public Holder holder() {
        return holder;
    }

    @Override
    public OutputWriter open(OutputId id, Kind kind, int slices) {
        return store.open(id, kind, slices);
    }

    @Override
    public Pull pull(List<Holding> holdings, int first, int end) {
        return start(new WholePull(store, sources, first, end, pulls::remove), pull -> pull.start(holdings));
    }

    @Override
    public Pull read(Share share, int first, int end) {
        return start(
                new WholePull(store, sources, first, end, pulls::remove),
                pull -> pull.startLocally(new Holding(holder, 0, share), new Shares.Known(share, store)));
    }

    private Pull start(WholePull pull, Consumer<WholePull> how) {
        how.accept(pull);
        pulls.add(pull);
        if (closed.get()) {
            pull.close();
        }
        return pull;
    }

    @Override
    public void offer(long feed, OutputId id) {
        Optional.ofNullable(store.find(id)).ifPresent(output -> store.offers.add(feed, output));
    }

    @Override
    public void copyEarly(CopyPlan plan) {
        copier.follow(plan);
    }

    @Override
    public Map<Long, Integer> copied() {
        return store.withCopies(EarlyCopies::outputs);
    }

    @Override
    public Duration backlog() {
        return server == null ? Duration.ZERO : server.backlog();
    }

    @Override
    public boolean holds(OutputId id) {
        return store.find(id) != null;
    }

    @Override
    public Set<OutputId> outputs() {
        return store.ids();
    }

    @Override
    public void retire(Predicate<OutputId> which) {
        store.retire(store.select(output -> output.kind == Kind.LIVE && which.test(output.id)));
    }

    @Override
    public CompletableFuture<Void> keep(Map<OutputId, ByteString> labels) {
        return keeper.keep(labels);
    }

    @Override
    public Map<OutputId, ByteString> kept() {
        Map<OutputId, ByteString> kept = new HashMap<>();
        store.select(output -> true).forEach(output -> kept.compute(output.id, (id, none) -> output.keptLabel));
        return kept;
    }

    @Override
    public void delete(Predicate<OutputId> which) throws IOException {
        store.delete(which);
        try {
            keeper.makeVoidsDurable();
        } finally {
            spiller.sweepSoon();
        }
    }

    @Override
    public Usage usage() {
        return store.meters.with(store.arena.limitBytes(), store.arena.usedBytes(), store.diskBytes());
    }

    @Override
    public void close() {
        if (closed.getAndSet(true)) {
            return;
        }
        pulls.forEach(Pull::close);
        if (server != null) {
            // First, so that nobody hears that an output is gone which the next exchange will find.
            server.close();
            stopLoops();
        }
        shares.close();
        store.close();
        copier.close();
        keeper.close();
        spiller.close();
        // The first call forgets how much was needed.
        store.arena.shrink();
        store.arena.shrink();
    }

    private void stopLoops() {
        loops.shutdownGracefully(0, 1, TimeUnit.SECONDS).awaitUninterruptibly();
    }
}
