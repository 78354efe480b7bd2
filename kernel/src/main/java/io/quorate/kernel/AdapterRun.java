package io.quorate.kernel;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.Counter;
import io.quorate.api.Keys;
import io.quorate.api.RawSplit;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** Serves a mapper or reducer that drives itself. All that fails in here is noted as the machine's trouble. */
final class AdapterRun implements AdapterContext {
    private static final System.Logger LOG = System.getLogger(AdapterRun.class.getName());

    /** Which task of its round this is, and {@link AdapterContext#partitions}. */
    record Place(int index, int partitions) {}

    private final TaskContext context;
    private final Task task;
    private final Place place;
    private Path folder;

    AdapterRun(TaskContext context, Place place) {
        this.context = context;
        this.task = context.task;
        this.place = place;
    }

    RawSplit open(Dataset dataset, Split split) {
        return new BufferedSplit(dataset, split);
    }

    Keys open(Run input) {
        return new PulledKeys(input);
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        context.emit(key, value);
    }

    @Override
    public Counter counter(String name) {
        return context.counter(name);
    }

    @Override
    public InputStream openFile(String name) {
        return context.openFile(name);
    }

    @Override
    public Path pathOfFile(String name) {
        return context.pathOfFile(name);
    }

    @Override
    public int index() {
        return place.index();
    }

    @Override
    public int partitions() {
        return place.partitions();
    }

    @Override
    public void progress() {
        try {
            task.resources().progress().run();
        } catch (Throwable thrown) {
            throw task.blame().onMachine(thrown);
        }
    }

    @Override
    public void explainHangWith(Supplier<String> explanation) {
        if (task.resources().progress() instanceof Watcher watcher) {
            watcher.explainHangWith(explanation);
        }
    }

    @Override
    public Path folder() {
        if (folder == null) {
            try {
                folder = Files.createTempDirectory(task.resources().scratch(), "task-")
                        .toAbsolutePath();
            } catch (IOException e) {
                throw machineTrouble(e);
            }
            task.onClose(this::deleteFolder);
        }
        return folder;
    }

    @Override
    public RuntimeException machineTrouble(IOException cause) {
        return task.blame().onMachine(cause);
    }

    private void deleteFolder() {
        try {
            delete(folder);
        } catch (IOException e) {
            LOG.log(System.Logger.Level.WARNING, "cannot delete a task's folder", e);
        }
    }

    private static void delete(Path path) throws IOException {
        if (Files.isDirectory(path, LinkOption.NOFOLLOW_LINKS)) {
            try (Stream<Path> children = Files.list(path)) {
                for (Path child : children.toList()) {
                    delete(child);
                }
            }
        }
        Files.deleteIfExists(path);
    }

    private final class BufferedSplit implements RawSplit {
        /** A dataset is read in whole chunks of this size. */
        private static final int CHUNK_BYTES = 64 * 1024;

        private final Dataset dataset;
        private final Split split;

        /** Not the workspace's, which a thread that the job left behind could spoil for the next task. */
        private final byte[] buffer = new byte[4 * CHUNK_BYTES];

        private long start;
        private int held;

        BufferedSplit(Dataset dataset, Split split) {
            this.dataset = dataset;
            this.split = split;
        }

        @Override
        public String path() {
            return dataset.path(split.file());
        }

        @Override
        public long fileLengthBytes() {
            return dataset.lengthBytes(split.file());
        }

        @Override
        public long offsetBytes() {
            return split.offsetBytes();
        }

        @Override
        public long lengthBytes() {
            return Math.min(split.lengthBytes(), fileLengthBytes() - offsetBytes());
        }

        @Override
        public int read(long positionBytes, byte[] target, int offset, int length) {
            Objects.checkFromIndexSize(offset, length, target.length);
            Objects.checkIndex(positionBytes, Long.MAX_VALUE);
            if (positionBytes >= fileLengthBytes()) {
                return -1;
            }
            if (positionBytes < start || positionBytes >= start + held) {
                fill(positionBytes - positionBytes % CHUNK_BYTES);
            }
            int count = (int) Math.min(length, start + held - positionBytes);
            System.arraycopy(buffer, (int) (positionBytes - start), target, offset, count);
            return count;
        }

        private void fill(long from) {
            task.blame().refuseAfterTrouble();
            int length = (int) Math.min(buffer.length, fileLengthBytes() - from);
            held = 0;
            try {
                dataset.read(split.file(), from, buffer, 0, length);
            } catch (Throwable thrown) {
                throw task.blame().onMachine(thrown);
            }
            start = from;
            held = length;
        }
    }

    private final class PulledKeys implements Keys {
        private final Run input;
        private final KeyGroups groups;
        private boolean started;
        private boolean ended;

        PulledKeys(Run input) {
            this.input = input;
            this.groups = new KeyGroups(input, task.blame());
        }

        @Override
        public boolean nextKey() {
            task.blame().refuseAfterTrouble();
            if (ended) {
                return false;
            }
            try {
                Cursor first = started ? groups.close() : input.next();
                started = true;
                ended = first == null;
                if (!ended) {
                    groups.open(first);
                }
                return !ended;
            } catch (Throwable thrown) {
                throw task.blame().onMachine(thrown);
            }
        }

        @Override
        public Bytes key() {
            return groups.key();
        }

        @Override
        public boolean next() {
            return groups.next();
        }

        @Override
        public Bytes value() {
            return groups.value();
        }
    }
}
