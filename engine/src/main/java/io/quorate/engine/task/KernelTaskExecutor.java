package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.engine.TaskHook;
import io.quorate.engine.TaskHook.Session;
import io.quorate.engine.TaskHooks;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.model.SegmentTable;
import io.quorate.engine.task.LocalJobs.LocalJob;
import io.quorate.engine.task.MachineSettings.Compression;
import io.quorate.kernel.DamagedSegmentException;
import io.quorate.kernel.DamagedSpillException;
import io.quorate.kernel.Digest;
import io.quorate.kernel.JobFailure;
import io.quorate.kernel.LoadedJob;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import io.quorate.kernel.Resources;
import io.quorate.kernel.Split;
import io.quorate.kernel.TaskOutcome;
import io.quorate.kernel.TaskOutput;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import io.quorate.store.ChunksRead;
import io.quorate.store.DamagedInputException;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.WrongBytesException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Calls the kernel on the current thread, for the tasks of one batch, and sorts its exceptions into the job's fault
 * and the site's.
 */
final class KernelTaskExecutor implements TaskExecutor, Closeable {
    private static final Logger LOG = LoggerFactory.getLogger(KernelTaskExecutor.class);

    /** Beside a task's memory comes a tenth as much for input that is read ahead: a second of the target's disks. */
    private static final int MEMORY_PER_READ_AHEAD = 10;

    private final Store store;
    private final LocalJobs jobs;
    private final Compression compression;
    private final Optional<TaskHook> hook;

    /** Null until the first map. It stays open: the next split is likely in the same file, and opening costs round trips. */
    private CheckedDataset dataset;

    KernelTaskExecutor(Store store, LocalJobs jobs, Compression compression) {
        this(store, jobs, compression, TaskHooks.INSTALLED);
    }

    KernelTaskExecutor(Store store, LocalJobs jobs, Compression compression, Optional<TaskHook> hook) {
        this.compression = compression;
        this.store = store;
        this.jobs = jobs;
        this.hook = hook;
    }

    @Override
    public AttemptOutcome compute(TaskSpec spec, PieceSource input, PieceSink output, Progress progress)
            throws IOException {
        Thread thread = Thread.currentThread();
        ClassLoader engineLoader = thread.getContextClassLoader();
        try (Session session = begin(spec)) {
            return new TaskRun(spec, session, progress).compute(input, output);
        } catch (JobFailure failure) {
            return new AttemptOutcome.Failed(failed(spec, failure));
        } catch (DamagedSegmentException damage) {
            return new AttemptOutcome.DamagedSegment(damage.upstreamTask(), damage.getMessage());
        } catch (DamagedSpillException damage) {
            return blameMachine(spec, damage);
        } catch (OutOfMemoryError error) {
            return new AttemptOutcome.Failed(
                    spec.failure(FailureKind.FAILURE_KIND_OUT_OF_MEMORY, jobs.describeInput(spec), error.toString()));
        } finally {
            thread.setContextClassLoader(engineLoader);
        }
    }

    private Attempt failed(TaskSpec spec, JobFailure failure) {
        String input = jobs.describeInput(spec);
        ByteString digest = bytesOf(failure.digest());
        return failure.ofProcess()
                .map(kind -> switch (kind) {
                    case EXITED -> spec.failure(FailureKind.FAILURE_KIND_EXIT_CODE, digest, input, failure.detail());
                    case HUNG -> spec.failure(FailureKind.FAILURE_KIND_HANG, input, failure.detail());
                    case KILLED -> spec.failure(FailureKind.FAILURE_KIND_DEAD_JVM, input, failure.detail());
                })
                .orElseGet(() -> spec.failure(FailureKind.FAILURE_KIND_EXCEPTION, digest, input, failure.detail()));
    }

