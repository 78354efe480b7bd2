package io.quorate.engine.task;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.quorate.engine.TaskHooks;
import io.quorate.engine.model.JobHandle;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Split;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ShippedFile;
import io.quorate.protocol.wire.Specification;
import io.quorate.sandbox.ScratchMemory;
import io.quorate.store.Blobs;
import io.quorate.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ref.SoftReference;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.IntPredicate;

/** The code, shipped files, manifests and scratch folders of the jobs that this JVM has worked on. Thread-safe. */
final class LocalJobs {
    // The loader of stateless code outlives its job, so that the next job finds that code compiled already.
    private static final int KEPT_LOADERS = 16;

    record Input(Manifest manifest, List<List<Manifests.Split>> splitsByMap) {
        List<Split> splitsOf(int map) {
            return splitsByMap.get(map).stream()
                    .map(split -> new Split(split.file(), split.offsetBytes(), split.lengthBytes()))
                    .toList();
        }
    }

    /** The store's blobs in an executor, and the executor in a child JVM. */
    interface BlobSource {
        InputStream open(ByteString digest) throws IOException;

        Manifest readManifest(JobHandle job) throws IOException;
    }

    /** @param atHand gives a blob that has its digest, or nothing */
    private record StoredBlobs(Store store, Function<ByteString, Optional<ByteString>> atHand) implements BlobSource {
        @Override
        public InputStream open(ByteString digest) throws IOException {
            Optional<ByteString> bytes = atHand.apply(digest);
            return bytes.isPresent() ? bytes.get().newInput() : store.blobs().open(digest);
        }

        @Override
        public Manifest readManifest(JobHandle job) throws IOException {
            return job.readManifest(digest -> {
                Optional<ByteString> bytes = atHand.apply(digest);
                return bytes.isPresent()
                        ? Blobs.manifestIn(bytes.get())
                        : store.blobs().readManifest(digest);
            });
        }
    }

    private record Program(List<ByteString> jarDigests, String className) {}

    private final BlobSource blobs;
    private final Path scratch;
    private final Path downloads;
    private final MachineLog machineLog;
    private final Map<Integer, LocalJob> jobs = new ConcurrentHashMap<>();
    /** Least recently used first. */
    private final Map<Program, JobClassLoader> loaders = new LinkedHashMap<>(KEPT_LOADERS, 0.75f, true);

    LocalJobs(Store store, Path scratch) {
        this(store, digest -> Optional.empty(), scratch);
    }

    LocalJobs(Store store, Function<ByteString, Optional<ByteString>> atHand, Path scratch) {
        this(new StoredBlobs(store, atHand), scratch, scratch);
    }

    /** For a child JVM, which finds a job's files in the {@link #downloads} of its parent. */
    LocalJobs(BlobSource blobs, Path scratch, Path downloads) {
        this.blobs = blobs;
        this.scratch = scratch;
        this.downloads = downloads;
        this.machineLog = new MachineLog(scratch);
    }

    Path downloads() {
        return downloads;
    }

    LocalJob of(JobHandle job) {
        return jobs.computeIfAbsent(job.serial(), serial -> new LocalJob(job));
    }

    void forget(IntPredicate isClosed) throws IOException {
        for (int serial : List.copyOf(jobs.keySet())) {
            if (isClosed.test(serial)) {
                jobs.get(serial).discard();
                jobs.remove(serial);
            } else {
                // Reading a soft reference keeps the collector from clearing it for its age.
                jobs.get(serial).canary.get();
            }
        }
    }

    /** For people. It reads nothing, since it is called when things have gone wrong already. */
    String describeInput(TaskSpec spec) {
        if (spec.round() > 0) {
            return "partition "
                    + spec.partition() % spec.job().stripes().layout().size(spec.round()) + " of what round "
                    + (spec.round() - 1) + " emitted";
        }
        Input input = of(spec.job()).input;
        if (input == null) {
            return "split " + spec.task() + " of "
                    + JobInputs.describe(spec.job().specification());
        }
        List<Manifests.Split> splits = input.splitsByMap().get(spec.task());
        Manifests.Split split = splits.get(0);
        return spec.job().pathOf(input.manifest(), split.file()) + ", bytes " + split.offsetBytes() + " to "
                + (split.offsetBytes() + split.lengthBytes())
                + (splits.size() > 1 ? ", and the next splits up to " + splits.size() + " in all" : "");
    }

