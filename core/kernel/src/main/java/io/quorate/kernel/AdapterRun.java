package io.quorate.kernel;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.Counter;
import io.quorate.api.Keys;
import io.quorate.api.PairWidth;
import io.quorate.api.RawSplit;
import io.quorate.api.RejectLimit;
import io.quorate.kernel.input.RawSplits;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Serves a mapper or reducer that drives itself. All that fails in here is noted as the machine's trouble. */
final class AdapterRun implements AdapterContext {
    private static final System.Logger LOG = System.getLogger(AdapterRun.class.getName());

    /** The answers to {@link AdapterContext#index} and {@link AdapterContext#partitions}. */
    record Place(IntSupplier index, int partitions) {}

    record MapInput(InputFiles dataset, RawSplits splits) {}

    private final TaskContext context;
    private final Task task;
    private final Place place;
    private final Optional<MapInput> input;
    private Path folder;
    private Path spillFolder;

    /** @param input empty in a reduce */
    AdapterRun(TaskContext context, Place place, Optional<MapInput> input) {
        this.input = input;
        this.context = context;
        this.task = context.task;
        this.place = place;
    }

    Keys open(SortedRecords input) {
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
    public String inputDataset() {
        return context.inputDataset();
    }

    @Override
    public String inputPath() {
        return context.inputPath();
    }

    @Override
    public long inputOffset() {
        return context.inputOffset();
    }

    @Override
    public void emitTo(String folder, Bytes key, Bytes value) {
        context.emitTo(folder, key, value);
    }

    @Override
    public void emitAll(PairWidth width, long[] words, int pairs) {
        context.emitAll(width, words, pairs);
    }

    @Override
    public String inputName() {
        return context.inputName();
    }

    @Override
    public void rejectLine(Bytes line, String reason) {
        context.rejectLine(line, reason);
    }

    @Override
    public void excuseLine(String reason) {
        context.excuseLine(reason);
    }

    @Override
    public RejectLimit rejectLimit() {
        return context.rejectLimit();
    }

    @Override
    public int index() {
        // A split's number depends on the dataset's other files.
        task.reusableWith = Optional.empty();
        return place.index().getAsInt();
    }

    @Override
    public List<InputFile> inputFiles() {
        // The output may now depend on the dataset's other files.
        task.reusableWith = Optional.empty();
        InputFiles dataset = dataset();
        return IntStream.range(0, dataset.files())
                .mapToObj(file -> new InputFile(dataset.path(file), dataset.lengthBytes(file)))
                .toList();
    }

    @Override
    public boolean isCompressed(int file) {
        task.reusableWith = Optional.empty();
        Objects.checkIndex(file, dataset().files());
        try {
            return dataset().file(file).isCompressed();
        } catch (Throwable thrown) {
            throw task.blame().onMachine(thrown);
        }
    }

    @Override
    public RawSplit inputFile(int file) {
        task.reusableWith = Optional.empty();
        Objects.checkIndex(file, dataset().files());
        return input.orElseThrow()
                .splits()
                .open(dataset().file(file), 0, dataset().lengthBytes(file));
    }

    @Override
    public long splitBytes() {
        return dataset().splitBytes();
    }

    private InputFiles dataset() {
        return input.orElseThrow(() -> new IllegalStateException("only a map can ask about the job's input"))
                .dataset();
    }

    @Override
    public int partitions() {
        return place.partitions();
    }

    @Override
    public void progress() {
        task.blame().reportProgress();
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
            folder = newFolderIn(Path.of(System.getProperty("java.io.tmpdir")));
        }
        return folder;
    }

    @Override
    public Path spillFolder() {
        if (spillFolder == null) {
            spillFolder = newFolderIn(task.resources().scratch());
        }
        return spillFolder;
    }

    private Path newFolderIn(Path parent) {
        try {
            Path made = Files.createTempDirectory(parent, "task-").toAbsolutePath();
            task.onClose(() -> deleteFolder(made));
            return made;
        } catch (IOException e) {
            throw machineTrouble(e);
        }
    }

    @Override
    public RuntimeException machineTrouble(IOException cause) {
        return task.blame().onMachine(cause);
    }

    private static void deleteFolder(Path folder) {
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

    private final class PulledKeys implements Keys {
        private final SortedRecords input;
        private final KeyGroups groups;
        private boolean started;
        private boolean ended;

        PulledKeys(SortedRecords input) {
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
