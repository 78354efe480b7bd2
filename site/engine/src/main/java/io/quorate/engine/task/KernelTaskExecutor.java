package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.api.LineTally;
import io.quorate.engine.TaskHook;
import io.quorate.engine.TaskHook.Session;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.model.MapTallies;
import io.quorate.engine.model.SegmentTable;
import io.quorate.engine.task.LocalJobs.LocalJob;
import io.quorate.kernel.DamagedSegmentException;
import io.quorate.kernel.DamagedSetAsideException;
import io.quorate.kernel.DamagedSpillException;
import io.quorate.kernel.Digest;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import io.quorate.kernel.InputFiles;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Resources;
import io.quorate.kernel.SampleExchange;
import io.quorate.kernel.SetAside;
import io.quorate.kernel.Split;
import io.quorate.kernel.TaskOutcome;
import io.quorate.kernel.TaskOutput;
import io.quorate.kernel.input.DatasetFile;
import io.quorate.protocol.model.Folders;
import io.quorate.protocol.model.JobInputs;
import io.quorate.protocol.model.PartArchive;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.Manifest;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import io.quorate.store.ChunksRead;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Calls the kernel on the current thread, and sorts its exceptions into the job's fault and the site's. */
final class KernelTaskExecutor implements TaskExecutor {
    private final TaskStore store;
    private final LocalJobs jobs;
    private final Optional<TaskHook> hook;

    KernelTaskExecutor(TaskStore store, LocalJobs jobs, Optional<TaskHook> hook) {
        this.store = store;
        this.jobs = jobs;
        this.hook = hook;
    }

    @Override
    public AttemptOutcome compute(TaskSpec spec, FrameSource input, FrameSink output, Progress progress)
            throws IOException {
        Thread thread = Thread.currentThread();
        ClassLoader engineLoader = thread.getContextClassLoader();
        try (Session session = begin(spec);
                Closeable unused = store::endTask) {
            return new TaskRun(spec, session, progress).compute(input, output);
        } catch (JobFailure failure) {
            return new AttemptOutcome.Failed(failed(spec, failure));
        } catch (DamagedSegmentException damage) {
            return new AttemptOutcome.DamagedSegment(damage.upstreamTask(), damage.getMessage());
        } catch (DamagedSpillException | DamagedSetAsideException damage) {
            return blameMachine(spec, damage);
        } catch (DirectTaskStore.DamageException damage) {
            return new AttemptOutcome.Failed(spec.trouble(damage.trouble.toBuilder()));
        } catch (OutOfMemoryError error) {
            return new AttemptOutcome.Failed(
                    spec.failure(FailureKind.FAILURE_KIND_OUT_OF_MEMORY, jobs.describeInput(spec), error.toString()));
        } finally {
            thread.setContextClassLoader(engineLoader);
        }
    }

    private Attempt failed(TaskSpec spec, JobFailure failure) {
        if (failure.needsNewerJava()) {
            return spec.trouble(
                    "the job has a class for a newer Java than this machine's %1$d; compile it with --release %1$d, or upgrade the site"
                            .formatted(Runtime.version().feature()));
        }
        String input = jobs.describeInput(spec);
        ByteString digest = bytesOf(failure.digest());
        if (failure.blamesInput()) {
            return spec.failure(FailureKind.FAILURE_KIND_INVALID_INPUT, digest, input, failure.detail());
        }
        return failure.ofProcess()
                .map(kind -> switch (kind) {
                    case EXITED -> spec.failure(FailureKind.FAILURE_KIND_EXIT_CODE, digest, input, failure.detail());
                    case HUNG -> spec.failure(FailureKind.FAILURE_KIND_HANG, input, failure.detail());
                    case KILLED -> spec.failure(FailureKind.FAILURE_KIND_DEAD_JVM, input, failure.detail());
                })
                .orElseGet(() -> spec.failure(FailureKind.FAILURE_KIND_EXCEPTION, digest, input, failure.detail()));
    }

    private Session begin(TaskSpec spec) throws IOException {
        if (hook.isEmpty()) {
            return Session.NONE;
        }
        int round = spec.round();
        int size = spec.job().stripes().layout().size(round);
        return hook.get()
                .begin(
                        spec.machine(),
                        spec.job().id(),
                        spec.jobTask(),
                        round,
                        spec.partition() % size,
                        size,
                        spec.isInLastRound());
    }

    private static AttemptOutcome blameMachine(TaskSpec spec, IOException damage) {
        return new AttemptOutcome.Failed(spec.trouble(
                Trouble.newBuilder().setDescription(damage.getMessage()).setMachineAtFault(true)));
    }

