package io.quorate.engine.machine;

import com.google.protobuf.ByteString;
import io.quorate.engine.TaskHook;
import io.quorate.engine.TaskHook.Session;
import io.quorate.engine.TaskHooks;
import io.quorate.engine.machine.LocalJobs.LocalJob;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.SegmentTable;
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
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import io.quorate.store.DamagedInputException;
import io.quorate.store.Outputs;
import io.quorate.store.Store;
import io.quorate.store.WrongBytesException;
import java.io.Closeable;
import java.io.IOException;
import java.io.OutputStream;
import java.util.Arrays;
import java.util.Optional;

/**
 * Calls the kernel on the current thread, for the tasks of one bundle, and sorts its exceptions into the job's fault
 * and the site's.
 */
final class KernelComputer implements Computer, Closeable {
    private final Store store;
    private final LocalJobs jobs;
    private final boolean compress;
    private final Optional<TaskHook> hook;

    /** Null until the first map. It stays open: the next split is likely in the same file, and opening costs round trips. */
    private CheckedDataset dataset;

    KernelComputer(Store store, LocalJobs jobs, boolean compress) {
        this(store, jobs, compress, TaskHooks.INSTALLED);
    }

    KernelComputer(Store store, LocalJobs jobs, boolean compress, Optional<TaskHook> hook) {
        this.compress = compress;
        this.store = store;
        this.jobs = jobs;
        this.hook = hook;
    }

    @Override
    public Outcome compute(TaskOrder order, PieceSource input, PieceSink output, Progress progress) throws IOException {
        Thread thread = Thread.currentThread();
        ClassLoader engineLoader = thread.getContextClassLoader();
        try (Session session = begin(order)) {
            return new Run(order, session, progress).compute(input, output);
        } catch (JobFailure failure) {
            return new Outcome.Fruitless(failed(order, failure));
        } catch (DamagedSegmentException damage) {
            return new Outcome.DamagedSegment(damage.upstreamTask(), damage.getMessage());
        } catch (DamagedSpillException damage) {
            return blameMachine(order, damage);
        } catch (OutOfMemoryError error) {
            return new Outcome.Fruitless(
                    order.failure(FailureKind.FAILURE_KIND_OUT_OF_MEMORY, jobs.describeInput(order), error.toString()));
        } finally {
            thread.setContextClassLoader(engineLoader);
        }
    }

    private Attempt failed(TaskOrder order, JobFailure failure) {
        String input = jobs.describeInput(order);
        ByteString digest = bytesOf(failure.digest());
        return failure.ofProcess()
                .map(kind -> switch (kind) {
                    case EXITED -> order.failure(FailureKind.FAILURE_KIND_EXIT_CODE, digest, input, failure.detail());
                    case HUNG -> order.failure(FailureKind.FAILURE_KIND_HANG, input, failure.detail());
                    case KILLED -> order.failure(FailureKind.FAILURE_KIND_DEAD_JVM, input, failure.detail());
                })
                .orElseGet(() -> order.failure(FailureKind.FAILURE_KIND_EXCEPTION, digest, input, failure.detail()));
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

    private Session begin(TaskOrder order) throws IOException {
        if (hook.isEmpty()) {
            return Session.NONE;
        }
        int round = order.round();
        int size = order.job().layout().size(round);
        return hook.get()
                .begin(
                        order.machine(),
                        order.job().id(),
                        order.task(),
                        round,
                        order.partition(),
                        size,
                        order.isInLastRound());
    }

    private static Outcome blameMachine(TaskOrder order, IOException damage) {
        return new Outcome.Fruitless(order.trouble(
                Trouble.newBuilder().setDescription(damage.getMessage()).setMachineAtFault(true)));
    }

    private static ByteString bytesOf(Digest digest) {
        return ByteString.copyFrom(digest.toArray());
    }

    private final class Run {
        private final TaskOrder order;
        private final Session session;
        private final Progress progress;
        private final LocalJob local;

        Run(TaskOrder order, Session session, Progress progress) {
            this.order = order;
            this.session = session;
            this.progress = progress;
            this.local = jobs.of(order.job());
        }

        Outcome compute(PieceSource input, PieceSink output) throws IOException, JobFailure {
            LoadedJob job = local.load(progress);
            Resources resources = new Resources(order.memoryBytes(), local.spills(), compress, session, progress);
            if (order.round() == 0) {
                return map(job, resources, output);
            }
            if (order.isInLastRound()) {
                return reduceLast(job, resources, input);
            }
            return drain(job.reduce(order.task(), order.round(), order.partition(), input, resources), output);
        }

        private Outcome map(LoadedJob job, Resources resources, PieceSink output) throws IOException, JobFailure {
            if (order.afresh()) {
                job.forgetSample();
            }
            progress.waitForSite();
            LocalJobs.Input input = local.input();
            progress.returnToJob();
            Manifests.Split split = input.splits().get(order.task());
            if (dataset == null) {
                dataset = new CheckedDataset(store.inputs(), order.job().datasetRoot(), input.manifest(), progress);
            }
            try {
                Split lines = new Split(split.file(), split.offsetBytes(), split.lengthBytes());
                return drain(job.map(order.task(), dataset, lines, resources), output);
            } catch (DamagedInputException damage) {
                return new Outcome.Fruitless(order.trouble(Trouble.newBuilder()
                        .setDescription(damage.getMessage())
                        .setDamagedInput(DamagedInput.newBuilder()
                                .setFile(dataset.lastFile())
                                .setChunk(damage.chunk()))));
            }
        }

        private Outcome drain(TaskOutput pieces, PieceSink output) throws IOException, JobFailure {
            try (pieces) {
                for (Piece piece = pieces.next(); piece != null; piece = pieces.next()) {
                    progress.tick();
                    output.accept(piece);
                }
                return success(pieces.outcome());
            }
        }

        private Outcome reduceLast(LoadedJob job, Resources resources, PieceSource input)
                throws IOException, JobFailure {
            progress.waitForSite();
            try (Outputs.PartWriter part =
                    store.outputs().createForTask(order.job().id(), order.partition())) {
                progress.returnToJob();
                TaskOutcome outcome = job.reduceLast(order.partition(), input, watched(part), resources);
                progress.waitForSite();
                part.finish(bytesOf(outcome.partSha256().orElseThrow()));
                progress.returnToJob();
                return success(outcome);
            } catch (WrongBytesException damage) {
                return blameMachine(order, damage);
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

        private Outcome success(TaskOutcome outcome) {
            TaskResult.Builder result = TaskResult.newBuilder()
                    .setDigest(bytesOf(outcome.digest()))
                    .setOutputBytes(outcome.outputBytes())
                    .setHasCounters(!outcome.counters().isEmpty());
            outcome.partSha256().ifPresent(sha256 -> result.setPartSha256(bytesOf(sha256)));
            Attempt.Builder attempt = order.attempt().setResult(result);
            outcome.counters()
                    .forEach((name, value) -> attempt.addCounters(
                            Counter.newBuilder().setName(name).setValue(value)));
            return new Outcome.Computed(attempt.build(), new SegmentTable(outcome.segments()));
        }
    }
}
