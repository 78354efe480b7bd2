package io.quorate.engine.machine;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.protobuf.ByteString;
import io.quorate.engine.work.OpenedJob;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Parameter;
import io.quorate.protocol.wire.ShippedFile;
import io.quorate.protocol.wire.Specification;
import io.quorate.store.Store;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntPredicate;

/** The code, shipped files, manifests and scratch folders of the jobs that this JVM has worked on. Thread-safe. */
final class LocalJobs {
    // A loader outlives its job, so that the next job with the same program finds its code compiled already.
    private static final int KEPT_LOADERS = 16;

    record Input(Manifest manifest, List<Manifests.Split> splits) {}

    /** Jobs share classes, and so static fields, only if they agree in all that their code may have kept there. */
    private record Program(ByteString codeDigest, String className, List<Parameter> parameters) {}

    private final Store store;
    private final Path scratch;
    private final Map<Integer, LocalJob> jobs = new ConcurrentHashMap<>();
    /** Least recently used first. */
    private final Map<Program, JobClassLoader> loaders = new LinkedHashMap<>(KEPT_LOADERS, 0.75f, true);

    private int keptJars;

    LocalJobs(Store store, Path scratch) {
        this.store = store;
        this.scratch = scratch;
    }

    LocalJob of(OpenedJob job) {
        return jobs.computeIfAbsent(job.serial(), serial -> new LocalJob(job));
    }

    void forget(IntPredicate isClosed) throws IOException {
        for (int serial : List.copyOf(jobs.keySet())) {
            if (isClosed.test(serial)) {
                jobs.get(serial).discard();
                jobs.remove(serial);
            }
        }
    }

    /** For people. It reads nothing, since it is called when things have gone wrong already. */
    String describeInput(TaskOrder order) {
        if (order.round() > 0) {
            return "partition " + order.partition() + " of what round " + (order.round() - 1) + " emitted";
        }
        Input input = of(order.job()).input;
        if (input == null) {
            return "split " + order.task() + " of "
                    + order.job().specification().getDataset();
        }
        Manifests.Split split = input.splits().get(order.task());
        return input.manifest().getFiles(split.file()).getPath() + ", bytes " + split.offsetBytes() + " to "
                + (split.offsetBytes() + split.lengthBytes());
    }

    static void deleteFolder(Path folder) throws IOException {
        if (Files.exists(folder)) {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    private synchronized ClassLoader keptLoader(Program program) throws IOException {
        JobClassLoader loader = loaders.get(program);
        if (loader == null) {
            loader = newLoader(program, scratch.resolve("code").resolve(++keptJars + ".jar"));
            loaders.put(program, loader);
            dropUnusedLoader();
        }
        return loader;
    }

    private JobClassLoader newLoader(Program program, Path jar) throws IOException {
        return new JobClassLoader(download(program.codeDigest(), jar));
    }

    private void dropUnusedLoader() throws IOException {
        if (loaders.size() <= KEPT_LOADERS) {
            return;
        }
        Set<Program> inUse =
                Set.copyOf(jobs.values().stream().map(local -> local.program).toList());
        for (Program program : loaders.keySet()) {
            if (!inUse.contains(program)) {
                loaders.remove(program).discard();
                return;
            }
        }
    }

    /** The store's stream throws in place of its end if the blob does not have its digest. */
    private Path download(ByteString digest, Path target) throws IOException {
        Files.createDirectories(target.getParent());
        try (InputStream blob = store.blobs().open(digest)) {
            Files.copy(blob, target, StandardCopyOption.REPLACE_EXISTING);
        }
        return target;
    }

    /** Each part is fetched by the first task that needs it; if that fails, the next one tries. */
    final class LocalJob {
        private final Specification specification;
        private final Path folder;
        private final Program program;
        private volatile JobClassLoader ownLoader;
        private LoadedJob loaded;
        private volatile Input input;

        private LocalJob(OpenedJob job) {
            this.specification = job.specification();
            this.folder = scratch.resolve("job-" + job.serial());
            this.program = new Program(
                    specification.getCodeDigest(), specification.getClassName(), specification.getParametersList());
        }

        private void discard() throws IOException {
            if (ownLoader != null) {
                ownLoader.discard();
            }
            deleteFolder(folder);
        }

        Path spills() throws IOException {
            return Files.isDirectory(folder) ? folder : Files.createDirectories(folder);
        }

        /** A job with shipped files shares no classes: they may keep the files' paths, or large tables made from them. */
        synchronized ClassLoader loader() throws IOException {
            if (specification.getFilesCount() == 0) {
                return keptLoader(program);
            }
            if (ownLoader == null) {
                ownLoader = newLoader(program, folder.resolve("code.jar"));
            }
            return ownLoader;
        }

        synchronized LoadedJob load(Progress progress) throws IOException, JobFailure {
            if (loaded == null) {
                Map<String, String> parameters = new TreeMap<>();
                specification.getParametersList().forEach(each -> parameters.put(each.getName(), each.getValue()));
                Map<String, Path> files = new TreeMap<>();
                progress.waitForSite();
                for (ShippedFile file : specification.getFilesList()) {
                    // Its name is the client's choice, so it stays out of the path.
                    Path target = folder.resolve("files").resolve(Integer.toString(files.size()));
                    files.put(file.getName(), download(file.getDigest(), target));
                }
                ClassLoader loader = loader();
                for (Map.Entry<String, Path> file : files.entrySet()) {
                    if (file.getKey().endsWith(".jar")) {
                        ownLoader.add(file.getValue());
                    }
                }
                progress.returnToJob();
                loaded = LoadedJob.load(
                        loader, specification.getClassName(), parameters, specification.getPartitionsList(), files);
            }
            return loaded;
        }

        synchronized Input input() throws IOException {
            if (input == null) {
                Manifest manifest = store.blobs().readManifest(specification.getManifestDigest());
                if (Manifests.countSplits(manifest, specification.getSplitBytes()) != specification.getMaps()) {
                    throw new IOException("the job claims " + specification.getMaps()
                            + " maps, but its dataset has another number of splits");
                }
                input = new Input(manifest, Manifests.splits(manifest, specification.getSplitBytes()));
            }
            return input;
        }
    }
}
