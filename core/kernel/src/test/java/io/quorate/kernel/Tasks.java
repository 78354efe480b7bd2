package io.quorate.kernel;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Short ways to run single tasks. Text is Latin-1, so that it can hold any byte and sorts as bytes do. */
final class Tasks {
    static final long ROOMY = 64 << 20;
    static final Path SCRATCH = Path.of(System.getProperty("java.io.tmpdir"));

    static final Reducer COPY = (key, values, context) -> {
        while (values.next()) {
            context.emit(key, values.value());
        }
    };

    record Pair(String key, String value) {}

    record Finished(List<Frame> pieces, TaskOutcome outcome) {}

    private Tasks() {}

    static Resources resources(long memoryBytes, boolean compress) {
        return new Resources(memoryBytes, SCRATCH, compress, FaultHook.NONE, () -> {});
    }

    static LoadedJob job(Plan plan, int partitions) {
        return new LoadedJob(plan, plan.partitions(partitions), Map.of());
    }

    static Plan emitting(List<Pair> pairs) {
        return Plan.map(atStart(
                context -> pairs.forEach(pair -> context.emit(bytes(pair.key()), bytes(pair.value())))));
    }

    static Supplier<Mapper> atStart(Consumer<Context> action) {
        return () -> new Mapper() {
            @Override
            public void start(Context context) {
                action.accept(context);
            }

            @Override
            public void map(Bytes line, Context context) {}
        };
    }

    static Round copying() {
        return Round.of(() -> COPY);
    }

    static Finished map(LoadedJob job, int task, Resources resources) throws IOException, JobFailure {
        return map(job, task, "", resources);
    }

    static Finished map(LoadedJob job, int task, String input, Resources resources) throws IOException, JobFailure {
        return finish(job.map(task, dataset(input), new Split(0, 0, input.length()), resources));
    }

    static Finished finish(TaskOutput output) throws IOException, JobFailure {
        try (output) {
            List<Frame> pieces = new ArrayList<>();
            for (Frame piece = output.next(); piece != null; piece = output.next()) {
                pieces.add(withBytes(piece, piece.toArray()));
            }
            return new Finished(pieces, output.outcome());
        }
    }

    static Frame withBytes(Frame piece, byte[] bytes) {
        return new Frame(piece.task(), piece.partition(), piece.slice(), bytes, 0, bytes.length);
    }

    static FrameSource source(List<Frame> pieces) {
        Iterator<Frame> iterator = pieces.iterator();
        return () -> iterator.hasNext() ? iterator.next() : null;
    }

    static InputFiles dataset(String text) {
        byte[] content = text.getBytes(ISO_8859_1);
        return dataset(
                content.length,
                (position, target, offset, length) ->
                        System.arraycopy(content, (int) position, target, offset, length));
    }

    interface Content {
        void read(long position, byte[] target, int offset, int length) throws IOException;
    }

    /** One file. */
    static InputFiles dataset(long fileBytes, Content content) {
        return new NumberedFiles() {
            @Override
            public int files() {
                return 1;
            }

            @Override
            public long lengthBytes(int file) {
                return fileBytes;
            }

            @Override
            public void read(int file, long position, byte[] target, int offset, int length) throws IOException {
                long end = position + length;
                if (position % 65_536 != 0 || end > fileBytes || (end % 65_536 != 0 && end != fileBytes)) {
                    throw new AssertionError("not whole chunks: " + length + " bytes at " + position);
                }
                content.read(position, target, offset, length);
            }
        };
    }

    static Bytes bytes(String text) {
        return Bytes.of(text.getBytes(ISO_8859_1));
    }

    static String text(Bytes bytes) {
        return new String(bytes.toArray(), ISO_8859_1);
    }

    /** A combiner that is neither associative nor commutative. */
    static void hashInOrder(Bytes key, Values values, BytesBuilder combined) {
        long hash = 0;
        while (values.next()) {
            hash = 31 * hash + values.value().hash();
        }
        combined.appendLong(hash);
    }
}
