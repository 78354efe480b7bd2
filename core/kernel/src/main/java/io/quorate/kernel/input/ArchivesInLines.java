package io.quorate.kernel.input;

import io.quorate.api.Bytes;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.function.Predicate;

/**
 * A short archive that was appended to a line without a LF passes for that line's last field, which may hold any bytes. So
 * compressed data in a line is decoded, and counts if it holds a line that the job would accept.
 */
final class ArchivesInLines {
    /** So much of an archive's content is judged. */
    private static final int CONTENT_BYTES = DatasetFile.CHUNK_BYTES;

    /** Beyond the lines' own length, a split may have so much decoded in vain. That takes under a minute. */
    private static final long FREE_WORK_BYTES = 256 << 20;

    /** The others' decoders clear megabytes, however short their data is. */
    private static final Set<CompressionFormat> QUICK_TO_OPEN = EnumSet.of(
            CompressionFormat.GZIP, CompressionFormat.DEFLATE, CompressionFormat.ZIP, CompressionFormat.ZSTD);

    private static final int SLOW_OPENING_BYTES = 256 << 10;

    private final String path;
    private final ReadingTask task;
    private final Predicate<List<Bytes>> acceptsAny;
    private long workLeftBytes = FREE_WORK_BYTES;

    ArchivesInLines(String path, ReadingTask task, Predicate<List<Bytes>> acceptsAny) {
        this.path = path;
        this.task = task;
        this.acceptsAny = acceptsAny;
    }

    /** Throws {@link UnreadableInputException} if the line between these places hides any. */
    void refuseHiddenLines(byte[] bytes, int start, int end) {
        if (!AppendedStreams.isPlain(bytes, start, end)) {
            workLeftBytes += end - start;
            search(bytes, start, end, DecodedFile.MAX_LAYERS);
        }
    }

    private void search(byte[] bytes, int start, int end, int layers) {
        for (int index = start; index < end && layers > 0; index++) {
            if (AppendedStreams.startsAt(bytes, index, end)) {
                byte[] content = decode(bytes, index, end);
                if (workLeftBytes < 0 || (content.length > 0 && acceptsAny.test(linesOf(content)))) {
                    throw AppendedStreams.foundIn(path);
                }
                search(content, 0, content.length, layers - 1);
            }
        }
    }

    private byte[] decode(byte[] bytes, int start, int end) {
        task.reportProgress();
        CompressionFormat format =
                CompressionFormat.startingAt(bytes, start, end).orElse(CompressionFormat.DEFLATE);
        ByteArrayOutputStream content = new ByteArrayOutputStream();
        try (InputStream decoder = format.openMember(new ByteArrayInputStream(bytes, start, end - start), task)) {
            // A longer read would lose its bytes to an error in what follows them.
            for (int next = decoder.read(); next >= 0 && content.size() < CONTENT_BYTES; next = decoder.read()) {
                content.write(next);
            }
        } catch (IOException | RuntimeException cutOrNoArchive) {
            task.refuseAfterTrouble();
        }
        workLeftBytes -= end - start + content.size() + (QUICK_TO_OPEN.contains(format) ? 0 : SLOW_OPENING_BYTES);
        return content.toByteArray();
    }

    private static List<Bytes> linesOf(byte[] content) {
        List<Bytes> lines = new ArrayList<>();
        Bytes all = Bytes.of(content);
        for (int start = LineReader.lengthOfByteOrderMark(content, content.length); start < content.length; ) {
            int end = all.find((byte) '\n', start);
            lines.add(new Bytes().viewPart(all, start, end));
            start = end + 1;
        }
        return lines;
    }
}
