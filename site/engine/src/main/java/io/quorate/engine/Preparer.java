package io.quorate.engine;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.base.Stopwatch;
import com.google.common.collect.Interner;
import com.google.common.collect.Interners;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.engine.model.HashingResult;
import io.quorate.engine.plan.HashingPlan;
import io.quorate.engine.plan.Planner;
import io.quorate.engine.plan.PreparationJob;
import io.quorate.engine.plan.PreparedFiles;
import io.quorate.protocol.evidence.RequestRules;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.model.MapPacking;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.SmallFiles;
import io.quorate.protocol.wire.ChecksumFiles;
import io.quorate.protocol.wire.Checksummed;
import io.quorate.protocol.wire.CutStripes;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.PreparationProgress;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Prepared;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.StripesCut;
import io.quorate.protocol.wire.SurveyFiles;
import io.quorate.protocol.wire.Surveyed;
import io.quorate.store.HashMemory;
import io.quorate.store.Inputs;
import io.quorate.store.Stamp;
import io.quorate.store.StoredFile;
import io.quorate.store.UnhashedFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Does the I/O of each {@link PreparationJob}. Each command has a thread, and those for one root take turns.
 * One that a higher priority waits for is cut short.
 */
final class Preparer {
    private static final Logger LOG = LoggerFactory.getLogger(Preparer.class);

    private static final Duration POLL_INTERVAL = Duration.ofMillis(7);

    /** Each look holds the planner, so the middle of a long preparation has fewer. */
    private static final Duration LONG_POLL_INTERVAL = Duration.ofMillis(100);

    private static final Duration LONG_PREPARATION = Duration.ofSeconds(10);

    /** A restart of the engine costs the hashing of so long. Noting what is hashed lists the folder. */
    private static final Duration SAVE_INTERVAL = Duration.ofSeconds(30);

    /**
     * A restart of the engine costs the maps of so long. The machines write what is kept to their disks, and a short scan is
     * better off with those to itself.
     */
    private static final Duration KEEP_INTERVAL = Duration.ofMinutes(5);

    private static final String NO_CALLER = "its caller has gone";
    private static final String OUTRANKED = "it gave way to a call of a higher priority on this folder; repeat it";

    private final Engine engine;
    private final SplitLocator locator;
    private final EarlyListings listings;
    private final Interner<String> locks = Interners.newWeakInterner();

    /** By number, the commands that have been neither answered nor stopped. */
    private final Map<Long, Command> wanted = new ConcurrentHashMap<>();

    private final Map<String, Integer> tenthsByRoot = new ConcurrentHashMap<>();

    private record Command(String id, Priority priority) {
        boolean outranks(Command other) {
            return id.equals(other.id) && priority.isAbove(other.priority);
        }
    }

