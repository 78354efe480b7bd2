package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;

import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.ManifestFile;
import java.io.Closeable;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.zip.CRC32C;

/**
 * Keeps a slow store busy while a task computes. The task says which ranges it expects to read, and which the next
 * task on its core will, and a thread reads them into a bounded buffer. While the store is fast, as the page cache
 * is, there is no thread and no buffer.
 *
 * <p>{@link InputFile} checks what it gets from here after the last copy, and reads the store itself if that fails. An
 * {@link UnhashedFile} has no digest to check against, so its chunks carry a checksum, and the stamp of the file that they came from.
 * No block and no open file serves two jobs.
 * One task uses a read-ahead at a time.
 */
public final class ReadAhead implements Closeable {
    /** Some bytes of a dataset's file, for the job with this serial. */
    public record Range(int job, String root, ManifestFile file, long offsetBytes, long lengthBytes) {}

    static final int BLOCK_BYTES = 4 * CHUNK_BYTES;

    /** A task may step back by one block, or skip one, and still be served. Its other reads go to the store. */
    private static final int BLOCKS_IN_REACH = 3;

    /** The first 8 GiB of what is expected. The plan itself then takes 3 MB. */
    private static final int MOST_PLANNED_BLOCKS = 32_768;

    private static final int MOST_SPARE_BLOCKS = 64;

    /** The buffer is freed when nobody has used it for so long. */
    private static final long IDLE_MILLIS = 30_000;

    private record Place(NextSource.Name file, long position, int length) {}

    /** @param checksums one for each chunk of an unhashed file, and otherwise none */
    @SuppressWarnings("ArrayRecordComponent") // It is never compared.
    private record Content(byte[] bytes, Stamp stamp, int[] checksums) {}

    /** Nobody changes its content until the task has passed it. That is empty if the block was not read ahead. */
    private static final class Block {
        final Place place;
        boolean claimed;
        Optional<Content> content = Optional.empty();
        boolean done;

        Block(Place place) {
            this.place = place;
        }
    }

    private final Volume volume;
    private final ReadAheads pool;

    /** In the order in which they will be read. Those before {@code first} have been passed. */
    private List<Block> plan = List.of();

    /** The arrays of passed blocks. New ones would live just long enough to fill the heap's old generation. */
    private final Deque<byte[]> spare = new ArrayDeque<>();

    private int first;
    private long mostBlocks;
    private boolean hasThread;
    private long uses;

    /** Other tasks change the pool's verdict at any time. If task and thread saw different ones, each would wait for the other. */
    private boolean isSlow;

    ReadAhead(Volume volume, ReadAheads pool) {
        this.volume = volume;
        this.pool = pool;
    }

    /** Replaces the ranges that were expected so far, and keeps what has been read of the new ones. */
    public synchronized void expect(List<Range> ranges, long limitBytes) {
        Map<Place, Block> known = new HashMap<>();
        window().forEach(block -> known.put(block.place, block));
        mostBlocks = Math.max(BLOCKS_IN_REACH, limitBytes / BLOCK_BYTES);
        plan = new ArrayList<>();
        first = 0;
        for (Range range : ranges) {
            boolean isUnhashed = range.file().getDigest().equals(UnhashedFile.NO_DIGEST);
            NextSource.Name file =
                    new NextSource.Name(range.job(), StorePaths.input(range.root(), range.file()), isUnhashed);
            long fileBytes = range.file().getLengthBytes();
            long end = Math.min(fileBytes, range.offsetBytes() + range.lengthBytes());
            // A reader of lines starts at the byte before its range.
            for (long at = Math.max(0, range.offsetBytes() - 1) / BLOCK_BYTES * BLOCK_BYTES;
                    at < end && plan.size() < MOST_PLANNED_BLOCKS;
                    at += BLOCK_BYTES) {
                Place place = new Place(file, at, (int) Math.min(BLOCK_BYTES, fileBytes - at));
                if (plan.isEmpty() || !plan.get(plan.size() - 1).place.equals(place)) {
                    Block kept = plan.size() < mostBlocks ? known.remove(place) : null;
                    plan.add(kept == null ? new Block(place) : kept);
                }
            }
        }
        wakeThread();
    }

    /** Whether the start of this range is expected soon. */
    synchronized boolean expects(Range range) {
        String path = StorePaths.input(range.root(), range.file());
        return window().stream().anyMatch(block -> contains(block, path, range.offsetBytes()));
    }

    /** Reads one chunk, unchecked. Returns false if it is not expected now, or could not be read whole. */
    boolean read(String path, long position, byte[] target, int offset, int length, Volume.Source source)
            throws IOException {
        Optional<Block> block = await(path, position);
        if (block.isEmpty()) {
            return false;
        }
        if (block.get().content.isEmpty()) {
            return pool.timedRead(source, position, target, offset, length);
        }
        System.arraycopy(block.get().content.get().bytes(), (int) (position % BLOCK_BYTES), target, offset, length);
        return true;
    }

