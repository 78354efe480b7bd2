package io.quorate.engine.shuffle;

import io.quorate.engine.shuffle.BlockStore.Block;
import io.quorate.engine.work.Edition.Source;
import io.quorate.engine.work.Machine;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;

/**
 * The pieces in one block of each of many bundles. Remote blocks are fetched ahead, within a bound on
 * memory, while local ones are read. Nobody knows a block's length beforehand, since that would be a
 * number for each pair of bundle and partition; so the window follows the lengths seen so far.
 */
public final class Gatherer implements PieceSource, Closeable {
    private static final int FIRST_WINDOW_BLOCKS = 4;
    // Hides a round trip inside a site even when blocks are a few bytes long.
    private static final int LARGEST_WINDOW_BLOCKS = 512;
    private static final long POLL_MILLIS = 100;

    private sealed interface Arrival {}

    private record Received(BlockName name, Block block) implements Arrival {}

    private record Failed(BlockName name, Throwable cause) implements Arrival {}

    private final BlockStore store;
    private final int job;
    private final int index;
    private final long memoryBytes;
    private final Predicate<Machine> isWorthWaitingFor;
    private final Deque<Source> local = new ArrayDeque<>();
    private final Deque<Deque<Source>> remoteByHolder = new ArrayDeque<>();
    private final Map<Long, Source> requested = new HashMap<>();
    private final Inbox inbox = new Inbox();
    private int windowBlocks = FIRST_WINDOW_BLOCKS;
    private long receivedBytes;
    private long receivedBlocks;
    private byte[] buffer = new byte[0];
    private BlockReader reader;

    /** @param isWorthWaitingFor asked ten times a second while a holder's block is awaited; may throw to cancel */
    public Gatherer(
            BlockStore store,
            int job,
            List<Source> sources,
            int index,
            long memoryBytes,
            Predicate<Machine> isWorthWaitingFor) {
        this.store = store;
        this.job = job;
        this.index = index;
        this.memoryBytes = memoryBytes;
        this.isWorthWaitingFor = isWorthWaitingFor;
        Map<String, Deque<Source>> remote = new LinkedHashMap<>();
        // In order of their bundles, so that the ranges that a holder is asked for do not overlap.
        for (Source source : sources.stream()
                .sorted(Comparator.comparingLong(Source::bundle))
                .toList()) {
            if (store.isLocal(source.holder())) {
                local.add(source);
            } else {
                remote.computeIfAbsent(source.holder().executor(), executor -> new ArrayDeque<>())
                        .add(source);
            }
        }
        // Reduces that start together start at different holders.
        List<Deque<Source>> holders = new ArrayList<>(remote.values());
        Collections.rotate(holders, index);
        remoteByHolder.addAll(holders);
    }

    @Override
    public Piece next() throws IOException {
        while (reader != null || openNextBlock()) {
            Piece piece = reader.next();
            if (piece != null) {
                return piece;
            }
            reader.close();
            reader = null;
        }
        return null;
    }

    private boolean openNextBlock() throws IOException {
        request();
        if (!local.isEmpty() && inbox.arrivals.isEmpty()) {
            Source source = local.remove();
            BlockName name = nameOf(source);
            reader = new BlockReader(name, BlockReader.openLocal(store, name), source.tasks(), this::lend);
            return true;
        }
        if (requested.isEmpty()) {
            return false;
        }
        Received received = await();
        Source source = requested.remove(received.name().bundle());
        reader = new BlockReader(received.name(), received.block(), source.tasks(), this::lend);
        receivedBytes += received.block().lengthBytes();
        // Room for blocks of four times the mean length.
        long fitting = memoryBytes / (4 * (receivedBytes / ++receivedBlocks + 1));
        windowBlocks = (int) Math.max(FIRST_WINDOW_BLOCKS, Math.min(LARGEST_WINDOW_BLOCKS, fitting));
        return true;
    }

    private void request() throws UnreadableBlockException {
        int batch = Math.max(1, windowBlocks / 4);
        while (!remoteByHolder.isEmpty() && requested.size() + batch <= windowBlocks) {
            Deque<Source> ofHolder = remoteByHolder.remove();
            Machine holder = ofHolder.element().holder();
            giveUpIfSilent(ofHolder.element());
            List<BlockName> names = new ArrayList<>();
            while (names.size() < batch && !ofHolder.isEmpty()) {
                Source source = ofHolder.remove();
                requested.put(source.bundle(), source);
                names.add(nameOf(source));
            }
            store.fetch(holder, names, memoryBytes / windowBlocks, inbox);
            if (!ofHolder.isEmpty()) {
                remoteByHolder.add(ofHolder);
            }
        }
    }

    private Received await() throws IOException {
        try {
            while (true) {
                Arrival arrival = inbox.arrivals.poll(POLL_MILLIS, TimeUnit.MILLISECONDS);
                if (arrival instanceof Received received) {
                    return received;
                }
                if (arrival instanceof Failed failed) {
                    throw new UnreadableBlockException(failed.name(), failed.cause());
                }
                for (Source source : requested.values()) {
                    giveUpIfSilent(source);
                }
            }
        } catch (InterruptedException e) {
            throw new InterruptedIOException("interrupted while waiting for a shuffle block");
        }
    }

    private void giveUpIfSilent(Source source) throws UnreadableBlockException {
        if (!isWorthWaitingFor.test(source.holder())) {
            throw new UnreadableBlockException(
                    nameOf(source), new IOException(source.holder().name() + " is silent"));
        }
    }

    private BlockName nameOf(Source source) {
        return new BlockName(job, source.bundle(), index);
    }

    private byte[] lend(int length) {
        if (buffer.length < length) {
            buffer = new byte[length + length / 8];
        }
        return buffer;
    }

    @Override
    public void close() throws IOException {
        inbox.shut();
        if (reader != null) {
            reader.close();
        }
    }

    private static final class Inbox implements BlockStore.Receiver {
        final BlockingQueue<Arrival> arrivals = new LinkedBlockingQueue<>();
        private volatile boolean shut;

        @Override
        public void received(BlockName name, Block block) {
            arrivals.add(new Received(name, block));
            if (shut) {
                shut();
            }
        }

        @Override
        public void failed(BlockName name, Throwable cause) {
            arrivals.add(new Failed(name, cause));
        }

        void shut() {
            shut = true;
            for (Arrival arrival = arrivals.poll(); arrival != null; arrival = arrivals.poll()) {
                if (arrival instanceof Received received) {
                    try {
                        received.block().close();
                    } catch (IOException stillOnDisk) {
                        // It goes with the machine's scratch folder, and nobody is left to tell.
                    }
                }
            }
        }
    }
}
