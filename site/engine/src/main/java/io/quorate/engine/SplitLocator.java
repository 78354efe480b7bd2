package io.quorate.engine;

import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.task.MachineSettings;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.KnownFile;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.Store;
import java.io.IOException;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Asks the store, in the background and in task order, which hosts have each split on their disks. */
final class SplitLocator {
    private static final Logger LOG = LoggerFactory.getLogger(SplitLocator.class);

    // Each answer is a call to the name node, of about a millisecond. Together they keep well ahead of 4,000 cores.
    private static final int THREADS = 8;
    private static final int MAPS_PER_ANSWER = 64;

    // Stores keep blocks of a multiple of this, so the small splits of one such stretch share an answer.
    private static final long STRETCH_BYTES = 64L << 20;

    // Enough for the first call, which opens the store.
    private static final long SIZING_SECONDS = 5;

    private final MachineSettings settings;
    private final ExecutorService threads = Executors.newFixedThreadPool(
            THREADS,
            new ThreadFactoryBuilder()
                    .setNameFormat("locator-%d")
                    .setDaemon(true)
                    .build());
    /** Apart, so that no job's manifest waits behind another's lookups. */
    private final ExecutorService manifestReaders = Executors.newFixedThreadPool(
            THREADS,
            new ThreadFactoryBuilder()
                    .setNameFormat("manifest-%d")
                    .setDaemon(true)
                    .build());

    private final AtomicReference<List<KnownFile>> toLearn = new AtomicReference<>(List.of());
    private Store store;

    SplitLocator(MachineSettings settings) {
        this.settings = settings;
    }

    /** Loads the store's client and connects it, which takes a new JVM seconds, so that the first job does not wait for that. */
    void openStoreSoon() {
        threads.execute(() -> {
            try {
                store().inputs().hosts("warm-up", "absent", 0, 1);
                store().probe();
            } catch (IOException | RuntimeException e) {
                LOG.debug("The store cannot be reached yet", e);
            }
        });
    }

    /**
     * Answers for a few maps at a time, and for each of them once. Placement is a preference, so a map that cannot be
     * located has no hosts.
     */
    void locate(JobHandle job, List<Integer> maps, Consumer<Map<Integer, List<String>>> answer) {
        manifestReaders.execute(() -> {
            try {
                Manifest manifest = job.readManifest(store().blobs()::readManifest);
                List<List<Manifests.Split>> splits = job.splitsByMap(manifest);
                for (List<Integer> some : Lists.partition(maps, MAPS_PER_ANSWER)) {
                    threads.execute(() -> answer.accept(hostsOf(job, manifest, splits, some)));
                }
            } catch (IOException | RuntimeException e) {
                LOG.warn("Cannot locate the splits of job {}: {}", job.id(), e.toString());
                answer.accept(Maps.toMap(maps, map -> List.of()));
            }
        });
    }

    /** For what only saves time. It is empty if the store fails or is slow. */
    <T> Optional<T> fromManifest(JobHandle job, Function<Manifest, T> use) {
        Future<T> answer = manifestReaders.submit(() -> use.apply(job.readManifest(store().blobs()::readManifest)));
        try {
            return Optional.of(Uninterruptibles.getUninterruptibly(answer, SIZING_SECONDS, TimeUnit.SECONDS));
        } catch (ExecutionException | TimeoutException e) {
            LOG.info("Cannot read the manifest of job {} in time: {}", job.id(), e.toString());
            return Optional.empty();
        }
    }

    private Map<Integer, List<String>> hostsOf(
            JobHandle job, Manifest manifest, List<List<Manifests.Split>> splits, List<Integer> maps) {
        Map<Integer, List<String>> hosts = new TreeMap<>(Maps.toMap(maps, map -> List.of()));
        Map<Manifests.Split, List<String>> known = new HashMap<>();
        try {
            for (int map : maps) {
                Manifests.Split range = bulkOf(splits.get(map));
                if (!known.containsKey(range)) {
                    ManifestFile file = manifest.getFiles(range.file());
                    String root = Manifests.rootOf(file, job.datasetRoot());
                    known.put(
                            range,
                            store().inputs().hosts(root, file.getPath(), range.offsetBytes(), range.lengthBytes()));
                }
                hosts.put(map, known.get(range));
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot locate some splits of job {}: {}", job.id(), e.toString());
        }
        return hosts;
    }

    /** The range whose hosts suit a map best. It lies in the file of which the map reads most. */
    static Manifests.Split bulkOf(List<Manifests.Split> ofMap) {
        Map<Integer, Manifests.Split> byFile = new LinkedHashMap<>();
        ofMap.forEach(split -> byFile.merge(
                split.file(),
                split,
                (first, next) -> new Manifests.Split(
                        first.file(), first.offsetBytes(), first.lengthBytes() + next.lengthBytes())));
        Manifests.Split most = Collections.max(byFile.values(), Comparator.comparingLong(Manifests.Split::lengthBytes));
        long middle = most.offsetBytes() + most.lengthBytes() / 2;
        return most.lengthBytes() > STRETCH_BYTES
                ? most
                : new Manifests.Split(most.file(), middle - middle % STRETCH_BYTES, STRETCH_BYTES);
    }

    /** By position, the hosts that have the first range of each step that reads input. One that cannot be located is left out. */
    Map<Integer, List<String>> hostsOf(List<HashingStep> steps) {
        Map<Integer, List<String>> hosts = new ConcurrentHashMap<>();
        List<Integer> positions = IntStream.range(0, steps.size()).boxed().toList();
        CompletableFuture.allOf(Lists.partition(positions, MAPS_PER_ANSWER).stream()
                        .map(some -> CompletableFuture.runAsync(() -> locateSteps(steps, some, hosts), threads))
                        .toArray(CompletableFuture<?>[]::new))
                .join();
        return hosts;
    }

    private void locateSteps(List<HashingStep> steps, List<Integer> positions, Map<Integer, List<String>> hosts) {
        try {
            for (int step : positions) {
                if (steps.get(step) instanceof HashingStep.Hash hash) {
                    HashingStep.Range range = hash.ranges().get(0);
                    hosts.put(
                            step,
                            store().inputs()
                                    .hosts(hash.root(), range.path(), range.offsetBytes(), range.lengthBytes()));
                } else if (steps.get(step) instanceof HashingStep.Checksum checksum) {
                    ManifestFile file = checksum.file();
                    String root = Manifests.rootOf(file, checksum.root());
                    hosts.put(step, store().inputs().hosts(root, file.getPath(), 0, file.getLengthBytes()));
                }
            }
        } catch (IOException | RuntimeException e) {
            LOG.warn("Cannot locate some files that are to be hashed: {}", e.toString());
        }
    }

    synchronized Store store() throws IOException {
        if (store == null) {
            store = settings.openStore();
        }
        store.heldFiles().learn(toLearn.getAndSet(List.of()));
        return store;
    }

    /** It never waits for the store, whose next user finds them there. */
    void learn(List<KnownFile> files) {
        if (!files.isEmpty()) {
            toLearn.set(files);
        }
    }
}
