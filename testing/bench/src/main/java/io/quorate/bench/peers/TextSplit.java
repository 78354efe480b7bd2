package io.quorate.bench.peers;

import static com.google.common.base.Preconditions.checkState;

import io.quorate.api.BatchMapper;
import io.quorate.api.Bytes;
import io.quorate.api.simd.LoopChoice;
import io.quorate.api.simd.TextLoops;
import io.quorate.bench.data.Lines;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/** The lines of a generated file that start in a range. Each ends with LF. */
record TextSplit(String file, long startBytes, long endBytes) implements Serializable {
    private static final long SPLIT_BYTES = 128 << 20;
    private static final int READ_BYTES = 256 << 10;

    /** About a hundred lines, which are still in the first cache when they are parsed. */
    private static final int STRETCH_BYTES = 16 << 10;

    static List<TextSplit> in(Path folder) throws IOException {
        List<TextSplit> splits = new ArrayList<>();
        for (Path file : Lines.filesIn(folder)) {
            long bytes = Files.size(file);
            long count = Math.max(1, Math.round((double) bytes / SPLIT_BYTES));
            for (long index = 0; index < count; index++) {
                splits.add(new TextSplit(file.toString(), bytes * index / count, bytes * (index + 1) / count));
            }
        }
        return splits;
    }

    void map(BatchMapper mapper, Emitter emitter) throws Exception {
        byte[] buffer = new byte[READ_BYTES + STRETCH_BYTES];
        int[] lineFeeds = new int[STRETCH_BYTES + 1];
        int[] starts = new int[STRETCH_BYTES + 1];
        // A line starts at the split's first byte only if the byte before is LF.
        long offset = Math.max(0, startBytes - 1);
        try (FileChannel channel = FileChannel.open(Path.of(file))) {
            for (; offset < endBytes; offset += starts[0]) {
                int length = channel.read(ByteBuffer.wrap(buffer, 0, READ_BYTES), offset);
                Arrays.fill(buffer, length, length + STRETCH_BYTES, (byte) 0);
                Bytes text = new Bytes().view(buffer, 0, length);
                starts[0] = offset < startBytes ? text.find((byte) '\n', 0) + 1 : 0;
                for (int from = starts[0]; from < length; from += STRETCH_BYTES) {
                    int found = findLineFeeds(buffer, from, lineFeeds);
                    int count = 0;
                    for (; count < found && offset + starts[count] < endBytes; count++) {
                        starts[count + 1] = lineFeeds[count] + 1;
                    }
                    mapLines(mapper, text, starts, count, emitter);
                    starts[0] = starts[count];
                }
                checkState(starts[0] > 0, "%s has a line without an end", file);
            }
        }
        mapper.finish(emitter);
    }

    private static void mapLines(BatchMapper mapper, Bytes text, int[] starts, int count, Emitter emitter)
            throws Exception {
        boolean[] left = new boolean[count];
        if (count > 0) {
            mapper.mapBatch(text, starts, count, left, emitter);
        }
        for (int line = 0; line < count; line++) {
            if (left[line]) {
                mapper.map(new Bytes().viewPart(text, starts[line], starts[line + 1] - 1), emitter);
            }
        }
    }

    private static int findLineFeeds(byte[] buffer, int from, int[] positions) {
        Optional<TextLoops> vectors = LoopChoice.forLineFeeds(STRETCH_BYTES);
        if (vectors.isPresent()) {
            return vectors.get().findLineFeeds(buffer, from, STRETCH_BYTES / TextLoops.WINDOW_BYTES, positions);
        }
        ByteBuffer words = ByteBuffer.wrap(buffer).order(ByteOrder.LITTLE_ENDIAN);
        long lowBits = 0x7F7F7F7F7F7F7F7FL;
        int found = 0;
        for (int at = from; at < from + STRETCH_BYTES; at += Long.BYTES) {
            long word = words.getLong(at) ^ 0x0A0A0A0A0A0A0A0AL;
            for (long marks = ~(((word & lowBits) + lowBits) | word | lowBits); marks != 0; marks &= marks - 1) {
                positions[found++] = at + Long.numberOfTrailingZeros(marks) / Byte.SIZE;
            }
        }
        return found;
    }
}