    static void deleteFolder(Path folder) throws IOException {
        if (Files.exists(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private synchronized Optional<JobClassLoader> keptLoader(Program program) {
        loaders.values().removeIf(JobClassLoader::isClosed);
        return Optional.ofNullable(loaders.get(program));
    }

    /** A kept loader holds its jars open, so it still works when the first job's folder is gone. */
    private synchronized JobClassLoader keep(Program program, JobClassLoader loader) throws IOException {
        JobClassLoader earlier = loaders.putIfAbsent(program, loader);
        if (earlier != null) {
            loader.close();
            return earlier;
        }
        if (loaders.size() > KEPT_LOADERS) {
            Set<JobClassLoader> inUse = new HashSet<>(List.of(loader));
            jobs.values().forEach(job -> inUse.add(job.loader));
            for (JobClassLoader oldest : loaders.values()) {
                if (!inUse.contains(oldest)) {
                    oldest.close();
                    break;
                }
            }
        }
        return loader;
    }

    /** The store's stream throws in place of its end if the blob does not have its digest. */
    private Path download(ByteString digest, Path target) throws IOException {
        if (!Files.exists(target)) {
            Path draft = Files.createDirectories(target.getParent()).resolve(UUID.randomUUID() + ".draft");
            try (InputStream blob = blobs.open(digest)) {
                Files.copy(blob, draft);
                Files.move(draft, target, StandardCopyOption.ATOMIC_MOVE);
            } finally {
                Files.deleteIfExists(draft);
            }
        }
        return target;
    }

    /** Each part is fetched by the first task that needs it; if that fails, the next one tries. */
    final class LocalJob {
        /** The heap that the job has proved to need in a child JVM. */
        final AtomicLong childHeapBytes = new AtomicLong();
        /** The digests of the job's failures that have happened in a fresh JVM. */
        final Set<ByteString> confirmedFailures = ConcurrentHashMap.newKeySet();

        /** Whether a task has asked the store to settle the job's new files. */
        final AtomicBoolean hasSettled = new AtomicBoolean();

        final ChildLog log;

        private final JobHandle job;
        private final Specification specification;
        private final Path folder;
        private final Path downloadFolder;
        /** Held while fetching. The job's own lock will not do: a class initialiser that hangs never releases it. */
        private final Object fetching = new Object();
        /** The JVM clears every soft reference before it throws an OutOfMemoryError, in whichever thread. */
        private final SoftReference<Object> canary = new SoftReference<>(new Object());

        private volatile boolean runsApart;
        private volatile Optional<Boolean> passesScan = Optional.empty();
        /** Null until it is needed. A loader that has been closed is replaced before the next task. */
        private volatile JobClassLoader loader;
        /** Whether the loader is among those that outlive their jobs. */
        private volatile boolean loaderIsKept;

        private LoadedJob loaded;
        private volatile Input input;

        private LocalJob(JobHandle job) {
            this.job = job;
            this.log = new ChildLog(job.id(), machineLog);
            this.specification = job.specification();
            this.folder = scratch.resolve("job-" + job.serial());
            this.downloadFolder = downloads.resolve("job-" + job.serial());
        }

        private void discard() throws IOException {
            if (!loaderIsKept) {
                retireLoader();
            }
            deleteFolder(folder);
        }

        Path spills() throws IOException {
            return Files.isDirectory(folder) ? folder : Files.createDirectories(folder);
        }

        /** Whether the job's tasks may run in a JVM that other jobs use. The first call scans its code. */
        boolean mayShareJvm() throws IOException {
            // Checked before the lock, which a class initialiser that hangs would hold for ever.
            if (!runsApart) {
                scanIfNeeded();
            }
            return !runsApart;
        }

        /** Whether the job's code can use neither the network nor files, but to read, in whichever JVM it runs. */
        boolean passesScan() throws IOException {
            if (passesScan.isEmpty()) {
                try (JobClassLoader fresh = newLoader()) {
                    passesScan = Optional.of(CodeScan.of(fresh, specification.getClassName())
                            .objection()
                            .isEmpty());
                }
            }
            return passesScan.orElseThrow();
        }

        private synchronized void scanIfNeeded() throws IOException {
            if (runsApart || hasLoader()) {
                return;
            }
            List<ByteString> jars = new ArrayList<>(List.of(specification.getCodeDigest()));
            shippedJars().forEach(jar -> jars.add(jar.getDigest()));
            String className = specification.getClassName();
            Program program = new Program(jars, className);
            Optional<JobClassLoader> kept = keptLoader(program);
            if (kept.isPresent()) {
                use(kept.get(), true);
                return;
            }
            JobClassLoader fresh = newLoader();
            CodeScan.Result scan = CodeScan.of(fresh, className);
            fresh.catches = scan.catches();
            if (scan.objection().isPresent()
                    && TaskHooks.INSTALLED
                            .filter(hook -> hook.overridesCodeScan(className))
                            .isEmpty()) {
                LateLog.of(LocalJobs.class)
                        .info(
                                "Job {} runs in child JVMs of its own: {}",
                                job.id(),
                                scan.objection().get());
                runsApart = true;
                fresh.close();
            } else {
                use(scan.stateless() ? keep(program, fresh) : fresh, scan.stateless());
            }
        }

        /**
         * Whether the job may have gone on after an OutOfMemoryError that a neighbour caused. It need not catch the Error
         * for that: a {@code finally} block or the JDK can throw an ordinary exception in its place.
         */
        boolean mayHaveCaughtLackOfMemory() {
            return loader != null && loader.catches && canary.get() == null;
        }

        /** For after a failure, which may have left a class of the job, or of the JDK, unable to initialise here. */
        void stopSharingJvm() {
            runsApart = true;
            retireLoader();
        }

        /** No later task uses the classes that are loaded now, whether it belongs to this job or to another. */
        void retireLoader() {
            try {
                if (loader != null) {
                    loader.close();
                }
            } catch (IOException e) {
                LateLog.of(LocalJobs.class).debug("A jar of job {} stays open", job.id(), e);
            }
        }

        /** Loads the job unless that is done, and makes its loader the context loader of the calling thread. */
        synchronized LoadedJob load(Progress progress) throws IOException, JobFailure {
            progress.waitForSite();
            if (!hasLoader()) {
                use(newLoader(), false);
            }
            Thread.currentThread().setContextClassLoader(loader);
            if (loaded == null) {
                Map<String, Path> files = new TreeMap<>();
                for (ShippedFile file : specification.getFilesList()) {
                    files.put(file.getName(), fetch(file));
                }
                progress.returnToJob();
                loaded = LoadedJob.load(
                                loader,
                                specification.getClassName(),
                                parameters(),
                                specification.getPartitionsList(),
                                job.stripes().count(),
                                files)
                        .withStripeStarts(
                                Lists.transform(specification.getStripeStartsList(), ByteString::toByteArray));
            }
            progress.returnToJob();
            return loaded;
        }

        private Map<String, String> parameters() {
            Map<String, String> parameters = new TreeMap<>();
            specification.getParametersList().forEach(each -> parameters.put(each.getName(), each.getValue()));
            // With a value here, a streaming job of 0.1.0 starts strace, which a sandbox forbids, and its output could
            // not be
            // computed again.
            parameters.replace("quorate.unshipped.names", "");
            return parameters;
        }

        /** As {@link ScratchMemory#sizeBytes}, but 0 for code that can write no file. */
        long scratchBytes() throws IOException {
            if (passesScan()) {
                return 0;
            }
            List<Path> shipped = new ArrayList<>();
            for (ShippedFile file : specification.getFilesList()) {
                shipped.add(fetch(file));
            }
            return ScratchMemory.sizeBytes(parameters(), shipped);
        }

        /** Fetches all that the job's child JVMs need, so that they do not each make a copy. */
        void fetchFiles() throws IOException {
            fetchCode();
            for (ShippedFile file : specification.getFilesList()) {
                fetch(file);
            }
        }

        private boolean hasLoader() {
            return loader != null && !loader.isClosed();
        }

        private void use(JobClassLoader next, boolean isKept) {
            loaded = null;
            loaderIsKept = isKept;
            loader = next;
        }

        private JobClassLoader newLoader() throws IOException {
            List<Path> jars = new ArrayList<>(List.of(fetchCode()));
            for (ShippedFile jar : shippedJars()) {
                jars.add(fetch(jar));
            }
            return new JobClassLoader(jars);
        }

        private List<ShippedFile> shippedJars() {
            return specification.getFilesList().stream()
                    .filter(file -> file.getName().endsWith(".jar"))
                    .sorted(Comparator.comparing(ShippedFile::getName))
                    .toList();
        }

        private Path fetchCode() throws IOException {
            synchronized (fetching) {
                return download(specification.getCodeDigest(), downloadFolder.resolve("code.jar"));
            }
        }

        private Path fetch(ShippedFile file) throws IOException {
            // Its name is the client's choice, so it stays out of the path.
            String name = Integer.toString(specification.getFilesList().indexOf(file));
            synchronized (fetching) {
                return download(
                        file.getDigest(), downloadFolder.resolve("files").resolve(name));
            }
        }

        Input input() throws IOException {
            if (input != null) {
                return input;
            }
            synchronized (fetching) {
                if (input == null) {
                    Manifest manifest = blobs.readManifest(job);
                    List<List<Manifests.Split>> maps = job.splitsByMap(manifest);
                    if (maps.size() != specification.getMaps()) {
                        throw new IOException("the job claims " + specification.getMaps()
                                + " maps, but its dataset has another number of splits");
                    }
                    input = new Input(manifest, maps);
                }
                return input;
            }
        }
    }
}
