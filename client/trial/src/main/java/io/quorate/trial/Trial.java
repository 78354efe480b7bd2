package io.quorate.trial;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;

import com.google.common.collect.Maps;
import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.HiddenFiles;
import io.quorate.api.InvalidJobException;
import io.quorate.api.Job;
import io.quorate.api.Jobs;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.kernel.FaultHook;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.PartSink;
import io.quorate.kernel.Resources;
import io.quorate.kernel.Split;
import io.quorate.sandbox.ChildSandbox;
import io.quorate.sandbox.ScratchMemory;
import java.io.Closeable;
import java.io.File;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.Serializable;
import java.net.URISyntaxException;
import java.net.URLClassLoader;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * Runs a job on a sample of local files, once as a site would and once for each {@link Variation}, and compares every
 * task's records. It needs no sites. In a unit test:
 *
 * <pre>{@code
 * Trial.of(CountWords.class).input(Path.of("src/test/books")).assertRepeats();
 * }</pre>
 *
 * <p>Not thread-safe. It changes the JVM's locale and time zone while it runs, so run no other test beside it.
 */
public final class Trial {
    /** Seven runs of a slow script still take seconds, and two runs' records fit a small heap. */
    public static final long DEFAULT_SAMPLE_BYTES = 4 << 20;

    /** Enough for the order of tasks to matter. */
    private static final int SPLITS_PER_SAMPLE = 8;

    private static final long USUAL_MEMORY_BYTES = 64 << 20;

    /** A fraction of a split of the default sample, so that tasks spill. */
    private static final long SMALL_MEMORY_BYTES = 128 << 10;

    private final List<Path> classPath;
    private final String className;
    private final SortedMap<String, String> parameters = new TreeMap<>();
    private final NavigableMap<String, Path> files = new TreeMap<>();
    private final Map<String, SortedMap<String, Path>> input = new LinkedHashMap<>();
    private int partitions = 2;
    private int stripes = 6;
    private long sampleBytes = DEFAULT_SAMPLE_BYTES;
    private OptionalLong splitBytes = OptionalLong.empty();
    private Optional<Path> output = Optional.empty();
    private boolean varies = true;

    private Trial(List<Path> classPath, String className) {
        this.classPath = classPath;
        this.className = className;
    }

    /** A job in a jar, which sees what it would see at a site. */
    public static Trial of(Path jar, String className) {
        return new Trial(List.of(jar), className);
    }

    /** A job on the caller's class path. Each run loads it anew. */
    public static Trial of(Class<? extends Job> job) {
        List<Path> classPath = new ArrayList<>();
        try {
            classPath.add(Path.of(
                    job.getProtectionDomain().getCodeSource().getLocation().toURI()));
        } catch (URISyntaxException e) {
            throw new IllegalArgumentException("cannot find the file of " + job, e);
        }
        Stream.of(System.getProperty("java.class.path").split(File.pathSeparator))
                .map(Path::of)
                .forEach(classPath::add);
        return new Trial(classPath, job.getName());
    }

    /** Adds a file, or the files under a folder. */
    public Trial input(Path fileOrFolder) throws IOException {
        return input(Sample.filesUnder(fileOrFolder));
    }

    /** Adds files, by their paths in the dataset. */
    public Trial input(Map<String, Path> named) {
        return input("input", named);
    }

    /** Adds a file, or the files under a folder, to the dataset of this name. Each dataset is sampled by itself. */
    public Trial input(String dataset, Path fileOrFolder) throws IOException {
        return input(dataset, Sample.filesUnder(fileOrFolder));
    }

    /** Adds files to the dataset of this name, by their paths in it. */
    public Trial input(String dataset, Map<String, Path> named) {
        input.computeIfAbsent(dataset, name -> new TreeMap<>()).putAll(named);
        return this;
    }

    public Trial parameter(String name, String value) {
        parameters.put(name, value);
        return this;
    }

    /** Ships a file under this name. */
    public Trial file(String name, Path file) {
        if (files.putIfAbsent(name, file.toAbsolutePath()) != null) {
            throw new IllegalArgumentException("two shipped files are called " + name + "; rename one");
        }
        return this;
    }

    /** Two by default. */
    public Trial partitions(int count) {
        partitions = (int) positive(count, "the number of partitions");
        return this;
    }

    /** A job that declares a stripe key also runs in so many stripes, six by default, and must give the same result. */
    public Trial stripes(int count) {
        stripes = (int) positive(count, "the number of stripes");
        return this;
    }

