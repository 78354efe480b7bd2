package io.quorate.kernel.input;

import io.quorate.api.Bytes;
import io.quorate.api.Plan;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.function.Predicate;

/**
 * Reads the lines that start within a split, holding no more than the longest one that the job allows. Unless the job's
 * input is raw, a file that is not text throws {@link UnreadableInputException}.
 *
 * <p>Ordinary lines pass through a {@link TextScan}. Byte lines may hold anything in a field, so compressed data counts
 * there only at a line's start, in a line that the mapper rejects, or, if the job judges files, where it runs on into the
 * next line or the file's end, or {@linkplain ArchivesInLines holds lines of the job's}.
 */
public final class LineReader implements AutoCloseable {
    private static final int CHUNK_BYTES = DatasetFile.CHUNK_BYTES;

    /** Stands for the length of decoded content until its end is found. Adding a chunk to it cannot overflow. */
    public static final long UNKNOWN_LENGTH = Long.MAX_VALUE / 2;

    /** Small enough to still be in the cache when its lines are mapped. */
    private static final int READ_BYTES = 4 * CHUNK_BYTES;

    public static final int BUFFER_BYTES = READ_BYTES + CHUNK_BYTES;

    /** How far a line that is too long is searched for compressed data. One map does that, however long the line is. */
    private static final int SEARCHED_BYTES_OF_LONG_LINE = 16 << 20;

    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};

    private final ReadingTask task;
    private final int longestLineBytes;
    private final boolean raw;
    private final boolean readsText;
    private final boolean readsByteLines;

    /** So many bytes after a line are in the buffer before the line is given out, unless the file ends sooner. */
    private final int lookaheadBytes;

    private final TextCheck check;
    private final Predicate<List<Bytes>> acceptsAny;
    private final Bytes line = new Bytes();
    private final LineFeeds lineFeeds = new LineFeeds();

    private byte[] buffer;
    private int position;
    private int limit;
    private DatasetFile file;
    private long fileLength;
    private ArchivesInLines archives;

    /** Null unless the lines are those of a compressed file. */
    private DecodedFile decoded;
    /** Where in the file the byte at {@code limit} is. */
    private long readEnd;

    /** Null unless the lines are ordinary ones. */
    private TextScan scan;

    // Where in the buffer the line is that was shown last.
    private int shownStart;
    private int shownEnd;

    private long splitEnd;
    private long lineStart;
    private boolean tooLong;
    private boolean hasZeroRun;

    /** A sample need not know all about a line that is too long. */
    private boolean isSample;

    /** @param acceptsAny whether the job would accept one of these lines, if it judges files */
    public LineReader(Plan plan, byte[] buffer, ReadingTask task, Predicate<List<Bytes>> acceptsAny) {
        this.acceptsAny = acceptsAny;
        this.raw = plan.raw();
        this.readsText = !raw && !plan.hasByteLines();
        this.readsByteLines = !raw && plan.hasByteLines();
        this.lookaheadBytes = readsByteLines ? AppendedStreams.LOOKAHEAD_BYTES : 0;
        this.check = TextCheck.ofLines(plan);
        this.longestLineBytes = plan.longestLineBytes();
        this.buffer = buffer;
        this.task = task;
    }

    /**
     * Starts on a split. Call {@link #close} before the next.
     *
     * @param decodedBytes how much of a compressed file's content its first split reads; the others read nothing
     */
    public void open(DatasetFile newFile, long offsetBytes, long lengthBytes, long decodedBytes) throws IOException {
        isSample = decodedBytes != UNKNOWN_LENGTH;
        archives = new ArchivesInLines(newFile.path(), task, acceptsAny);
        if (raw) {
            openStored(newFile, offsetBytes, lengthBytes);
        } else if (!newFile.isCompressed()) {
            newFile.requireText(check, offsetBytes == 0, task);
            openStored(newFile, offsetBytes, lengthBytes);
        } else if (offsetBytes > 0) {
            openStored(newFile, offsetBytes, 0);
        } else {
            file = newFile;
            decoded = new DecodedFile(file, task);
            decoded.requireText(check);
            fileLength = UNKNOWN_LENGTH;
            splitEnd = decodedBytes;
            startAt(0);
            read();
            skipByteOrderMark();
        }
    }

    /** Frees what decoding the split took. The reader may be opened again. */
    @Override
    public void close() {
        if (decoded != null) {
            decoded.close();
            decoded = null;
        }
    }

    private void openStored(DatasetFile newFile, long offsetBytes, long lengthBytes) throws IOException {
        // A line starts at the split's first byte only if the byte before is LF.
        long first = Math.max(0, offsetBytes - 1);
        boolean buffered = newFile.equals(file) && first >= readEnd - limit && first < readEnd;
        file = newFile;
        fileLength = file.lengthBytes();
        splitEnd = Math.min(fileLength, offsetBytes + lengthBytes);
        if (offsetBytes >= splitEnd) {
            startAt(splitEnd);
            return;
        }
        if (!buffered) {
            startAt(first - first % CHUNK_BYTES);
            read();
        }
        position = (int) (limit - (readEnd - first));
        if (offsetBytes > 0) {
            skipRestOfLine();
        } else {
            skipByteOrderMark();
        }
    }

    public boolean next() throws IOException {
        hasZeroRun = false;
        lineStart = readEnd - (limit - position);
        if (lineStart >= splitEnd) {
            return false;
        }
        if (readsByteLines) {
            if (!hasLookahead(position)) {
                read();
                if (lineStart == fileLength) {
                    return false;
                }
            }
            refuseStreamAt(position);
        }
        int end = findLineFeed(position);
        while (!hasLookahead(end)) {
            int searched = end - position;
            // The last byte may turn out to be the CR of a CRLF.
            if (searched - 1 > longestLineBytes) {
                skipLongLine();
                return true;
            }
            read();
            if (lineStart == fileLength) {
                return false;
            }
            end = findLineFeed(searched);
        }
        tooLong = view(position, end).length() > longestLineBytes;
        if (tooLong) {
            skipLongLine();
            return true;
        }
        if (check == TextCheck.JUDGED_LINES) {
            refuseStreamThatRunsOn(position, end);
            archives.refuseHiddenLines(buffer, position, end);
            hasZeroRun = ZeroRun.isIn(buffer, position, end);
        }
        position = Math.min(end + 1, limit);
        return true;
    }

    /** The mapper has rejected the line that was shown last, so compressed data in it is no field's content. */
    public void onRejected() {
        if (readsByteLines) {
            refuseStreamIn(shownStart, shownEnd);
        }
    }

    /**
     * Passes over the next lines for as long as they are in the buffer already, are not too long and have neither a run of zeros nor a CR to drop,
     * and returns how many. {@link #lineAt} shows them until {@link #next} is called.
     *
     * @param starts gets where each starts, and then where the line after them does
     */
    public int nextLines(int[] starts) {
        long stop = limit - (readEnd - splitEnd);
        starts[0] = position;
        // Where the line before had a CR, the next will have one too.
        int found = position < stop && !endsWithCarriageReturn(0, position - 1)
                ? lineFeeds.findStarts(buffer, limit, starts)
                : 0;
        // A line that ends in the last bytes of the buffer is left to next(), which reads on.
        while (found > 0 && !hasLookahead(starts[found] - 1)) {
            found--;
        }
        // Usually all of them together are short enough, and lie within the split.
        int count = starts[found] - position <= longestLineBytes && starts[found] <= stop ? found : 0;
        while (count < found && starts[count] < stop && starts[count + 1] - starts[count] - 1 <= longestLineBytes) {
            count++;
        }
        if (readsByteLines) {
            count = checkByteLines(starts, count);
        }
        for (int index = 0; index < count && readsText; index++) {
            if (endsWithCarriageReturn(starts[index], starts[index + 1] - 1)) {
                count = index;
            }
        }
        lineFeeds.pass(count);
        position = starts[count];
        return count;
    }

    /** Returns how many of the lines come before the first with a run of zeros. */
    private int checkByteLines(int[] starts, int count) {
        int plainEnd = lineFeeds.endOfPlainBytes(position);
        int stop = Math.min(limit, starts[count] + AppendedStreams.TELLING_BYTES);
        plainEnd = AppendedStreams.endOfPlain(buffer, plainEnd, stop);
        // Nothing can hide in a plain line that enough plain bytes follow.
        int first = count;
        while (first > 0 && starts[first] + AppendedStreams.TELLING_BYTES > plainEnd) {
            first--;
        }
        for (int index = first; index < count; index++) {
            int start = starts[index];
            int end = starts[index + 1] - 1;
            plainEnd = plainEnd < start ? AppendedStreams.endOfPlain(buffer, start, stop) : plainEnd;
            if (starts[index + 1] + AppendedStreams.TELLING_BYTES <= plainEnd) {
                continue;
            }
            refuseStreamAt(start);
            if (check == TextCheck.JUDGED_LINES) {
                refuseStreamThatRunsOn(start, end);
                if (ZeroRun.isIn(buffer, start, end)) {
                    return index;
                }
                archives.refuseHiddenLines(buffer, start, end);
            }
        }
        return count;
    }

    /** The bytes to which the starts from {@link #nextLines} refer. */
    public Bytes text() {
        return line.view(buffer, 0, position);
    }

    public Bytes lineAt(int[] starts, int index) {
        lineStart = readEnd - (limit - starts[index]);
        return view(starts[index], starts[index + 1] - 1);
    }

    public boolean isTooLong() {
        return tooLong;
    }

    /** Only in a job of byte lines that judges files. */
    public boolean hasZeroRun() {
        return hasZeroRun;
    }

    /** Only if it is not too long. */
    public Bytes line() {
        return line;
    }

    public long lineOffsetBytes() {
        return lineStart;
    }

    public String describePlace() {
        return " on the line at byte " + lineStart + " of file " + file.path();
    }

    private Bytes view(int start, int end) {
        shownStart = start;
        shownEnd = end;
        boolean endsWithCrlf = end < limit && endsWithCarriageReturn(start, end);
        return line.view(buffer, start, end - start - (endsWithCrlf ? 1 : 0));
    }

    private boolean endsWithCarriageReturn(int start, int end) {
        return readsText && end > start && buffer[end - 1] == '\r';
    }

    /** Zero if the bytes start without one. */
    static int lengthOfByteOrderMark(byte[] bytes, int limit) {
        int length = BYTE_ORDER_MARK.length;
        return Arrays.equals(bytes, 0, Math.min(limit, length), BYTE_ORDER_MARK, 0, length) ? length : 0;
    }

    private void skipByteOrderMark() {
        int length = lengthOfByteOrderMark(buffer, limit);
        if (!raw && length > 0) {
            position = length;
            // The first line is the first split's, however short that is.
            splitEnd = Math.min(fileLength, Math.max(splitEnd, length + 1));
        }
    }

    private boolean hasLookahead(int index) {
        return limit - index > lookaheadBytes || readEnd >= fileLength;
    }

    private void refuseStreamAt(int start) {
        if (AppendedStreams.startsAt(buffer, start, limit)) {
            throw AppendedStreams.foundIn(file.path());
        }
    }

    private void refuseStreamIn(int start, int end) {
        if (AppendedStreams.startsIn(buffer, start, end, limit)) {
            throw AppendedStreams.foundIn(file.path());
        }
    }

    /** Data that was appended to a line without a LF passes for its last field, up to its first LF or the file's end. */
    private void refuseStreamThatRunsOn(int start, int end) {
        if (end == limit || !AppendedStreams.startsPlain(buffer, end + 1, limit)) {
            refuseStreamIn(start, end);
        }
    }

    private void skipLongLine() throws IOException {
        tooLong = true;
        shownEnd = shownStart;
        if (check == TextCheck.JUDGED_LINES) {
            searchLongLine();
        }
        skipRestOfLine();
    }

    /** Looks for compressed data at the line's start, and for zeros in all of it. */
    private void searchLongLine() throws IOException {
        ZeroRun zeros = new ZeroRun();
        for (int left = SEARCHED_BYTES_OF_LONG_LINE; ; read()) {
            int end = Math.min(findLineFeed(position), position + left);
            int judged = hasLookahead(end) ? end : Math.max(position, limit - lookaheadBytes);
            refuseStreamIn(position, judged);
            hasZeroRun = zeros.accept(buffer, position, judged);
            left -= judged - position;
            position = judged;
            if (hasLookahead(end)) {
                break;
            }
        }
        for (; !hasZeroRun && !isSample; read()) {
            int end = findLineFeed(position);
            hasZeroRun = zeros.accept(buffer, position, end);
            position = end;
            if (end < limit || readEnd >= fileLength) {
                return;
            }
        }
    }

    private void startAt(long offset) {
        position = 0;
        limit = 0;
        lineFeeds.forget();
        readEnd = offset;
        scan = readsText ? new TextScan(check, file.path()) : null;
    }

    /** Gives up at the end of the split, after which no line is ours. */
    private void skipRestOfLine() throws IOException {
        int end = findLineFeed(position);
        while (end == limit && readEnd < splitEnd) {
            position = limit;
            read();
            end = findLineFeed(0);
        }
        position = Math.min(end + 1, limit);
    }

    /** Moves the unread bytes to the front, and appends whole chunks. */
    private void read() throws IOException {
        long chunksLeft = Math.max(1, (splitEnd - readEnd + CHUNK_BYTES - 1) / CHUNK_BYTES);
        int length = (int) Math.min(Math.min(io.quorate.kernel.Knobs.read * CHUNK_BYTES, chunksLeft * CHUNK_BYTES), fileLength - readEnd);
        int unread = limit - position;
        byte[] target = buffer;
        if (unread + length > buffer.length) {
            target = new byte[(int) Math.min(2L * buffer.length, longestLineBytes + 1L + BUFFER_BYTES)];
        }
        if (position > 0 || target != buffer) {
            System.arraycopy(buffer, position, target, 0, unread);
        }
        buffer = target;
        if (decoded == null) {
            file.read(readEnd, buffer, unread, length);
        } else {
            int count = decoded.readNBytes(buffer, unread, length);
            if (count < length) {
                length = count;
                fileLength = readEnd + count;
                splitEnd = Math.min(splitEnd, fileLength);
            }
        }
        readEnd += length;
        position = 0;
        limit = unread + length;
        lineFeeds.forget();
        if (scan != null) {
            scan.accept(readEnd - length, buffer, unread, limit, readEnd == fileLength);
        }
    }

    /** Returns {@code limit} if there is none. */
    private int findLineFeed(int from) {
        return lineFeeds.find(buffer, from, limit);
    }
}
