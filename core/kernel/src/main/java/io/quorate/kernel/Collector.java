package io.quorate.kernel;

import static java.util.Objects.checkFromIndexSize;

import io.quorate.api.Bytes;
import io.quorate.api.BytesReader;
import io.quorate.api.PairWidth;
import io.quorate.api.Partitioner;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The context of a task that feeds a round: sorts what is emitted, and spills what does not fit. */
final class Collector extends TaskContext {
    /** Fewer partitions are cut into ranges of keys, so that each is sorted within the second-level cache. */
    private static final int MOST_BUCKETS = 128;

    private static final long LEAST_BYTES_FOR_RANGES = 4 << 20;

    private final Partitioner partitioner;
    private final int partitions;
    private final SortMemory memory;
    private final long[] segmentBytes;

    /** A buffer can address 256 MiB. With more memory than that, full ones wait here. */
    private final List<SortBuffer> full = new ArrayList<>();

    private long limitBytes;
    private long fullBytes;
    private SortBuffer buffer;

    /** Holds the pairs of the round's declared width. Null if it has none. */
    private final WordBuffer words;
    /** Null without a combiner: every copy would have to be written out again. */
    private final RepeatedPairs repeated;

    private final Spills spills;
    private final CopyFilter filter = new CopyFilter();
    private final Cursor record = new Cursor();
    private final Bytes keyView = new Bytes();
    private final Bytes valueView = new Bytes();

    /** The partitions of the records that go to {@link #words} together. The memory is looked at after each so many. */
    private final int[] chosen = new int[256];

    /** Null until there is a batch. */
    private FrameBuilder batch;

    Collector(Task task, Partitioner partitioner, int partitions, boolean combined, SortMemory memory) {
        this(task, partitioner, partitions, combined, memory, Optional.empty());
    }

    Collector(
            Task task,
            Partitioner partitioner,
            int partitions,
            boolean combined,
            SortMemory memory,
            Optional<PairWidth> width) {
        super(task);
        this.partitioner = partitioner;
        this.partitions = partitions;
        this.memory = memory;
        this.limitBytes = memory.firstBytes();
        this.segmentBytes = new long[partitions];
        this.buffer = newBuffer();
        this.words = width.map(usual -> new WordBuffer(task.workspace(), usual, partitions, rangeBits(), limitBytes))
                .orElse(null);
        this.repeated = combined ? new RepeatedPairs(task.workspace(), partitions, limitBytes / 2, this::add) : null;
        this.spills = new Spills(task, task.mergeBytes());
        task.onClose(this::clear);
        if (combined) {
            task.onClose(repeated::release);
        }
    }

    private int rangeBits() {
        return limitBytes < LEAST_BYTES_FOR_RANGES ? 0 : 31 - Integer.numberOfLeadingZeros(Math.max(1, Knobs.map / partitions));
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        checkSize(key, value);
        // The partitioner may move the view that it is given.
        int partition = partitionOf(keyView.view(key.array(), key.offset(), key.length()));
        task.requireOpen();
        task.blame().refuseAfterTrouble();
        try {
            if (repeated == null || !repeated.offer(partition, key, value)) {
                add(partition, key, value);
            }
        } catch (Throwable thrown) {
            throw task.blame().onMachine(thrown);
        }
    }

    @Override
    public void emitAll(PairWidth width, long[] pairWords, int pairs) {
        checkFromIndexSize(0, pairs, pairWords.length / width.words());
        batch = batch == null ? new FrameBuilder(false) : batch;
        batch.truncate(0);
        batch.addAll(width, pairWords, 0, pairs);
        emitBlock(batch);
    }

    /** Like {@link #emit}, for each record of the block, which it may change. */
    void emitBlock(FrameBuilder block) {
        BytesReader copies = new BytesReader().of(filter.takeCopies(block));
        emitRecords(block.records(), block.length(), copies);
    }

    /** The same for records that have passed a {@link CopyFilter}. */
    void emitRecords(byte[] records, int end, BytesReader copies) {
        emitEach(records, 0, end);
        while (copies.hasMore()) {
            record.moveTo(records, (int) copies.readVarint());
            int count = (int) copies.readVarint();
            int partition = partitionOf(keyOfRecord());
            if (repeated == null || !repeated.addCopies(partition, keyOfRecord(), valueOfRecord(), count)) {
                for (; count > 0; count--) {
                    emitEach(records, record.start, record.end());
                }
            }
        }
    }

