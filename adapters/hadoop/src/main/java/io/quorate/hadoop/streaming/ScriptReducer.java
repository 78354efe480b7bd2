package io.quorate.hadoop.streaming;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Keys;
import io.quorate.api.PartitionReducer;
import io.quorate.hadoop.pairs.KeyOrder;
import io.quorate.hadoop.pairs.Pairs;
import io.quorate.hadoop.pairs.Sorter;
import java.util.Map;
import java.util.function.BiConsumer;

/** Pipes a partition through the reducer. It emits each line of the part as its key, and the rest of it. */
final class ScriptReducer implements PartitionReducer {
    private static final Bytes NOTHING = new Bytes();

    private final Settings settings;
    private final Bytes key = new Bytes();
    private final Bytes value = new Bytes();
    private final BytesBuilder rest = new BytesBuilder();

    ScriptReducer(Settings settings) {
        this.settings = settings;
    }

    /** Gives the script the pair at hand and all later ones, and waits for its end. */
    static void feed(Pairs pairs, Bytes separator, Script script) throws InterruptedException {
        BytesBuilder line = new BytesBuilder();
        do {
            script.write(line.clear()
                    .append(pairs.key())
                    .append(separator)
                    .append(pairs.value())
                    .append('\n'));
        } while (pairs.next());
        script.finish();
    }

    @Override
    public void reducePartition(Keys keys, AdapterContext context) throws InterruptedException {
        Pairs pairs = Pairs.of(keys);
        if (settings.isMapOnly()) {
            while (pairs.next()) {
                split(pairs.value(), settings.mapOutput, context::emit);
            }
        } else if (settings.sortFields.isPresent()) {
            try (Sorter sorter = new Sorter(context, settings.sortFields.get())) {
                reduce(CheckedOrder.of(sorter.sort(pairs), settings.sortFields.get()), context);
            }
        } else {
            reduce(pairs, context);
        }
    }

    private void reduce(Pairs pairs, AdapterContext context) throws InterruptedException {
        if (settings.reducer.isEmpty()) {
            while (pairs.next()) {
                context.emit(
                        pairs.key(),
                        rest.clear().append(settings.outputSeparator).append(pairs.value()));
            }
        } else if (settings.keepOrder) {
            run(pairs, context, context::emit);
        } else {
            // A reducer that walks a hash table may write its lines in another order every time.
            try (Sorter sorter = new Sorter(context, KeyOrder.BYTES)) {
                run(pairs, context, sorter::add);
                Pairs lines = sorter.sorted();
                while (lines.next()) {
                    context.emit(lines.key(), lines.value());
                }
            }
        }
    }

    private void run(Pairs pairs, AdapterContext context, BiConsumer<Bytes, Bytes> sink) throws InterruptedException {
        // Hadoop drops what a reducer writes and counts for an empty partition, and scripts that end by writing their
        // last key need that.
        boolean hasPairs = pairs.next();
        try (Script reducer = new Script(
                "reducer",
                settings.reducer.orElseThrow(),
                Map.of("mapreduce_task_ismap", "false", "mapreduce_task_partition", Integer.toString(context.index())),
                settings,
                context,
                hasPairs ? line -> split(line, settings.reduceOutput, sink) : line -> {})) {
            if (hasPairs) {
                feed(pairs, settings.reduceInputSeparator, reducer);
            } else {
                reducer.dropCounters();
                reducer.finish();
            }
        }
    }

    private void split(Bytes line, KeySplitter splitter, BiConsumer<Bytes, Bytes> sink) {
        int keyEnd = splitter.keyEnd(line);
        value.viewPart(line, splitter.valueStart(line, keyEnd), line.length());
        sink.accept(
                key.viewPart(line, 0, keyEnd),
                keyEnd == line.length()
                        ? NOTHING
                        : rest.clear().append(settings.outputSeparator).append(value));
    }
}
