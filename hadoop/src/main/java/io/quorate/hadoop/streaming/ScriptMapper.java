package io.quorate.hadoop.streaming;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.RawSplit;
import io.quorate.api.SplitMapper;
import io.quorate.hadoop.pairs.KeyOrder;
import io.quorate.hadoop.pairs.MapOnly;
import io.quorate.hadoop.pairs.Sorter;
import io.quorate.hadoop.pairs.SplitStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.zip.GZIPInputStream;

/** Pipes a split through the mapper, and then all of its sorted output through one run of the combiner, if any. */
final class ScriptMapper implements SplitMapper {
    private static final int READ_BYTES = 64 * 1024;
    private static final Bytes LINE_FEED = Bytes.of("\n");

    private final Settings settings;

    ScriptMapper(Settings settings) {
        this.settings = settings;
    }

    @Override
    public void mapSplit(RawSplit split, AdapterContext context) throws IOException, InterruptedException {
        if (isGzip(split) && split.offsetBytes() > 0) {
            return;
        }
        if (settings.isMapOnly()) {
            map(split, context, new MapOnly(context, settings.keepOrder)::emit);
        } else if (settings.combiner.isEmpty()) {
            map(split, context, intoPairs(context::emit));
        } else {
            try (Sorter sorter = new Sorter(
                    context, settings.sortFields.map(KeyOrder.class::cast).orElse(KeyOrder.BYTES))) {
                map(split, context, intoPairs(sorter::add));
                try (Script combiner = new Script(
                        "combiner",
                        settings.combiner.get(),
                        variables(split),
                        settings,
                        context,
                        intoPairs(context::emit))) {
                    ScriptReducer.feed(sorter.sorted(), settings.reduceInputSeparator, combiner);
                }
            }
        }
    }

    private Consumer<Bytes> intoPairs(BiConsumer<Bytes, Bytes> sink) {
        Bytes key = new Bytes();
        Bytes value = new Bytes();
        return line -> {
            int keyEnd = settings.mapOutput.keyEnd(line);
            sink.accept(
                    key.viewPart(line, 0, keyEnd),
                    value.viewPart(line, settings.mapOutput.valueStart(line, keyEnd), line.length()));
        };
    }

    private void map(RawSplit split, AdapterContext context, Consumer<Bytes> sink)
            throws IOException, InterruptedException {
        try (Script mapper = new Script("mapper", settings.mapper, variables(split), settings, context, sink)) {
            SplitStream file = new SplitStream(split);
            if (isGzip(split)) {
                try (InputStream expanded = new GZIPInputStream(file, READ_BYTES)) {
                    copyLines(expanded, Long.MAX_VALUE, mapper);
                }
            } else {
                long end = split.offsetBytes() + split.lengthBytes();
                seekFirstLine(file, split.offsetBytes(), end);
                copyLines(file, end - file.getPos(), mapper);
            }
            mapper.finish();
        }
    }

    private static void seekFirstLine(SplitStream file, long start, long end) {
        if (start > 0) {
            file.seek(start - 1);
            boolean found = false;
            while (!found && file.getPos() < end) {
                found = file.read() == '\n';
            }
        }
    }

    /** Copies the lines that start within so many bytes, and ends the last. */
    private static void copyLines(InputStream source, long lengthBytes, Script target)
            throws IOException, InterruptedException {
        byte[] buffer = new byte[READ_BYTES];
        Bytes chunk = new Bytes();
        boolean atLineStart = true;
        for (long left = lengthBytes; left > 0 || !atLineStart; left -= chunk.length()) {
            int count = source.read(buffer, 0, left > 0 ? (int) Math.min(left, READ_BYTES) : READ_BYTES);
            if (count < 0) {
                break;
            }
            chunk.view(buffer, 0, count);
            if (left <= 0) {
                chunk.view(buffer, 0, Math.min(count, chunk.find((byte) '\n', 0) + 1));
            }
            atLineStart = chunk.byteAt(chunk.length() - 1) == '\n';
            target.write(chunk);
        }
        if (!atLineStart) {
            target.write(LINE_FEED);
        }
    }

    /** Such a file cannot be cut, so its first split reads all of it. */
    private static boolean isGzip(RawSplit split) {
        return split.path().endsWith(".gz") && split.fileLengthBytes() > 0;
    }

    private static Map<String, String> variables(RawSplit split) {
        return Map.of(
                "mapreduce_task_ismap", "true",
                "mapreduce_map_input_file", split.path(),
                "map_input_file", split.path(),
                "mapreduce_map_input_start", Long.toString(split.offsetBytes()),
                "mapreduce_map_input_length",
                        Long.toString(isGzip(split) ? split.fileLengthBytes() : split.lengthBytes()));
    }
}
