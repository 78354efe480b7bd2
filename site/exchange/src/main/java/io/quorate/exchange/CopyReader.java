package io.quorate.exchange;

import io.quorate.kernel.Frame;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.zip.CRC32C;

/** Reads one partition of early copies, place after place. A block comes into the heap at once, so a frame costs no search and no lock. For one thread. */
final class CopyReader {
    /** It stays in a core's cache. A longer frame gets more. */
    private static final int WINDOW_BYTES = 128 << 10;

    /** Copies from pages, or throws if they have been given back. */
    interface Pages {
        void read(int[] pages, long position, byte[] target, int offset, int length) throws IOException;
    }

    private final List<Listing.Match> matches;
    private final int partition;
    private final Pages pages;
    private final CRC32C checksum = new CRC32C();

    /** For each copy, the entry of its index that comes next. */
    private final int[] entries;

    private ByteBuffer window = ByteBuffer.allocate(0);
    private int place = Places.END;

    /** The least place that the copies before {@link #copy} go on with. */
    private int nextPlace = Places.END;

    private int copy = -1;
    private Listing.Match match;

    // What is left of the block beyond the window, without its checksum.
    private long position;
    private long end;

    long bytes;

    CopyReader(List<Listing.Match> matches, int partition, Pages pages) throws Damage {
        this.matches = matches;
        this.partition = partition;
        this.pages = pages;
        entries = new int[matches.size()];
        for (int each = 0; each < entries.length; each++) {
            PlaceIndex index = matches.get(each).copy().body.index();
            entries[each] = index.find(Places.first(partition));
            place = Math.min(place, index.place(entries[each]));
        }
    }

    /** Nothing is left before it. */
    int place() {
        return Places.partition(place) == partition ? place : Places.END;
    }

    /** Null when the current place has ended, and the reader has moved on. */
    Frame next() throws IOException {
        while (window.hasRemaining() || position < end || enterNextBlock()) {
            require(EarlyCopy.FRAME_HEADER_BYTES);
            int task = window.getInt();
            int length = window.getInt();
            require(length);
            int start = window.position();
            window.position(start + length);
            int wanted = match.isPlain() ? task : taskInShare(task);
            if (wanted >= 0) {
                bytes += length;
                return new Frame(task, partition, Places.slice(place), window.array(), start, length)
                        .renumbered(wanted);
            }
        }
        return null;
    }

    private int taskInShare(int task) throws Damage {
        int index = Arrays.binarySearch(match.copy().tasks, task);
        if (index < 0) {
            throw new Damage("an early copy has a frame of no known task");
        }
        return match.tasks()[index];
    }

    private boolean enterNextBlock() throws Damage {
        while (++copy < entries.length) {
            match = matches.get(copy);
            PlaceIndex index = match.copy().body.index();
            boolean hasBlock = index.place(entries[copy]) == place;
            if (hasBlock) {
                position = index.offset(entries[copy]++);
                end = index.offset(entries[copy]) - Integer.BYTES;
                checksum.reset();
            }
            nextPlace = Math.min(nextPlace, index.place(entries[copy]));
            if (hasBlock) {
                return true;
            }
        }
        place = nextPlace;
        nextPlace = Places.END;
        copy = -1;
        return false;
    }

    private void require(int length) throws IOException {
        if (length < 0 || length > window.remaining()) {
            fill(length);
        }
    }

    private void fill(int length) throws IOException {
        if (length < 0 || length - window.remaining() > end - position) {
            throw new Damage("the lengths in an early copy do not add up");
        }
        int wanted = (int) Math.min(Math.max(length, WINDOW_BYTES), window.remaining() + end - position);
        window = window.capacity() < wanted + Integer.BYTES
                ? ByteBuffer.allocate(Math.max(wanted, WINDOW_BYTES) + Integer.BYTES)
                        .put(window)
                : window.compact();
        int start = window.position();
        int count = wanted - start;
        boolean endsBlock = position + count == end;
        pages.read(match.copy().body.pages(), position, window.array(), start, count + (endsBlock ? Integer.BYTES : 0));
        checksum.update(window.array(), start, count);
        if (endsBlock && window.getInt(wanted) != (int) checksum.getValue()) {
            throw new Damage("a block of an early copy does not match its checksum");
        }
        position += count;
        window.position(0).limit(wanted);
    }
}