    private static ByteString bytesOf(Digest digest) {
        return ByteString.copyFrom(digest.toArray());
    }

    private static MapBasis basisOf(List<byte[]> stripeStarts, ChunksRead chunks) {
        return new MapBasis(
                true, stripeStarts.stream().map(ByteString::copyFrom).toList(), chunks);
    }

    private record TaskDataset(TaskSpec spec, Manifest manifest, TaskStore store) implements InputFiles {
        @Override
        public int files() {
            return manifest.getFilesCount();
        }

        @Override
        public long lengthBytes(int file) {
            return manifest.getFiles(file).getLengthBytes();
        }

        @Override
        public long splitBytes() {
            return spec.job().specification().getSplitBytes();
        }

        @Override
        public String path(int file) {
            return spec.job().pathOf(manifest, file);
        }

        @Override
        public String datasetName(int file) {
            return JobInputs.holding(spec.job().specification(), file).getDataset();
        }

        @Override
        public String pathInDataset(int file) {
            return manifest.getFiles(file).getPath();
        }

        @Override
        public void read(int file, long positionBytes, byte[] target, int offset, int length) throws IOException {
            store.read(spec, file, positionBytes, target, offset, length);
        }

        @Override
        public Map<Chunk, byte[]> readTogether(List<Chunk> chunks) throws IOException {
            return store.readTogether(spec, chunks);
        }

        @Override
        public DatasetFile file(int file) {
            return store.file(spec, file, () -> InputFiles.super.file(file));
        }

        @Override
        public SampleExchange samples() {
            return store.samples();
        }
    }

    private final class TaskRun {
        private final TaskSpec spec;
        private final Session session;
        private final Progress progress;
        private final LocalJob local;

        TaskRun(TaskSpec spec, Session session, Progress progress) {
            this.spec = spec;
            this.session = session;
            this.progress = progress;
            this.local = jobs.of(spec.job());
        }

        AttemptOutcome compute(FrameSource input, FrameSink output) throws IOException, JobFailure {
            LoadedJob job = local.load(progress);
            boolean compress = store.shouldCompress();
            Resources resources =
                    new Resources(spec.memoryBytes(), local.spills(), compress, session, progress, spec.slicing());
            if (spec.isInLastRound()) {
                return reduceLast(job, resources, input);
            }
            if (spec.round() > 0 && spec.job().stripes().count() == 1) {
                return drain(job, job.reduce(spec.task(), spec.round(), spec.partition(), input, resources), output);
            }
            return readingDataset(job, resources, input, output);
        }

        /** A map, or a reduce that must know where its stripe is cut. */
        private AttemptOutcome readingDataset(LoadedJob job, Resources resources, FrameSource pieces, FrameSink output)
                throws IOException, JobFailure {
            if (spec.afresh()) {
                job.forgetSample();
            }
            if (spec.readsSetAside()) {
                return drain(job, job.mapSetAside(spec.task(), spec.stripes(), pieces, resources), output);
            }
            progress.waitForSite();
            LocalJobs.Input input = local.input();
            progress.returnToJob();
            InputFiles dataset = new TaskDataset(spec, input.manifest(), store);
            if (spec.round() > 0) {
                return drain(
                        job,
                        job.reduce(spec.task(), spec.round(), spec.partition(), pieces, dataset, resources),
                        output);
            }
            if (spec.job().onlyCutsStripes()) {
                return new AttemptOutcome.Computed(
                        List.of(spec.attempt().build()),
                        new SegmentTable(new TreeMap<>()),
                        basisOf(job.stripeStarts(dataset, resources), new ChunksRead()));
            }
            store.startMap(spec);
            SetAside aside = new SetAside(spec.asideStripes(), piece -> output.accept(SetAsideExecutor.marked(piece)));
            TaskOutput mapped =
                    job.map(spec.task(), dataset, input.splitsOf(spec.task()), spec.stripes(), aside, resources);
            AttemptOutcome outcome = drain(job, mapped, output);
            if (!mapped.setAside().containsAll(aside.stripes())) {
                output.accept(SetAsideExecutor.INCOMPLETE);
            }
            return outcome;
        }

