package io.quorate.exchange;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/** The outputs that are in memory, and the order in which they leave it. The {@link Store}'s lock guards it. */
final class Residents {
    /** A smaller file is not worth its sync, so it takes in other owners' outputs, though it then lasts as long as the last. */
    private static final long SMALL_FILE_BYTES = 16 << 20;

    /** It takes long to write, and frees nothing before. */
    private static final long LARGEST_BATCH_BYTES = 1L << 30;

    private final Arena arena;
    private final long heapLimitBytes;

    /** Those that are on the disk as well, the oldest first. */
    private final Set<Output> copies = new LinkedHashSet<>();

    private final Map<Kind, Set<Output>> unwritten = new EnumMap<>(Kind.class);
    private long heapBytes;

    /** @param heapLimitBytes for their indexes, which outweigh very small cells */
    Residents(Arena arena, long heapLimitBytes) {
        this.arena = arena;
        this.heapLimitBytes = heapLimitBytes;
        for (Kind kind : Kind.values()) {
            unwritten.put(kind, new LinkedHashSet<>());
        }
    }

    /** Call it again after the output has changed its kind, or has been written. */
    void list(Output output) {
        unlist(output);
        if (output.memory != null) {
            (output.disk == null ? unwritten.get(output.kind) : copies).add(output);
        }
    }

    private void unlist(Output output) {
        copies.remove(output);
        unwritten.values().forEach(outputs -> outputs.remove(output));
    }

    void add(Output output, Body.InMemory body) {
        output.memory = body;
        heapBytes += body.heapBytes();
        list(output);
    }

    void release(Output output) {
        Body.InMemory body = output.memory;
        if (body != null) {
            output.memory = null;
            unlist(output);
            heapBytes -= body.heapBytes();
            arena.release(body.pages(), 0, body.pages().length);
        }
    }

    /** Returns whether there was one. */
    boolean releaseCopy() {
        Optional<Output> oldest = copies.stream().findFirst();
        oldest.ifPresent(this::release);
        return oldest.isPresent();
    }

    boolean hasUnwritten() {
        return unwritten.values().stream().anyMatch(outputs -> !outputs.isEmpty());
    }

    boolean heapIsFull() {
        return heapBytes > heapLimitBytes;
    }

    /** The disk starts while there is room for one more batch, so that writers need not stop. */
    boolean isShort() {
        return arena.usedBytes() >= arena.limitBytes() - batchBytes() || heapIsShort();
    }

    boolean heapIsShort() {
        return heapBytes > heapLimitBytes - heapLimitBytes / 8;
    }

    long batchBytes() {
        return Math.min(arena.limitBytes() / 8, LARGEST_BATCH_BYTES);
    }

    Optional<Output> nextToLeave() {
        for (Set<Output> outputs : unwritten.values()) {
            for (Output output : outputs) {
                if (!output.moving) {
                    return Optional.of(output);
                }
            }
        }
        return Optional.empty();
    }

    /** A takeover would have to read set-aside records back at the worst time, so they wait for half of the room to go. */
    private boolean mustLeave(Output output) {
        return output.kind != Kind.SET_ASIDE
                || heapIsShort()
                || arena.usedBytes() >= arena.limitBytes() - batchBytes() / 2;
    }

    /** The outputs that should go into the next file. They have one kind. */
    List<Output> nextBatch() {
        List<Output> batch = new ArrayList<>();
        nextToLeave().filter(this::mustLeave).ifPresent(oldest -> {
            Set<Output> outputs = unwritten.get(oldest.kind);
            long owner = oldest.id.owner();
            fill(batch, Iterables.filter(outputs, output -> output.id.owner() == owner), batchBytes());
            fill(
                    batch,
                    Iterables.filter(outputs, output -> output.id.owner() != owner),
                    Math.min(batchBytes(), SMALL_FILE_BYTES));
        });
        return batch;
    }

    static void fill(List<Output> batch, Iterable<Output> candidates, long enoughBytes) {
        long bytes = batch.stream().mapToLong(output -> output.bytes).sum();
        for (Output output : candidates) {
            if (bytes > enoughBytes || batch.size() == OutputFile.MOST_MEMBERS) {
                return;
            }
            if (!output.moving) {
                batch.add(output);
                bytes += output.bytes;
            }
        }
    }
}
