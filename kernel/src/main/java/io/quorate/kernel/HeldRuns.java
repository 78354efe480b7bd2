package io.quorate.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The sorted runs that a reduce holds in memory, and their merge.
 *
 * <p>A tree of losers would cost each record a match for every doubling of the runs, and a cache miss when there are
 * thousands. Instead, a sample of each run cuts the order into slices. A slice takes the next few records of every
 * run, and is sorted anew while it is in the processor's cache, at a cost that hardly depends on the number of runs.
 */
final class HeldRuns {
    /** Every so many records of a run, one is a sample. A slice takes fewer than this beyond a run's samples in it. */
    private static final int RECORDS_PER_SAMPLE = 32;
    /** About 4,000 records: those of 50 bytes, with their entries, fit a small second-level cache. */
    private static final int MIN_SAMPLES_PER_SLICE = 128;
    /** A slice visits every run, and should get eight records for each visit. */
    private static final int RUNS_PER_SAMPLE_IN_SLICE = 4;

    /** An address, an entry and its spare, in arrays that grow by half. */
    private static final int BYTES_PER_INDEXED_RECORD = 36;
    /** Likewise, and the number of its run. */
    private static final int BYTES_PER_SAMPLE = BYTES_PER_INDEXED_RECORD + 8;
    /** A HeldRun. With tiny segments this outweighs the records. */
    private static final int BYTES_PER_PIECE = 112;

    /** The cache misses of so many runs overlap. */
    private static final int PREFETCHED_RUNS = 8;

    private static final int MAX_PREFETCHED_BYTES = 4096;

    private final Pages pages;
    private final List<HeldRun> runs = new ArrayList<>();
    private final Cursor walker = new Cursor();
    private RecordList samples;
    private int[] sampleRuns = new int[16];
    private long overheadBytes;

    HeldRuns(Workspace workspace) {
        pages = new Pages(workspace);
        samples = new RecordList(pages);
    }

    /** Where the records of the next {@link #add} must be put. */
    Pages pages() {
        return pages;
    }

    /** @param continues whether these records come after those that were added last, in the canonical order too */
    void add(long address, int length, boolean continues) {
        if (!continues || runs.isEmpty()) {
            runs.add(new HeldRun(pages));
        }
        HeldRun run = runs.get(runs.size() - 1);
        run.add(address, length);
        byte[] page = pages.pageOf(address);
        int start = Pages.offsetOf(address);
        int records = run.records;
        for (int position = start; position < start + length; position = walker.end()) {
            walker.moveTo(page, position);
            if (++records % RECORDS_PER_SAMPLE == 0) {
                addSample(address - start + position);
            }
        }
        overheadBytes += BYTES_PER_PIECE + (mostInSlice(records) - mostInSlice(run.records)) * BYTES_PER_INDEXED_RECORD;
        run.records = records;
    }

    /** With what merging them takes, but for the few thousand entries of the smallest slice. */
    long usedBytes() {
        return pages.usedBytes() + overheadBytes;
    }

    /** Once. The run is valid until {@link #clear}. */
    Run merge() {
        samples.sort(0);
        return new Slices();
    }

    void clear() {
        pages.clear();
        runs.clear();
        samples = new RecordList(pages);
        overheadBytes = 0;
    }

    /** What a run with so many records adds to the largest slice. */
    private static long mostInSlice(int records) {
        return Math.min(records, RECORDS_PER_SAMPLE + RECORDS_PER_SAMPLE / RUNS_PER_SAMPLE_IN_SLICE);
    }

    private void addSample(long address) {
        if (samples.size() == sampleRuns.length) {
            sampleRuns = Arrays.copyOf(sampleRuns, 2 * sampleRuns.length);
        }
        sampleRuns[samples.size()] = runs.size() - 1;
        samples.add(walker, address, 0);
        overheadBytes += BYTES_PER_SAMPLE;
    }

    /**
     * Records are taken by count up to a run's last sample in the slice, and by comparison only after it. So equal
     * records cannot make a slice large, and a run that a flip before the checksum has left out of order still yields
     * each record once. The result is then wrong, and loses its vote.
     */
    private final class Slices extends Cursor implements Run {
        private final RecordList slice = new RecordList(pages);
        private final int samplesPerSlice = Math.max(MIN_SAMPLES_PER_SLICE, runs.size() / RUNS_PER_SAMPLE_IN_SLICE);
        private final Cursor lower = new Cursor();
        private final Cursor upper = new Cursor();
        private final Cursor head = new Cursor();
        private final int prefetchedBytes;
        private int samplesUsed;
        private boolean last;
        private int index;

        @SuppressWarnings("UnusedVariable") // Keeps the compiler from dropping the loads.
        private int prefetched;

        Slices() {
            double slices = Math.max(1, (double) samples.size() / samplesPerSlice);
            double bytesPerVisit = pages.usedBytes() / slices / Math.max(1, runs.size());
            prefetchedBytes = (int) Math.min(MAX_PREFETCHED_BYTES, 1.25 * bytesPerVisit + 64);
        }

        @Override
        public Cursor next() {
            if (index == slice.size() && !nextSlice()) {
                return null;
            }
            slice.show(index++, this);
            return this;
        }

        private boolean nextSlice() {
            slice.clear();
            index = 0;
            while (slice.size() == 0 && !last) {
                int depth = chooseBounds();
                for (int run = 0; run < runs.size(); run++) {
                    if (run % PREFETCHED_RUNS == 0) {
                        prefetch(run);
                    }
                    takeFrom(runs.get(run), depth);
                }
                slice.sort(depth);
            }
            return slice.size() > 0;
        }

        /** Returns how many bytes all keys in the slice start with alike. */
        private int chooseBounds() {
            if (samples.size() - samplesUsed < samplesPerSlice) {
                last = true;
                runs.forEach(run -> run.due = run.records);
                return 0;
            }
            boolean first = samplesUsed == 0;
            for (int left = samplesPerSlice; left > 0; left--) {
                runs.get(sampleRuns[samples.numberAt(samplesUsed++)]).due += RECORDS_PER_SAMPLE;
            }
            lower.moveTo(upper);
            samples.show(samplesUsed - 1, upper);
            return first ? 0 : lower.commonKeyBytes(upper);
        }

        private void prefetch(int first) {
            int sum = 0;
            for (int run = first; run < Math.min(runs.size(), first + PREFETCHED_RUNS); run++) {
                sum += runs.get(run).touch(prefetchedBytes);
            }
            prefetched = sum;
        }

        private void takeFrom(HeldRun run, int depth) {
            Cursor record = head;
            int most = Math.min(run.records, run.due + RECORDS_PER_SAMPLE - 1);
            while (run.taken < most) {
                long address = run.peek(record);
                if (run.taken >= run.due && !isBelowUpper(record)) {
                    return;
                }
                slice.add(record, address, depth);
                run.take(record);
            }
        }

        private boolean isBelowUpper(Cursor record) {
            long prefix = record.keyPrefix();
            long bound = upper.keyPrefix();
            return prefix != bound ? Long.compareUnsigned(prefix, bound) < 0 : record.compareWith(upper) < 0;
        }
    }
}
