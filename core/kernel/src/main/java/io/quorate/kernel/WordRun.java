package io.quorate.kernel;

import io.quorate.api.PairWidth;
import java.io.IOException;

/**
 * The pairs of a {@link WordBuffer} in canonical order, among the few other records of their sort. A window of sorted
 * words moves through each bucket. The shortcuts take many pairs from it at once, and {@link #next} encodes one.
 */
final class WordRun extends Cursor implements SortedRecords {
    /** They stay in the first-level cache. */
    private static final int GATHERED_PAIRS = 256;

    private final WordBuffer buffer;
    private final WordSorter sorter;
    private final SortedRecords others;
    private final PairWidth width;
    private final int words;
    private final int recordBytes;
    private final long[] window;

    /** Three records in turn: the one that was shown before the latest, the latest, and the next. */
    private final byte[] encoded;

    private final Cursor upcoming = new Cursor();
    private int turn;

    private int bucket = -1;
    private int bucketPairs;
    private int gatheredPairs;

    // In the window: the next pair, the end of those that are in their places, and the end of all.
    private int position;
    private int readyEnd;
    private int windowEnd;

    /** The first of the others that has not been shown, or null. Unknown while {@link #otherWasShown}. */
    private Cursor other;

    private boolean otherWasShown = true;

    private WordRun(WordBuffer buffer, SortIndex index, SortedRecords others) {
        this.buffer = buffer;
        this.sorter = new WordSorter(buffer, index);
        this.others = others;
        this.width = buffer.width();
        this.words = width.words();
        this.recordBytes = Records.size(width);
        this.window = new long[(GATHERED_PAIRS + WordSorter.MOST_DISPLACEMENT) * words];
        this.encoded = new byte[3 * recordBytes];
    }

    /** The run is valid until the buffer is cleared, and needs the index to itself. */
    static SortedRecords of(WordBuffer buffer, SortIndex index, SortedRecords others) {
        return buffer.isEmpty() ? others : new WordRun(buffer, index, others);
    }

    @Override
    public Cursor next() throws IOException {
        if (hasPair()) {
            int place = encodeUpcoming();
            if (other == null
                    || partitionOfPair() < other.partition
                    || (partitionOfPair() == other.partition && upcoming.compareWith(other) <= 0)) {
                return show(place);
            }
        }
        otherWasShown = other != null;
        return other;
    }

    @Override
    public int readWords(PairWidth wanted, long[] target, int fromPair, int toPair, long below) throws IOException {
        int pair = fromPair;
        while (pair < toPair && wanted.equals(width) && hasPair()) {
            int count = (endOfPlainPairs(toPair - pair, below) - position) / words;
            if (count == 0) {
                break;
            }
            System.arraycopy(window, position, target, pair * words, count * words);
            position += count * words;
            pair += count;
        }
        return pair;
    }

    @Override
    public Cursor moveLoneRecords(Cursor current, FrameBuilder builder, long below) {
        if (current != this || position == 0) {
            return current;
        }
        // The current pair is the one before the window's next, and the last of those that follow becomes current.
        int first = position - words;
        int limit = endOfPlainPairs(builder.roomFor(recordBytes), below);
        int last = buffer.loops().passLone(window, first, limit);
        if (last == first) {
            return this;
        }
        builder.addAll(width, window, first, (last - first) / words);
        position = last;
        return show(encodeUpcoming());
    }

    /** Where in the window the next so many pairs end, or sooner the first whose key may not be before the other record's. */
    private int endOfPlainPairs(int pairs, long below) {
        int end = position + Math.min(pairs, (readyEnd - position) / words) * words;
        long bound = below;
        if (other != null && other.partition <= partitionOfPair()) {
            bound = other.partition < partitionOfPair() ? 0 : Records.lesser(below, other.keyPrefix());
        }
        if (end > position && Long.compareUnsigned(window[end - words], bound) >= 0) {
            for (end = position; Long.compareUnsigned(window[end], bound) < 0; ) {
                end += words;
            }
        }
        return end;
    }

    private int partitionOfPair() {
        return buffer.partitionOf(bucket);
    }

    /** Returns where it starts. */
    private int encodeUpcoming() {
        int place = turn * recordBytes;
        buffer.loops().encode(Records.headerOf(width), window, position, 1, encoded, place);
        upcoming.moveTo(encoded, place);
        return place;
    }

    private Cursor show(int place) {
        moveTo(encoded, place);
        partition = partitionOfPair();
        position += words;
        turn = turn == 2 ? 0 : turn + 1;
        return this;
    }

    /** Also brings the others up to date. */
    private boolean hasPair() throws IOException {
        if (otherWasShown) {
            other = others.next();
            otherWasShown = false;
        }
        return position < readyEnd || moveWindow();
    }

    private boolean moveWindow() {
        while (gatheredPairs == bucketPairs) {
            if (bucket + 1 == buffer.buckets()) {
                return false;
            }
            bucketPairs = sorter.sort(buffer, ++bucket);
            gatheredPairs = 0;
        }
        int unready = windowEnd - readyEnd;
        int count = Math.min(GATHERED_PAIRS, bucketPairs - gatheredPairs);
        System.arraycopy(window, readyEnd, window, 0, unready);
        sorter.gather(gatheredPairs, gatheredPairs + count, window, unready);
        gatheredPairs += count;
        position = 0;
        windowEnd = unready + count * words;
        readyEnd = gatheredPairs == bucketPairs ? windowEnd : windowEnd - WordSorter.MOST_DISPLACEMENT * words;
        return true;
    }
}
