package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Counter;
import io.quorate.api.LineTally;
import io.quorate.api.RejectLimit;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;

/** A context but for {@code emit}: counters and shipped files. */
abstract class TaskContext implements Context {
    private static final class Total implements Counter {
        private long value;

        @Override
        public void add(long amount) {
            value += amount;
        }
    }

    final Task task;
    private final SortedMap<String, Total> totals = new TreeMap<>();
    private boolean ignoresCounts;

    TaskContext(Task task) {
        this.task = task;
    }

    static void checkSize(Bytes key, Bytes value) {
        if ((long) key.length() + value.length() > MAX_PAIR_BYTES) {
            throw new IllegalArgumentException("a key and its value may hold " + MAX_PAIR_BYTES + " bytes together");
        }
    }

    /** The failure is the file's, and so the same on every machine. */
    void onUnreadableFile(JobFailure failure) throws JobFailure {
        throw failure;
    }

    @Override
    public void emitTo(String folder, Bytes key, Bytes value) {
        throw new IllegalStateException("only the last round of a job with Plan.inFolders can emit to a folder");
    }

    @Override
    public Counter counter(String name) {
        Total total = totals.get(name);
        if (total == null) {
            if (totals.size() == Counter.MAX_PER_TASK || name.length() > Counter.MAX_NAME_CHARACTERS) {
                throw new IllegalArgumentException("a task may have " + Counter.MAX_PER_TASK
                        + " counters, with names of up to " + Counter.MAX_NAME_CHARACTERS + " characters");
            }
            total = new Total();
            totals.put(name, total);
        }
        return ignoresCounts ? amount -> {} : total;
    }

    @Override
    public final void rejectLine(Bytes line, String reason) {
        lines().reject(line, reason);
    }

    @Override
    public final void excuseLine(String reason) {
        lines().excuse(reason);
    }

    private void requireCurrentLine() {
        if (task.isInBatch) {
            throw new IllegalStateException("a batch has no current line: leave that line to Mapper.map");
        }
    }

    private LineTally lines() {
        requireCurrentLine();
        if (task.lines == null) {
            throw new IllegalStateException("only a mapper that is given lines can reject one");
        }
        return task.lines;
    }

    @Override
    public final String inputDataset() {
        // The same file may be part of a dataset with another name. The field is volatile, and this is asked for each
        // line.
        if (task.reusableWith.isPresent()) {
            task.reusableWith = Optional.empty();
        }
        return position().dataset();
    }

    @Override
    public final String inputPath() {
        return position().path();
    }

    @Override
    public final String inputName() {
        return position().name();
    }

    @Override
    public final long inputOffset() {
        requireCurrentLine();
        return position().offsetBytes().getAsLong();
    }

    private InputPosition position() {
        if (task.position == null) {
            throw new IllegalStateException(
                    "only a mapper can ask where its input is from, and not in start or finish");
        }
        return task.position;
    }

    @Override
    public final RejectLimit rejectLimit() {
        return task.rejectLimit.orElseThrow(
                () -> new IllegalStateException("only the reducers of a round with Round.judgingFiles have the limit"));
    }

    final void count(Map<String, Long> counts) {
        counts.forEach((name, value) -> counter(name).add(value));
    }

    /** From now on counters are still made, but stay at zero. */
    final void ignoreCounts() {
        ignoresCounts = true;
    }

    final SortedMap<String, Long> counters() {
        SortedMap<String, Long> values = new TreeMap<>();
        totals.forEach((name, total) -> values.put(name, total.value));
        return Collections.unmodifiableSortedMap(values);
    }

    @Override
    public final Path pathOfFile(String name) {
        Path path = task.files().get(name);
        if (path == null) {
            throw new IllegalArgumentException("the job has no file named " + name + ": submit it with --file");
        }
        return path;
    }

    @Override
    public final InputStream openFile(String name) {
        Path path = pathOfFile(name);
        try {
            return new ShippedFileStream(Files.newInputStream(path));
        } catch (IOException e) {
            throw task.blame().onMachine(e);
        }
    }

    private final class ShippedFileStream extends FilterInputStream {
        private boolean closed;

        ShippedFileStream(InputStream file) {
            super(file);
        }

        @Override
        public int read() throws IOException {
            byte[] one = new byte[1];
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
        }

        @Override
        public int read(byte[] target, int offset, int length) throws IOException {
            try {
                return in.read(target, offset, length);
            } catch (IOException e) {
                if (closed) {
                    // The job's own mistake, which no other machine would mend.
                    throw e;
                }
                throw task.blame().onMachine(e);
            }
        }

        @Override
        public void close() throws IOException {
            closed = true;
            in.close();
        }
    }
}
