package io.quorate.store;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.net.URI;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.protocol.DatanodeInfo;
import org.apache.hadoop.hdfs.protocol.LocatedBlock;

/**
 * Knows which DataNodes still serve their blocks. A NameNode goes on listing a dead one's replicas, by default for ten
 * minutes, and a site that believed it would say {@code ready} without its copy. So each DataNode that a listing names is
 * asked for a byte of one of its blocks, then and at every {@link #probeAll}. Thread-safe.
 */
public final class DataNodeWatch {
    /** By then the NameNode has usually given it up. If a listing still names it, it is asked again. */
    private static final Duration FORGET_SILENT_AFTER = Duration.ofMinutes(15);

    /** Each takes a thread and a socket. */
    private static final int MOST_STRANGERS_AT_ONCE = 128;

    enum Answer {
        SERVED,
        /** The NameNode no longer lists that block there, which says nothing of the DataNode's others. */
        BLOCK_GONE,
        /** It sent no byte: it is down or busy, or its disk fails. */
        SILENT
    }

    interface Probe {
        Answer ask(DatanodeInfo node, Path file, LocatedBlock block);
    }

    private record Witness(Path file, LocatedBlock block) {}

    private final Probe probe;
    private final Executor threads;
    private final Map<DatanodeInfo, Watched> nodes = new ConcurrentHashMap<>();
    private final Cache<DatanodeInfo, Boolean> holdersOfCells =
            CacheBuilder.newBuilder().expireAfterWrite(FORGET_SILENT_AFTER).build();
    private final AtomicBoolean hasChange = new AtomicBoolean();

    DataNodeWatch(Probe probe) {
        this(
                probe,
                Executors.newCachedThreadPool(new ThreadFactoryBuilder()
                        .setNameFormat("store-probe-%d")
                        .setDaemon(true)
                        .build()));
    }

    DataNodeWatch(Probe probe, Executor threads) {
        this.probe = probe;
        this.threads = threads;
    }

    /** Returns at once, so that a hung DataNode delays the news of no other. */
    public void probeAll() {
        for (Watched watched : nodes.values()) {
            if (watched.isBeingAsked.compareAndSet(false, true)) {
                threads.execute(watched::askAgain);
            }
        }
    }

    /** Whether a DataNode has ceased or begun to serve since the last call. Earlier listings are then out of date. */
    public boolean takeChange() {
        return hasChange.getAndSet(false);
    }

    /** The web pages of the DataNodes that listings have named, less the silent ones. */
    List<URI> pages() {
        Set<DatanodeInfo> named = new HashSet<>(holdersOfCells.asMap().keySet());
        nodes.forEach((node, watched) -> {
            if (watched.isServing) {
                named.add(node);
            } else {
                named.remove(node);
            }
        });
        return named.stream().map(HdfsReplicas::pageOf).toList();
    }

    /** For a block of an erasure-coded file, from which no probe can read. */
    void noteHoldersOfCells(LocatedBlock block) {
        Stream.of(block.getLocations()).forEach(node -> holdersOfCells.put(node, true));
    }

    /** Asks those holders of these blocks that it does not know yet, side by side. One after another they take a large site seconds. */
    void meet(ListMultimap<Path, LocatedBlock> blocks) {
        Map<DatanodeInfo, Witness> strangers = new HashMap<>();
        blocks.forEach((file, block) -> Stream.of(block.getLocations())
                .filter(node -> block.getBlockSize() > 0 && !nodes.containsKey(node))
                .forEach(node -> strangers.putIfAbsent(node, new Witness(file, block))));
        for (List<DatanodeInfo> some : Iterables.partition(strangers.keySet(), MOST_STRANGERS_AT_ONCE)) {
            CompletableFuture.allOf(some.stream()
                            .map(node ->
                                    CompletableFuture.supplyAsync(() -> serves(node, strangers.get(node)), threads))
                            .toArray(CompletableFuture<?>[]::new))
                    .join();
        }
    }

    int countServing(Path file, LocatedBlock block) {
        return (int) Stream.of(block.getLocations())
                .filter(node -> serves(node, new Witness(file, block)))
                .count();
    }

    private boolean serves(DatanodeInfo node, Witness witness) {
        Watched known = nodes.get(node);
        if (known != null) {
            // The latest block is the least likely to have been deleted.
            known.witness = witness;
            return known.isServing;
        }
        Answer answer = probe.ask(node, witness.file(), witness.block());
        if (answer != Answer.BLOCK_GONE) {
            nodes.putIfAbsent(node, new Watched(node, witness, answer == Answer.SERVED));
        }
        return answer == Answer.SERVED;
    }

    private final class Watched {
        final DatanodeInfo node;
        final AtomicBoolean isBeingAsked = new AtomicBoolean();
        volatile Witness witness;
        volatile boolean isServing;
        volatile long servedNanos = System.nanoTime();

        Watched(DatanodeInfo node, Witness witness, boolean isServing) {
            this.node = node;
            this.witness = witness;
            this.isServing = isServing;
        }

        void askAgain() {
            Witness asked = witness;
            Answer answer = probe.ask(node, asked.file(), asked.block());
            boolean wasServing = isServing;
            isServing = answer == Answer.SERVED;
            if (isServing) {
                servedNanos = System.nanoTime();
            } else if (answer == Answer.BLOCK_GONE || System.nanoTime() - servedNanos > FORGET_SILENT_AFTER.toNanos()) {
                // The next listing that names it asks for another block.
                nodes.remove(node);
            }
            if (wasServing != isServing) {
                hasChange.set(true);
            }
            isBeingAsked.set(false);
        }
    }
}
