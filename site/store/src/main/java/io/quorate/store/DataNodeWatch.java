package io.quorate.store;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Stream;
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

    enum Answer {
        SERVED,
        /** The block may have been deleted, or the disk replaced. */
        REFUSED,
        SILENT
    }

    interface Probe {
        Answer ask(DatanodeInfo node, LocatedBlock block);
    }

    private final Probe probe;
    private final Executor threads;
    private final Map<DatanodeInfo, Watched> nodes = new ConcurrentHashMap<>();
    private final AtomicBoolean hasLoss = new AtomicBoolean();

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

    /** Whether a DataNode has ceased to serve since the last call. Earlier listings may then count what is gone. */
    public boolean takeLoss() {
        return hasLoss.getAndSet(false);
    }

    int countServing(LocatedBlock block) {
        return (int) Stream.of(block.getLocations())
                .filter(node -> serves(node, block))
                .count();
    }

    private boolean serves(DatanodeInfo node, LocatedBlock block) {
        Watched known = nodes.get(node);
        if (known != null) {
            // The latest block is the least likely to have been deleted, or to have a token that has expired.
            known.block = block;
            return known.isServing;
        }
        Answer answer = probe.ask(node, block);
        if (answer != Answer.REFUSED) {
            nodes.putIfAbsent(node, new Watched(node, block, answer == Answer.SERVED));
        }
        return answer == Answer.SERVED;
    }

    private final class Watched {
        final DatanodeInfo node;
        final AtomicBoolean isBeingAsked = new AtomicBoolean();
        volatile LocatedBlock block;
        volatile boolean isServing;
        volatile long servedNanos = System.nanoTime();

        Watched(DatanodeInfo node, LocatedBlock block, boolean isServing) {
            this.node = node;
            this.block = block;
            this.isServing = isServing;
        }

        void askAgain() {
            Answer answer = probe.ask(node, block);
            boolean wasServing = isServing;
            isServing = answer == Answer.SERVED;
            if (isServing) {
                servedNanos = System.nanoTime();
            } else if (answer == Answer.REFUSED || System.nanoTime() - servedNanos > FORGET_SILENT_AFTER.toNanos()) {
                // A refusal says nothing of its other blocks, so the next listing asks for one of those.
                nodes.remove(node);
            }
            if (wasServing && !isServing) {
                hasLoss.set(true);
            }
            isBeingAsked.set(false);
        }
    }
}