    /** About so much of the input is read, and what comes of it is held in memory. A compressed file is read whole. */
    public Trial sampleBytes(long bytes) {
        sampleBytes = positive(bytes, "the sample's size");
        return this;
    }

    /** An eighth of the sample by default. */
    public Trial splitBytes(long bytes) {
        splitBytes = OptionalLong.of(positive(bytes, "the split size"));
        return this;
    }

    /** Has {@link #run} make only the first run, for a caller that wants nothing but its output. */
    public Trial withoutVariations() {
        varies = false;
        return this;
    }

    /** Writes the first run's parts into this folder. They are those of the sample, and have no receipt. */
    public Trial output(Path folder) {
        output = Optional.of(folder);
        return this;
    }

    /** Says which files of the input no job reads, if there are any. */
    public Optional<String> describeHiddenFiles() throws IOException {
        return new Sample(input).describeHiddenFiles();
    }

    /** Throws an {@link AssertionError} that shows the first record that differs, or the job's failure. */
    public void assertRepeats() throws IOException, InvalidJobException {
        Verdict verdict = run();
        if (!(verdict instanceof Verdict.Repeats)) {
            throw new AssertionError(verdict.describe());
        }
    }

    /** Runs the tasks in this JVM, where they see its working directory and the network. */
    public Verdict run() throws IOException, InvalidJobException {
        return runIn(Path.of(System.getProperty("java.io.tmpdir")), () -> {});
    }

    /**
     * Runs the tasks as a site does: in another JVM, with an empty working directory, and in the sandbox.
     *
     * @param warn is told if this machine makes no sandbox. The tasks then run without one
     * @throws IllegalArgumentException also for an invalid job
     */
    public Verdict runApart(Consumer<String> warn) throws IOException {
        ChildSandbox.Best best = ChildSandbox.ofThisHost();
        if (best.sandbox() == ChildSandbox.NONE) {
            warn.accept("this machine makes no sandbox, so unlike at a site, tasks can use the network and change your"
                    + " files. One needs " + ChildSandbox.NEEDS);
        }
        return TrialChild.run(
                new Request(this), ScratchMemory.sizeBytes(parameters, files.values()), output, best.sandbox());
    }

    /** A trial for another JVM, without its output folder. Each path is absolute. */
    record Request(
            List<File> classPath,
            String className,
            Map<String, String> parameters,
            Map<String, File> files,
            Map<String, Map<String, File>> input,
            int partitions,
            int stripes,
            long sampleBytes,
            long splitBytesOrZero)
            implements Serializable {
        Request(Trial trial) {
            this(
                    trial.classPath.stream().map(Request::absolute).toList(),
                    trial.className,
                    trial.parameters,
                    new TreeMap<>(Maps.transformValues(trial.files, Request::absolute)),
                    new LinkedHashMap<>(Maps.transformValues(
                            trial.input, named -> new TreeMap<>(Maps.transformValues(named, Request::absolute)))),
                    trial.partitions,
                    trial.stripes,
                    trial.sampleBytes,
                    trial.splitBytes.orElse(0));
        }

        private static File absolute(Path path) {
            return path.toAbsolutePath().toFile();
        }

        Trial trial() {
            Trial trial = new Trial(classPath.stream().map(File::toPath).toList(), className)
                    .partitions(partitions)
                    .stripes(stripes)
                    .sampleBytes(sampleBytes);
            input.forEach((dataset, named) -> trial.input(dataset, Maps.transformValues(named, File::toPath)));
            parameters.forEach(trial::parameter);
            files.forEach((name, file) -> trial.file(name, file.toPath()));
            return splitBytesOrZero == 0 ? trial : trial.splitBytes(splitBytesOrZero);
        }
    }

    /** @param afterTask is closed after each task */
    Verdict runIn(Path parent, Closeable afterTask) throws IOException, InvalidJobException {
        if (input.isEmpty()) {
            throw new IllegalArgumentException("the trial's input has no files");
        }
        input.forEach(this::requireReadable);
        Path scratch = Files.createTempDirectory(parent, "quorate-trial");
        try {
            // The locale and the time zone belong to the whole JVM.
            synchronized (Trial.class) {
                return new Runs(scratch, afterTask).compare();
            }
        } finally {
            try (Stream<Path> all = Files.walk(scratch)) {
                all.sorted(Comparator.reverseOrder())
                        .forEach(each -> each.toFile().delete());
            }
        }
    }