    @Override
    public void close() {
        try {
            if (dataset != null) {
                dataset.close();
            }
        } catch (IOException harmless) {
            // Every byte that was read has been checked.
        }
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

    private final class TaskRun {
        private final TaskSpec spec;
        private final Session session;
        private final Progress progress;
        private final LocalJob local;
        private ChunksRead chunksRead = new ChunksRead();

        TaskRun(TaskSpec spec, Session session, Progress progress) {
            this.spec = spec;
            this.session = session;
            this.progress = progress;
            this.local = jobs.of(spec.job());
        }

        AttemptOutcome compute(PieceSource input, PieceSink output) throws IOException, JobFailure {
            LoadedJob job = local.load(progress);
            boolean compress = compression == Compression.LZ4
                    || (compression == Compression.AUTO && store.readAheads().isSlow());
            Resources resources =
                    new Resources(spec.memoryBytes(), local.spills(), compress, session, progress, spec.slicing());
            if (spec.isInLastRound()) {
                return reduceLast(job, resources, input);
            }
            if (spec.round() > 0 && spec.job().stripes().count() == 1) {
                return drain(job.reduce(spec.task(), spec.round(), spec.partition(), input, resources), output);
            }
            return readingDataset(job, resources, input, output);
        }

        /** A map, or a reduce that must know where its stripe is cut. */
        private AttemptOutcome readingDataset(LoadedJob job, Resources resources, PieceSource pieces, PieceSink output)
                throws IOException, JobFailure {
            if (spec.afresh()) {
                job.forgetSample();
            }
            progress.waitForSite();
            LocalJobs.Input input = local.input();
            progress.returnToJob();
            if (dataset == null) {
                dataset = new CheckedDataset(store, spec.job(), input.manifest(), progress);
            }
            try {
                if (spec.round() > 0) {
                    return drain(
                            job.reduce(spec.task(), spec.round(), spec.partition(), pieces, dataset, resources),
                            output);
                }
                if (spec.job().onlyCutsStripes()) {
                    return new AttemptOutcome.Computed(
                            List.of(spec.attempt().build()),
                            new SegmentTable(new TreeMap<>()),
                            basisOf(job.stripeStarts(dataset, resources), new ChunksRead()));
                }
                dataset.expect(
                        Stream.concat(Stream.of(spec.task()), spec.following().stream())
                                .flatMap(map -> input.splitsByMap().get(map).stream())
                                .toList(),
                        spec.memoryBytes() / MEMORY_PER_READ_AHEAD);
                List<Split> splits = input.splitsByMap().get(spec.task()).stream()
                        .map(split -> new Split(split.file(), split.offsetBytes(), split.lengthBytes()))
                        .toList();
                chunksRead = dataset.startHashing(splits.get(0));
                AttemptOutcome outcome =
                        drain(job.map(spec.task(), dataset, splits, spec.stripes(), resources), output);
                dataset.finishHashing(splits.get(0));
                return outcome;
            } catch (DamagedInputException damage) {
                return new AttemptOutcome.Failed(spec.trouble(Trouble.newBuilder()
                        .setDescription(damage.getMessage())
                        .setDamagedInput(DamagedInput.newBuilder()
                                .setFile(dataset.lastFile())
                                .setChunk(damage.chunk()))));
            }
        }

        private AttemptOutcome drain(TaskOutput pieces, PieceSink output) throws IOException, JobFailure {
            List<TaskOutcome> outcomes;
            try (pieces) {
                for (Piece piece = pieces.next(); piece != null; piece = pieces.next()) {
                    progress.tick();
                    output.accept(piece);
                }
                outcomes = pieces.outcomes();
            }
            return success(
                    outcomes,
                    pieces.reusableWith()
                            .map(starts -> basisOf(starts, chunksRead))
                            .orElse(MapBasis.NONE));
        }

        private AttemptOutcome reduceLast(LoadedJob job, Resources resources, PieceSource input)
                throws IOException, JobFailure {
            progress.waitForSite();
            try (Outputs.PartWriter part =
                    store.outputs().createForTask(spec.job().id(), spec.partition())) {
                progress.returnToJob();
                TaskOutcome outcome = job.reduceLast(spec.partition(), input, watched(part), resources);
                progress.waitForSite();
                part.finish(bytesOf(outcome.partSha256().orElseThrow()));
                progress.returnToJob();
                return success(List.of(outcome), MapBasis.NONE);
            } catch (WrongBytesException damage) {
                return blameMachine(spec, damage);
            }
        }

        private OutputStream watched(OutputStream part) {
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
                        part.write(copy, 0, length);
                    } else {
                        part.write(bytes, offset, length);
                    }
                    progress.returnToJob();
                }
            };
        }

        private AttemptOutcome success(List<TaskOutcome> outcomes, MapBasis basis) {
            if (progress.spilledBytes() > 0) {
                LOG.warn(
                        "{} of job {} spilled {} bytes, with {} bytes of memory. A larger engine.memory would avoid that",
                        spec.describe(),
                        spec.job().id(),
                        progress.spilledBytes(),
                        spec.memoryBytes());
            }
            SortedMap<Integer, Digest> segments = new TreeMap<>();
            outcomes.forEach(outcome -> segments.putAll(outcome.segments()));
            return new AttemptOutcome.Computed(
                    outcomes.stream().map(this::attemptOf).toList(), new SegmentTable(segments), basis);
        }

        private Attempt attemptOf(TaskOutcome outcome) {
            TaskResult.Builder result =
                    TaskResult.newBuilder().setDigest(bytesOf(outcome.digest())).setOutputBytes(outcome.outputBytes());
            outcome.partSha256().ifPresent(sha256 -> result.setPartSha256(bytesOf(sha256)));
            Attempt.Builder attempt = spec.attempt().setResult(result);
            outcome.counters()
                    .forEach((name, value) -> attempt.addCounters(
                            Counter.newBuilder().setName(name).setValue(value)));
            return attempt.build();
        }
    }
}