    /** Reads one chunk of an unhashed file, and returns the stamp of the open file that gave it. Empty if the task must read it itself. */
    Optional<Stamp> readUnhashed(String path, long position, byte[] target, int offset, int length) throws IOException {
        Optional<Content> content = await(path, position)
                .filter(block -> block.place.file().isUnhashed())
                .flatMap(block -> block.content);
        int at = (int) (position % BLOCK_BYTES);
        content.ifPresent(found -> System.arraycopy(found.bytes(), at, target, offset, length));
        return content.filter(found -> found.checksums()[at / CHUNK_BYTES] == checksumOf(target, offset, length))
                .map(Content::stamp);
    }

    private static int checksumOf(byte[] bytes, int offset, int length) {
        CRC32C checksum = new CRC32C();
        checksum.update(bytes, offset, length);
        return (int) checksum.getValue();
    }

    private synchronized Optional<Block> await(String path, long position) throws InterruptedIOException {
        for (int index = first; index < Math.min(plan.size(), first + BLOCKS_IN_REACH); index++) {
            Block block = plan.get(index);
            if (contains(block, path, position)) {
                while (first < index - 1) {
                    plan.set(first++, null)
                            .content
                            .filter(any -> spare.size() < MOST_SPARE_BLOCKS)
                            .ifPresent(passed -> spare.push(passed.bytes()));
                }
                wakeThread();
                while (!block.done && hasThread && (block.claimed || isSlow)) {
                    try {
                        wait();
                    } catch (InterruptedException e) {
                        // The thread may hang in the store, and must not hold up the next task.
                        discard();
                        throw new InterruptedIOException("interrupted while reading " + path);
                    }
                }
                block.claimed = true;
                block.done = true;
                return Optional.of(block);
            }
        }
        return Optional.empty();
    }

    private static boolean contains(Block block, String path, long position) {
        return block.place.position() == position - position % BLOCK_BYTES
                && block.place.file().path().equals(path);
    }

    /** The blocks that may be in memory. */
    private List<Block> window() {
        return plan.subList(first, (int) Math.min(plan.size(), first + mostBlocks));
    }

    private void wakeThread() {
        uses++;
        isSlow = pool.isSlow();
        if (hasThread) {
            notifyAll();
        } else if (isSlow) {
            startThread(this::readBlocks);
            hasThread = true;
        }
    }

    private static void startThread(Runnable work) {
        Thread thread = new Thread(null, work, "read-ahead", 0, false);
        thread.setContextClassLoader(ReadAhead.class.getClassLoader());
        thread.setDaemon(true);
        thread.start();
    }

    private void readBlocks() {
        try (NextSource next = new NextSource(volume, ReadAhead::startThread)) {
            for (Block block = claim(); block != null; ) {
                NextSource.Name file = block.place.file();
                try (Volume.Source source = next.open(file)) {
                    Stamp stamp = file.isUnhashed() ? source.stamp() : Stamp.NONE;
                    for (; block != null && block.place.file().equals(file); block = claim()) {
                        if (!next.isExpecting()) {
                            fileAfter(file).ifPresent(next::expect);
                        }
                        deliver(block, read(source, stamp, block.place));
                    }
                }
            }
        } catch (IOException | InterruptedException | RuntimeException | OutOfMemoryError e) {
            // The task reads the store itself from here on, and reports what goes wrong.
        } finally {
            endThread();
        }
    }

    private synchronized Optional<NextSource.Name> fileAfter(NextSource.Name open) {
        for (Block block : window()) {
            if (!block.claimed && !block.place.file().equals(open)) {
                return Optional.of(block.place.file());
            }
        }
        return Optional.empty();
    }

    private Optional<Content> read(Volume.Source source, Stamp stamp, Place place) throws IOException {
        byte[] bytes = takeArray();
        if (!pool.timedRead(source, place.position(), bytes, 0, place.length())) {
            return Optional.empty();
        }
        int[] checksums = new int[place.file().isUnhashed() ? (int) Manifests.countChunks(place.length()) : 0];
        Arrays.setAll(
                checksums,
                chunk -> checksumOf(
                        bytes, chunk * CHUNK_BYTES, Math.min(CHUNK_BYTES, place.length() - chunk * CHUNK_BYTES)));
        return Optional.of(new Content(bytes, stamp, checksums));
    }

    private synchronized byte[] takeArray() {
        return spare.isEmpty() ? new byte[BLOCK_BYTES] : spare.pop();
    }

    /** Waits for a block to read. Returns null if the buffer has lain idle, or nothing is expected. */
    private synchronized Block claim() throws InterruptedException {
        for (long usesBefore = -1; usesBefore != uses && !plan.isEmpty(); wait(IDLE_MILLIS)) {
            usesBefore = uses;
            for (Block block : isSlow ? window() : List.<Block>of()) {
                if (!block.claimed) {
                    block.claimed = true;
                    return block;
                }
            }
        }
        return null;
    }

    private synchronized void deliver(Block block, Optional<Content> content) {
        if (!block.done) {
            block.content = content;
            block.done = true;
        }
        notifyAll();
    }

    private synchronized void endThread() {
        hasThread = false;
        discard();
    }

    /** Frees the buffer, and lets the thread end. */
    synchronized void discard() {
        plan = List.of();
        spare.clear();
        first = 0;
        notifyAll();
    }

    /** Reading goes on, for the task that comes next. */
    @Override
    public void close() {
        pool.giveBack(this);
    }
}