    private void requireReadable(String dataset, SortedMap<String, Path> named) {
        String subject = "the trial's input" + (input.size() == 1 ? "" : " " + dataset);
        if (named.keySet().stream().allMatch(HiddenFiles::isHidden)) {
            throw new IllegalArgumentException(subject + " has no files" + (named.isEmpty() ? "" : " but hidden ones"));
        }
        if (input.size() > 1 && HiddenFiles.isHidden(dataset)) {
            throw new IllegalArgumentException(
                    subject + " cannot be one of several, since its name would hide its files; rename it");
        }
    }

    private static long positive(long number, String what) {
        if (number < 1) {
            throw new IllegalArgumentException(what + " must be at least 1, not " + number);
        }
        return number;
    }

    /** The tasks of a run that ended, the last of which wrote so many parts; or else its failure. */
    private record Ending(List<TaskRecord> tasks, int parts, Plan plan, Optional<Verdict.Fails> failure) {}

    private final class Runs {
        private final Path scratch;
        private final Closeable afterTask;
        private final NavigableMap<String, Path> shipped = new TreeMap<>(files);
        private final Sample sample = new Sample(input);
        private final List<Split> splits =
                sample.splits(splitBytes.orElse(Math.max(1, sampleBytes / SPLITS_PER_SAMPLE)), sampleBytes);

        Runs(Path scratch, Closeable afterTask) throws IOException {
            this.afterTask = afterTask;
            this.scratch = scratch;
            // As at a site, the job's data files are not where the submitter has them. Jars only join the class path.
            for (Map.Entry<String, Path> file : shipped.entrySet()) {
                if (!file.getKey().endsWith(".jar")) {
                    Path folder = Files.createTempDirectory(scratch, "shipped");
                    file.setValue(Files.copy(
                            file.getValue(), folder.resolve(file.getValue().getFileName())));
                }
            }
        }

        Verdict compare() throws IOException, InvalidJobException {
            Ending first = once(Variation.NONE);
            long firstEndedNanos = System.nanoTime();
            if (first.failure().isPresent()) {
                return first.failure().get();
            }
            if (output.isPresent()) {
                writeParts(first, output.get());
            }
            Set<Variation> variations = varies ? EnumSet.allOf(Variation.class) : EnumSet.noneOf(Variation.class);
            if (!first.plan().isRegroupable()) {
                variations.remove(Variation.GROUPING);
            }
            if (!first.plan().mayHaveStripes()) {
                variations.remove(Variation.STRIPES);
            }
            for (Variation variation : variations) {
                if (variation == Variation.CLOCK) {
                    letASecondPass(firstEndedNanos);
                }
                Optional<Verdict.Differs> difference = difference(first, once(variation), variation);
                if (difference.isPresent()) {
                    return difference.get();
                }
            }
            SortedMap<String, Long> counters = new TreeMap<>();
            first.tasks()
                    .forEach(task ->
                            task.outcome().counters().forEach((name, value) -> counters.merge(name, value, Long::sum)));
            long bytes = splits.stream().mapToLong(Split::lengthBytes).sum();
            return new Verdict.Repeats(1 + variations.size(), first.tasks().size(), bytes, counters);
        }

        private Optional<Verdict.Differs> difference(Ending first, Ending later, Variation variation)
                throws IOException {
            if (later.failure().isPresent()) {
                Verdict.Fails failure = later.failure().get();
                return Optional.of(new Verdict.Differs(variation, failure.task(), "(no failure)", failure.detail()));
            }
            if (variation == Variation.STRIPES || variation == Variation.GROUPING) {
                TaskRecord usual = joinedParts(first);
                TaskRecord varied = joinedParts(later);
                return usual.part().equals(varied.part())
                        ? Optional.empty()
                        : Optional.of(usual.firstDifference(varied, variation, resources(Variation.NONE)));
            }
            if (later.tasks().size() != first.tasks().size()) {
                return Optional.of(new Verdict.Differs(
                        variation,
                        "the plan",
                        first.tasks().size() + " tasks",
                        later.tasks().size() + " tasks"));
            }
            for (int task = 0; task < first.tasks().size(); task++) {
                TaskRecord one = first.tasks().get(task);
                TaskRecord other = later.tasks().get(task);
                if (!one.outcome().digest().equals(other.outcome().digest())) {
                    return Optional.of(one.firstDifference(other, variation, resources(Variation.NONE)));
                }
            }
            return Optional.empty();
        }