        private AttemptOutcome drain(LoadedJob job, TaskOutput pieces, FrameSink output)
                throws IOException, JobFailure {
            List<TaskOutcome> outcomes;
            try (pieces) {
                for (Frame piece = pieces.next(); piece != null; piece = pieces.next()) {
                    progress.tick();
                    output.accept(piece);
                }
                outcomes = pieces.outcomes();
            }
            ChunksRead chunksRead =
                    spec.round() == 0 && !spec.readsSetAside() ? store.finishMap(spec) : new ChunksRead();
            List<Attempt.Builder> attempts =
                    outcomes.stream().map(this::attemptOf).toList();
            if (spec.round() == 0 && job.judgesFiles()) {
                attempts.forEach(attempt -> attempt.setIgnoresLimit(true));
                int last = spec.stripes().indexOf(spec.job().stripes().count() - 1);
                if (spec.job().preparing() && last >= 0) {
                    attempts.get(last).setLineTally(talliesOf(pieces));
                }
            }
            return success(
                    outcomes,
                    attempts,
                    pieces.reusableWith()
                            .map(starts -> basisOf(starts, chunksRead))
                            .orElse(MapBasis.NONE));
        }

        /** Set-aside records have only their last split's. */
        private ByteString talliesOf(TaskOutput map) throws IOException {
            List<Split> splits = local.input().splitsOf(spec.task());
            if (splits.size() == 1) {
                return MapTallies.write(List.of(map.lines().orElseGet(LineTally::new)));
            }
            return spec.readsSetAside()
                    ? ByteString.EMPTY
                    : MapTallies.write(splits.stream()
                            .map(split -> map.linesByFile().getOrDefault(split.file(), new LineTally()))
                            .toList());
        }

        private AttemptOutcome reduceLast(LoadedJob job, Resources resources, FrameSource input)
                throws IOException, JobFailure {
            progress.waitForSite();
            store.startPart(spec);
            progress.returnToJob();
            Specification specification = spec.job().specification();
            TaskOutcome outcome;
            Part part;
            if (Folders.areUsedBy(specification)) {
                PartArchive.Writer archive = new PartArchive.Writer(watchedPart());
                outcome = job.reduceLast(spec.partition(), input, archive::write, resources);
                part = archive.finish(specification, spec.partition());
            } else {
                outcome = job.reduceLast(spec.partition(), input, watchedPart(), resources);
                part = Part.newBuilder()
                        .setSha256(bytesOf(outcome.partSha256().orElseThrow()))
                        .setLengthBytes(outcome.outputBytes())
                        .build();
            }
            progress.waitForSite();
            store.finishPart(part.getSha256());
            progress.returnToJob();
            Attempt.Builder attempt = attemptOf(outcome);
            attempt.getResultBuilder()
                    .setPartSha256(part.getSha256())
                    .setOutputBytes(part.getLengthBytes())
                    .setFoldersRoot(part.getFoldersRoot());
            return success(List.of(outcome), List.of(attempt), MapBasis.NONE);
        }

        private OutputStream watchedPart() {
            return new OutputStream() {
                @Override
                public void write(int oneByte) throws IOException {
                    write(new byte[] {(byte) oneByte}, 0, 1);
                }

                @Override
                public void write(byte[] bytes, int offset, int length) throws IOException {
                    progress.waitForSite();
                    if (hook.isPresent()) {
                        byte[] copy = Arrays.copyOfRange(bytes, offset, offset + length);
                        session.partBytes(copy, 0, length);
                        store.writePart(copy, 0, length);
                    } else {
                        store.writePart(bytes, offset, length);
                    }
                    progress.returnToJob();
                }
            };
        }

        private AttemptOutcome success(List<TaskOutcome> outcomes, List<Attempt.Builder> attempts, MapBasis basis) {
            if (progress.spilledBytes() > 0) {
                LateLog.of(KernelTaskExecutor.class)
                        .warn(
                                "{} of job {} spilled {} bytes, with {} bytes of memory. A larger engine.memory would avoid that",
                                spec.describe(),
                                spec.job().id(),
                                progress.spilledBytes(),
                                spec.memoryBytes());
            }
            return new AttemptOutcome.Computed(
                    attempts.stream().map(Attempt.Builder::build).toList(), SegmentTable.of(outcomes), basis);
        }

        private Attempt.Builder attemptOf(TaskOutcome outcome) {
            TaskResult.Builder result =
                    TaskResult.newBuilder().setDigest(bytesOf(outcome.digest())).setOutputBytes(outcome.outputBytes());

            Attempt.Builder attempt = spec.attempt().setResult(result);
            outcome.counters()
                    .forEach((name, value) -> attempt.addCounters(
                            Counter.newBuilder().setName(name).setValue(value)));
            return attempt;
        }
    }
}