    private final ExecutorService threads = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("prepare-%d")
            .setDaemon(true)
            .build());

    Preparer(Engine engine, SplitLocator locator, EarlyListings listings) {
        this.listings = listings;
        this.engine = engine;
        this.locator = locator;
    }

    void stop(long request) {
        wanted.remove(request);
    }

    /** A coordinator fails its calls when its connection ends. */
    void stopAll() {
        wanted.clear();
    }

    /** Returns at once. It is a survey whose new files are mapped after the listing. That hashes what the maps did not. */
    void prepare(PrepareFiles request) {
        inTurn(request.getRequest(), request.getRoot(), request.getPriority(), (id, work) -> {
            Prepared.Builder answer = Prepared.newBuilder().setRequest(request.getRequest());
            long[] rememberedBytes = {0};
            List<CompletableFuture<Prepared.Builder>> finishing = new ArrayList<>();
            UnaryOperator<HashingResult.Listed> mapping = listed -> {
                rememberedBytes[0] = listed.known().values().stream()
                        .mapToLong(ManifestFile::getLengthBytes)
                        .sum();
                HashingResult.Listed mapped =
                        listed.files().isEmpty() ? listed : map(id, request, listed, answer, finishing::add);
                requireWanted(request);
                return mapped;
            };
            CompletableFuture<Surveyed> surveyed = new CompletableFuture<>();
            SurveyFiles survey = SurveyFiles.newBuilder()
                    .setRoot(request.getRoot())
                    .setOnlyNewFiles(true)
                    .build();
            engine.act(() -> engine.survey(survey, work, listings, mapping, surveyed::complete));
            Surveyed.Builder files = surveyed.join().toBuilder();
            finishing.forEach(maps -> answer.mergeFrom(
                    maps.exceptionally(failure -> Prepared.newBuilder().setWhyMissing(failure.toString()))
                            .join()
                            .build()));
            if (request.getChecksums() && files.getError().isEmpty()) {
                files.setError(rememberChecksums(files.build(), work));
            }
            return EngineEvent.newBuilder()
                    .setPrepared(answer.setSurveyed(files.setRememberedBytes(rememberedBytes[0])));
        });
    }

    /** Returns why that failed, or the empty string. */
    private String rememberChecksums(Surveyed files, Engine.Work work) {
        try {
            ChecksumFiles all = ChecksumFiles.newBuilder()
                    .setRoot(files.getRoot())
                    .addAllFiles(locator.store()
                            .blobs()
                            .readManifest(files.getManifestDigest())
                            .getFilesList())
                    .build();
            CompletableFuture<Checksummed> answer = new CompletableFuture<>();
            engine.act(() -> engine.checksum(all, work, answer::complete));
            return answer.join().getError();
        } catch (IOException | RuntimeException e) {
            return describe(e);
        }
    }

    /** @param finishing is given the keeping of the outputs, which goes on while the survey stores its manifest */
    private HashingResult.Listed map(
            String id,
            PrepareFiles request,
            HashingResult.Listed listed,
            Prepared.Builder answer,
            Consumer<CompletableFuture<Prepared.Builder>> finishing) {
        Map<String, ManifestFile> known = new HashMap<>(listed.known());
        try {
            Specification program = request.getSpecification();
            int stripes = Math.max(1, program.getStripes());
            checkArgument(
                    program.getStripeStartsCount() == stripes - 1
                            && request.getStripesList().stream().allMatch(stripe -> stripe >= 0 && stripe < stripes),
                    "the stripes or their starts are malformed");
            // A malformed limit must be refused here, since the planner takes any exception for a bug.
            PreparedFiles.limitOf(request);
            Manifest files = Manifests.of(Lists.transform(
                    listed.files(),
                    file -> known.getOrDefault(file.path(), unhashed(file.path(), file.lengthBytes()))));
            Digested digested = new Digested(request.getRoot(), listed, known);
            try {
                Specification cut =
                        program.toBuilder().setSplitsPerMap(1).clearMapBytes().build();
                if (program.getMapBytes() > 0) {
                    requireWanted(request);
                    cut = SmallFiles.joinedIn(cut, files);
                    files = digested.withJoinedFilesHashed(files, cut);
                }
                PreparationJob ended = run(id, request, files, cut, Optional.of(digested));
                finishing.accept(CompletableFuture.supplyAsync(() -> close(ended, PreparationJob::finish), threads));
            } finally {
                // Otherwise the survey remembers them. It fails if one of the other files has been renamed meanwhile.
                if (known.size() < listed.files().size() || whyUnwanted(request).isPresent()) {
                    digested.save();
                }
            }
        } catch (IOException | RuntimeException e) {
            answer.setWhyMissing(describe(e));
        }
        return new HashingResult.Listed(listed.files(), listed.epochMillis(), known);
    }

    /** The files of a listing whose digests are known, so that no survey reads them again. */
    private final class Digested {
        private final String root;
        private final HashingResult.Listed listed;
        private final Map<String, StoredFile> byPath;
        private final Map<String, ManifestFile> known;
        private int saved;

        Digested(String root, HashingResult.Listed listed, Map<String, ManifestFile> known) {
            this.root = root;
            this.listed = listed;
            this.byPath = Maps.uniqueIndex(listed.files(), StoredFile::path);
            this.known = known;
            this.saved = known.size();
        }

        /** Unless it is the listed file, the survey reads it again. The maps are kept under the digest of what they read. */
        void add(ManifestFile file, Stream<Stamp> read) {
            Stamp stamp = Stamp.parse(byPath.get(file.getPath()).stamp());
            if (!stamp.isTrusted() || read.allMatch(stamp::isConfirmedBy)) {
                known.put(file.getPath(), file);
            }
        }

        /** Hashing a small file is mostly waiting, so the machines do that for many at once, and not in the maps. */
        Manifest withJoinedFilesHashed(Manifest files, Specification cut) {
            if (cut.getMapBytes() == 0) {
                return files;
            }
            List<StoredFile> unknown = MapPacking.splitsByMap(files, cut).stream()
                    .filter(map -> map.size() > 1)
                    .flatMap(List::stream)
                    .filter(split -> split.offsetBytes() == 0)
                    .map(split -> byPath.get(files.getFiles(split.file()).getPath()))
                    .filter(file -> !known.containsKey(file.path()))
                    .toList();
            Map<String, ManifestFile> hashed = new HashMap<>();
            for (HashingResult result : engine.perform(root, HashingPlan.stepsFor(root, unknown, root))) {
                if (result instanceof HashingResult.Hashed some) {
                    some.files().forEach(file -> hashed.put(file.getPath(), file));
                    some.files()
                            .forEach(file -> add(file, Stream.of(some.stamps().get(file.getPath()))));
                }
            }
            return Manifests.of(
                    Lists.transform(files.getFilesList(), file -> hashed.getOrDefault(file.getPath(), file)));
        }

        /** A store that is too busy for this must not cost the maps too. */
        void save() {
            if (known.size() == saved) {
                return;
            }
            try {
                locator.store()
                        .hashMemory()
                        .remember(
                                root,
                                Manifests.of(known.values()),
                                HashMemory.stampsOf(root, listed.files(), listed.epochMillis()));
                saved = known.size();
            } catch (IOException e) {
                LOG.warn("Cannot note yet which files under {} are hashed: {}", root, e.toString());
            }
        }
    }

    /** Returns at once. The sample runs the job's code, so it is taken by a job of one map. */
    void cut(CutStripes request) {
        inTurn(request.getRequest(), request.getRoot(), request.getPriority(), (id, work) -> {
            StripesCut.Builder answer = StripesCut.newBuilder();
            listings.begin(request.getRoot(), threads);
            try {
                List<ManifestFile> files = request.getFilesCount() > 0
                        ? Lists.transform(
                                request.getFilesList(), file -> unhashed(file.getPath(), file.getLengthBytes()))
                        : Lists.transform(
                                locator.store().inputs().listDelivered(request.getRoot()),
                                file -> unhashed(file.path(), file.lengthBytes()));
                checkArgument(!files.isEmpty(), "the store has no files under %s", request.getRoot());
                PrepareFiles sample = PrepareFiles.newBuilder()
                        .setRequest(request.getRequest())
                        .setRoot(request.getRoot())
                        .setSpecification(request.getSpecification().toBuilder()
                                .clearStripeStarts()
                                .setSplitBytes(1
                                        + files.stream()
                                                .mapToLong(ManifestFile::getLengthBytes)
                                                .max()
                                                .orElseThrow()))
                        .setPriority(request.getPriority())
                        .addStripes(0)
                        .build();
                if (request.getSpecification().getStripes() > 1) {
                    Specification oneMap = sample.getSpecification().toBuilder()
                            .setSplitsPerMap(files.size())
                            .clearMapBytes()
                            .build();
                    answer = close(run(id, sample, Manifests.of(files), oneMap, Optional.empty()), PreparationJob::cut);
                }
            } catch (IOException | RuntimeException e) {
                answer.setError(describe(e));
            }
            return EngineEvent.newBuilder().setStripesCut(answer.setRequest(request.getRequest()));
        });
    }

    /** No client can give a job such an ID. */
    private void inTurn(
            long request, String root, int priority, BiFunction<String, Engine.Work, EngineEvent.Builder> turn) {
        String id = locks.intern("prepare:" + root.replaceAll("\\W", "-"));
        wanted.put(request, new Command(id, Priority.of(priority)));
        threads.execute(() -> {
            Engine.Work work = engine.beginWork(id, priority);
            synchronized (id) {
                EngineEvent.Builder answer = turn.apply(id, work);
                wanted.remove(request);
                work.end(answer);
            }
        });
    }

    private Optional<String> whyUnwanted(PrepareFiles request) {
        Command own = wanted.get(request.getRequest());
        if (own == null) {
            return Optional.of(NO_CALLER);
        }
        return wanted.values().stream().anyMatch(other -> other.outranks(own))
                ? Optional.of(OUTRANKED)
                : Optional.empty();
    }

    private void requireWanted(PrepareFiles request) {
        Optional<String> why = whyUnwanted(request);
        checkArgument(why.isEmpty(), why.orElse(""));
    }

    /** Returns when nothing runs any more. The caller must {@link #close} it. */
    private PreparationJob run(
            String id, PrepareFiles request, Manifest files, Specification cut, Optional<Digested> digested)
            throws IOException {
        requireWanted(request);
        Specification.Builder job = cut.toBuilder();
        checkArgument(job.getSplitBytes() > 0 && job.getPartitionsCount() > 0, "the layout is malformed");
        long maps = MapPacking.countMaps(files, cut);
        long mostMaps = RequestRules.mostMaps(request.getSpecification());
        checkArgument(maps <= mostMaps, "this job has at most %s maps; use larger splits", mostMaps);
        job.setDataset(request.getRoot())
                .setManifestDigest(locator.store().blobs().put(files.toByteString()))
                .setMaps((int) maps)
                .clearMoreInputs();
        engine.fetchBlobs(job.build());
        Inputs inputs = locator.store().inputs();
        int[] askedMaps = {0};
        PreparationJob preparation = decide(planner -> {
            PreparationJob opened = planner.prepare(
                    id, request.toBuilder().setSpecification(job).build(), files);
            RunTasks tasks = opened.start();
            askedMaps[0] = tasks.getTasksCount();
            engine.run(tasks);
            return opened;
        });
        PreparedIndexes indexes = new PreparedIndexes(
                inputs, threads, steps -> engine.perform(request.getRoot(), steps), (read, file) -> {
                    engine.act(() -> file.ifPresentOrElse(
                            whole -> preparation.indexed(read.file(), whole), () -> preparation.notWhole(read.path())));
                    file.ifPresent(whole -> digested.ifPresent(
                            all -> all.add(whole, read.reads().stream().flatMap(each -> each.stamps().stream()))));
                });
        Stopwatch sinceBegun = Stopwatch.createStarted();
        Stopwatch sinceSaved = Stopwatch.createStarted();
        Stopwatch sinceKept = Stopwatch.createStarted();
        try {
            for (boolean running = true; running; ) {
                whyUnwanted(request).ifPresent(why -> engine.act(() -> preparation.interrupt(why)));
                Poll poll = decide(planner -> new Poll(
                        preparation.whyOverdue(),
                        preparation.isRunning(),
                        preparation.advance(),
                        preparation.endedMaps()));
                checkArgument(poll.whyOverdue().isEmpty(), poll.whyOverdue().orElse(""));
                running = poll.running();
                Integer tenths = (int) (10L * poll.endedMaps() / Math.max(1, askedMaps[0]));
                if (digested.isPresent() && tenths > 0 && !tenths.equals(tenthsByRoot.put(request.getRoot(), tenths))) {
                    announceProgress();
                }
                indexes.add(poll.completed());
                if (running && digested.isPresent() && sinceSaved.elapsed().compareTo(SAVE_INTERVAL) >= 0) {
                    indexes.flush();
                    digested.get().save();
                    sinceSaved.reset().start();
                    if (sinceKept.elapsed().compareTo(KEEP_INTERVAL) >= 0) {
                        engine.act(preparation::keepSoFar);
                        sinceKept.reset().start();
                    }
                }
                if (running && poll.completed().isEmpty()) {
                    boolean endsSoon = tenths >= 9 || sinceBegun.elapsed().compareTo(LONG_PREPARATION) < 0;
                    Uninterruptibles.sleepUninterruptibly(endsSoon ? POLL_INTERVAL : LONG_POLL_INTERVAL);
                }
            }
            indexes.finish();
            inputs.spool().delete(request.getRoot());
        } catch (IOException | RuntimeException e) {
            engine.act(() -> engine.close(preparation));
            throw e;
        } finally {
            if (tenthsByRoot.remove(request.getRoot()) != null) {
                announceProgress();
            }
        }
        return preparation;
    }

    /** In one step, so that no output is taken for obsolete between the job's end and its being kept. */
    private <T> T close(PreparationJob preparation, Function<PreparationJob, T> finish) {
        return decide(planner -> {
            T answer = finish.apply(preparation);
            engine.close(preparation);
            return answer;
        });
    }

    private record Poll(
            Optional<String> whyOverdue, boolean running, List<PreparationJob.Hashed> completed, int endedMaps) {}

    private void announceProgress() {
        engine.act(() -> engine.send(EngineEvent.newBuilder()
                .setPreparationProgress(PreparationProgress.newBuilder().putAllTenthsByRoot(tenthsByRoot))
                .build()));
    }

    private <T> T decide(Function<Planner, T> decision) {
        return engine.decide(decision).orElseThrow(() -> new IllegalStateException("Spark has stopped"));
    }

    private static ManifestFile unhashed(String path, long lengthBytes) {
        return ManifestFile.newBuilder()
                .setPath(path)
                .setLengthBytes(lengthBytes)
                .setDigest(UnhashedFile.NO_DIGEST)
                .build();
    }

    private static String describe(Exception e) {
        return e instanceof IllegalArgumentException ? String.valueOf(e.getMessage()) : e.toString();
    }
}