        private Ending once(Variation variation) throws IOException, InvalidJobException {
            TrialProgram program = new TrialProgram(classPath, shipped);
            if (variation == Variation.CLOCK) {
                program = program.rewrittenBy(new Rewriter(ShiftedClock::new, List.of()), scratch);
            } else if (variation == Variation.SETS) {
                program = program.rewrittenBy(new Rewriter(ReversedSets::new, List.of(Backwards.class)), scratch);
            }
            try (URLClassLoader loader = program.newLoader()) {
                TrialEnvironment surroundings = new TrialEnvironment(loader, variation == Variation.LOCALE);
                try {
                    return runPlan(Jobs.plan(loader, className, new Parameters(parameters)), program, variation);
                } finally {
                    surroundings.restore();
                }
            }
        }

        private Ending runPlan(Plan plan, TrialProgram program, Variation variation) throws IOException {
            boolean regroups = variation == Variation.GROUPING;
            List<Integer> sizes = regroups ? Regrouping.partitions(plan, partitions) : plan.partitions(partitions);
            List<List<Split>> maps = regroups
                    ? Regrouping.maps(splits)
                    : splits.stream().map(List::of).toList();
            int count = variation == Variation.STRIPES ? stripes : 1;
            TrialRun run = new TrialRun(
                    plan, sizes, count, program.files(), resources(variation), variation == Variation.ORDER, afterTask);
            try {
                return new Ending(run.run(sample, maps), count * sizes.get(sizes.size() - 1), plan, Optional.empty());
            } catch (JobFailure failure) {
                String caveat = failure.blamesInput()
                                && splits.stream().mapToLong(Split::lengthBytes).sum() < sample.readableBytes()
                        ? "\nOnly a sample was read, and lines were counted within it. The sites judge whole files."
                        : "";
                return new Ending(
                        List.of(),
                        0,
                        plan,
                        Optional.of(new Verdict.Fails(
                                run.current(), failure.detail().stripTrailing() + caveat)));
            }
        }

        private Resources resources(Variation variation) {
            long memoryBytes = variation == Variation.MEMORY ? SMALL_MEMORY_BYTES : USUAL_MEMORY_BYTES;
            return new Resources(memoryBytes, scratch, false, FaultHook.NONE, () -> {});
        }
    }

    /** A script's clock cannot be shifted, but it can be made to show another second. */
    private static void letASecondPass(long sinceNanos) throws InterruptedIOException {
        try {
            TimeUnit.NANOSECONDS.sleep(sinceNanos + TimeUnit.SECONDS.toNanos(1) - System.nanoTime());
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException("the trial was interrupted");
        }
    }

    /** Each folder's lines in order. They are sorted first if the job deals its keys out to parts by their hash. */
    private static TaskRecord joinedParts(Ending run) {
        SortedMap<String, BytesBuilder> joined = new TreeMap<>();
        run.tasks()
                .forEach(task -> task.part()
                        .forEach((folder, file) -> joined.computeIfAbsent(folder, unused -> new BytesBuilder())
                                .append(file)));
        Round last = run.plan().rounds().get(run.plan().rounds().size() - 1);
        SortedMap<String, Bytes> texts = new TreeMap<>();
        joined.forEach((folder, bytes) -> {
            Stream<String> lines = Stream.of(new String(bytes.toArray(), ISO_8859_1).split("\n", -1));
            String text = (last.sorted() || last.fixedPartitions().isPresent() ? lines : lines.sorted())
                    .collect(joining("\n"));
            texts.put(folder, Bytes.of(text.getBytes(ISO_8859_1)));
        });
        return new TaskRecord("the result", run.tasks().get(0).outcome(), new TreeMap<>(), texts);
    }

    private static void writeParts(Ending run, Path folder) throws IOException {
        Files.createDirectories(folder);
        for (int part = 0; part < run.parts(); part++) {
            TaskRecord task = run.tasks().get(run.tasks().size() - run.parts() + part);
            Map<String, Bytes> files =
                    task.part().isEmpty() && !run.plan().hasFolders() ? Map.of(PartSink.TOP, new Bytes()) : task.part();
            for (Map.Entry<String, Bytes> file : files.entrySet()) {
                Files.write(
                        Files.createDirectories(folder.resolve(file.getKey()))
                                .resolve(String.format(Locale.ROOT, "part-r-%05d", part)),
                        file.getValue().toArray());
            }
        }
    }
}
