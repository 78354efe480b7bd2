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
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Pipes a split through the mapper, and then all of its sorted output through one run of the combiner, if any. */
final class ScriptMapper implements SplitMapper {
    private final Settings settings;
    private MapInput.Numbering numbering;

    ScriptMapper(Settings settings) {
        this.settings = settings;
    }

    @Override
    public void mapSplit(RawSplit split, AdapterContext context) throws IOException, InterruptedException {
        if (numbering == null) {
            numbering = new MapInput.Numbering(context, settings.leastSplitBytes);
        }
        for (MapInput input : numbering.of(split)) {
            run(input, context);
        }
    }

    private void run(MapInput input, AdapterContext context) throws IOException, InterruptedException {
        if (settings.isMapOnly()) {
            map(input, context, new MapOnly(context, input.number(), settings.keepOrder)::emit);
        } else if (settings.combiner.isEmpty()) {
            map(input, context, intoPairs(settings.mapOutput, context::emit));
        } else {
            try (Sorter sorter = new Sorter(
                    context, settings.sortFields.map(KeyOrder.class::cast).orElse(KeyOrder.BYTES))) {
                map(input, context, intoPairs(settings.mapOutput, sorter::add));
                Pairs pairs = sorter.sorted();
                // As in Hadoop, no combiner is started for nothing.
                if (!pairs.next()) {
                    return;
                }
                try (Script combiner = new Script(
                        "combiner",
                        settings.combiner.get(),
                        input.variables(context),
                        settings,
                        context,
                        // In Hadoop a combiner is a reducer, so its lines are cut as a reducer's are.
                        intoPairs(settings.reduceOutput, context::emit))) {
                    ScriptReducer.feed(pairs, settings.reduceInputSeparator, combiner);
                }
            }
        }
    }

    private static Consumer<Bytes> intoPairs(KeySplitter splitter, BiConsumer<Bytes, Bytes> sink) {
        Bytes key = new Bytes();
        Bytes value = new Bytes();
        return line -> {
            int keyEnd = splitter.keyEnd(line);
            sink.accept(
                    key.viewPart(line, 0, keyEnd),
                    value.viewPart(line, splitter.valueStart(line, keyEnd), line.length()));
        };
    }

    private void map(MapInput input, AdapterContext context, Consumer<Bytes> sink)
            throws IOException, InterruptedException {
        try (Script mapper = new Script("mapper", settings.mapper, input.variables(context), settings, context, sink)) {
            new SplitLines(input.split(), input.stretch(), settings.keepBytes).copyTo(mapper);
            mapper.finish();
        }
    }
}
