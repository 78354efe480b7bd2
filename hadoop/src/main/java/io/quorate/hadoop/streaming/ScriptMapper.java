package io.quorate.hadoop.streaming;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.RawSplit;
import io.quorate.api.SplitMapper;
import io.quorate.hadoop.pairs.KeyOrder;
import io.quorate.hadoop.pairs.MapOnly;
import io.quorate.hadoop.pairs.Pairs;
import io.quorate.hadoop.pairs.Sorter;
import java.io.IOException;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Pipes a split through the mapper, and then all of its sorted output through one run of the combiner, if any. */
final class ScriptMapper implements SplitMapper {
    private final Settings settings;

    ScriptMapper(Settings settings) {
        this.settings = settings;
    }

    @Override
    public void mapSplit(RawSplit split, AdapterContext context) throws IOException, InterruptedException {
        if (settings.isMapOnly()) {
            map(split, context, new MapOnly(context, settings.keepOrder)::emit);
        } else if (settings.combiner.isEmpty()) {
            map(split, context, intoPairs(context::emit));
        } else {
            try (Sorter sorter = new Sorter(
                    context, settings.sortFields.map(KeyOrder.class::cast).orElse(KeyOrder.BYTES))) {
                map(split, context, intoPairs(sorter::add));
                Pairs pairs = sorter.sorted();
                // As in Hadoop, no combiner is started for nothing.
                if (!pairs.next()) {
                    return;
                }
                try (Script combiner = new Script(
                        "combiner",
                        settings.combiner.get(),
                        variables(split),
                        settings,
                        context,
                        intoPairs(context::emit))) {
                    ScriptReducer.feed(pairs, settings.reduceInputSeparator, combiner);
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
            new SplitLines(split, settings.keepBytes).copyTo(mapper);
            mapper.finish();
        }
    }

    private static Map<String, String> variables(RawSplit split) {
        return Map.of(
                "mapreduce_task_ismap", "true",
                "mapreduce_map_input_file", split.path(),
                "map_input_file", split.path(),
                "mapreduce_map_input_start", Long.toString(split.offsetBytes()),
                "mapreduce_map_input_length", Long.toString(split.lengthBytes()));
    }
}