    private void emitEach(byte[] records, int start, int end) {
        task.requireOpen();
        task.blame().refuseAfterTrouble();
        for (int position = start; position < end; ) {
            int count = words == null ? 0 : words.countFitting(records, position, end, chosen.length);
            if (count > 0 && (repeated == null || repeated.skips(count))) {
                position = emitAsWords(records, position, count);
                continue;
            }
            for (int left = Math.max(1, count); left > 0; left--, position = record.end()) {
                record.moveTo(records, position);
                emitRecord(end);
            }
        }
    }

    private void emitRecord(int endOfBlock) {
        int partition = partitionOf(keyOfRecord());
        try {
            if (repeated != null && !repeated.skips(1) && repeated.offer(partition, keyOfRecord(), valueOfRecord())) {
                return;
            }
            if (words != null) {
                add(partition, keyOfRecord(), valueOfRecord());
            } else if (buffer.add(partition, record.array, record.start, record.end() - record.start)
                    || record.end() == endOfBlock) {
                keepWithinMemory();
            }
        } catch (Throwable thrown) {
            throw task.blame().onMachine(thrown);
        }
    }

    /** For records of the declared width, of which none is to be counted. Returns where they end. */
    private int emitAsWords(byte[] records, int start, int count) {
        words.loops().partition(partitioner, partitions, records, start, count, chosen);
        for (int index = 0; index < count; index++) {
            checked(chosen[index]);
        }
        try {
            words.addAll(chosen, records, start, count);
            keepWithinMemory();
        } catch (Throwable thrown) {
            throw task.blame().onMachine(thrown);
        }
        return start + count * Records.size(words.width());
    }

    private Bytes keyOfRecord() {
        return keyView.view(record.array, record.keyOffset, record.keyLength);
    }

    private Bytes valueOfRecord() {
        return valueView.view(record.array, record.valueOffset(), record.valueLength);
    }

    private int partitionOf(Bytes key) {
        return checked(partitioner.partition(key, partitions));
    }

    private int checked(int partition) {
        if (partition < 0 || partition >= partitions) {
            throw new IllegalArgumentException("the partitioner chose partition " + partition + " of " + partitions);
        }
        return partition;
    }

    private void add(int partition, Bytes key, Bytes value) throws IOException {
        if (words != null && words.fits(key, value)) {
            words.add(partition, key, value);
        } else {
            buffer.add(partition, key, value);
        }
        keepWithinMemory();
    }

    private void keepWithinMemory() throws IOException {
        long wordBytes = words == null ? 0 : words.usedBytes();
        long roomBytes = limitBytes - fullBytes - (repeated == null ? 0 : repeated.usedBytes()) - wordBytes;
        if (wordBytes >= WordBuffer.MOST_BYTES) {
            spill();
            return;
        }
        if (!buffer.isFull(roomBytes)) {
            return;
        }
        if (buffer.usedBytes() < roomBytes) {
            full.add(buffer);
            fullBytes += buffer.usedBytes();
            buffer = newBuffer();
            return;
        }
        long moreBytes = memory.takeMore();
        limitBytes += moreBytes;
        if (moreBytes == 0) {
            spill();
        }
    }

    private void spill() throws IOException {
        spills.add(Merger.of(sortBuffersAmong(new ArrayList<>())));
        clear();
    }

    private SortBuffer newBuffer() {
        return SortBuffer.plain(new Pages(task.workspace()), partitions, limitBytes);
    }

    private List<SortedRecords> sortBuffersAmong(List<SortedRecords> runs) {
        for (SortBuffer earlier : full) {
            earlier.addBytesTo(segmentBytes);
            runs.add(earlier.sort(new SortIndex()));
        }
        buffer.addBytesTo(segmentBytes);
        if (words == null || words.isEmpty()) {
            runs.add(buffer.sort(task.workspace().index()));
            return runs;
        }
        runs.add(buffer.sort(new SortIndex()));
        words.addBytesTo(segmentBytes);
        return List.of(WordRun.of(words, task.workspace().index(), Merger.of(runs)));
    }

    private void clear() {
        full.forEach(SortBuffer::clear);
        full.clear();
        fullBytes = 0;
        buffer.clear();
        if (words != null) {
            words.clear();
        }
    }

    /** By partition, the length of the records that {@link #sorted} has returned. */
    long[] segmentBytes() {
        return segmentBytes;
    }

    int partitions() {
        return partitions;
    }

    /** All that was emitted. Repeated pairs are never spilled, since a spill has no place for their counts. */
    SortedRecords sorted() throws IOException {
        List<SortedRecords> runs = new ArrayList<>();
        if (repeated != null) {
            repeated.flush();
            runs.addAll(repeated.sort(segmentBytes));
        }
        return spills.mergeWith(sortBuffersAmong(runs));
    }
}
