package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.task.ChildPipe.Signal;
import io.quorate.engine.task.LocalJobs.LocalJob;
import io.quorate.kernel.Frame;
import io.quorate.kernel.FrameSource;
import io.quorate.protocol.evidence.Limits;
import io.quorate.protocol.wire.Attempt;
import io.quorate.store.ChunksRead;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;

/**
 * Serves one task that runs in a child JVM: takes its output, and answers its {@link ExecutorClient}. Which dataset is read
 * and which part is written follows from the task, and never from what the child says.
 */
final class ChildServer {
    // Large enough that the round trip costs little beside the copying.
    private static final int INPUT_BYTES_PER_ANSWER = 256 * 1024;

    private final ChildPipe pipe;
    private final TaskSpec spec;
    private final LocalJob job;
    private final TaskStore store;
    private final Progress progress;
    private byte[] buffer = new byte[0];
    private ChunksRead chunksRead = new ChunksRead();

    ChildServer(ChildPipe pipe, TaskSpec spec, LocalJob job, TaskStore store, Progress progress) {
        this.pipe = pipe;
        this.spec = spec;
        this.job = job;
        this.store = store;
        this.progress = progress;
    }

    AttemptOutcome serve(FrameSource input, FrameSink output) throws IOException {
        pipe.send(spec);
        while (true) {
            Object message = pipe.receive();
            progress.waitForSite();
            if (message instanceof AttemptOutcome outcome) {
                return checked(outcome);
            } else if (message instanceof Frame piece && spec.isInLastRound()) {
                store.writePart(piece.bytes(), piece.offset(), piece.length());
            } else if (message instanceof Frame piece) {
                output.accept(piece);
            } else if (message instanceof ChildPipe.Read read) {
                sendDataset(read);
            } else if (message instanceof ByteString sha256) {
                store.finishPart(sha256);
                pipe.send(Signal.DONE);
            } else {
                answer((Signal) message, input);
            }
            progress.returnToJob();
        }
    }

    /**
     * The job's code can write to the pipe. It may make up its own task's result, and nothing else. A forged object may
     * answer differently each time, so what is checked and passed on is a copy.
     */
    private AttemptOutcome checked(AttemptOutcome outcome) throws IOException {
        if (outcome instanceof AttemptOutcome.Computed computed) {
            require(computed.attempts() != null && computed.basis() != null);
            List<Attempt> attempts = new ArrayList<>();
            for (Object attempt : computed.attempts()) {
                require(attempts.size() < spec.stripes().size());
                attempts.add(own(attempt));
            }
            require(attempts.size() == spec.stripes().size()
                    && attempts.stream().noneMatch(Attempt::hasTrouble));
            return new AttemptOutcome.Computed(attempts, computed.segments(), checked(computed.basis()));
        }
        if (outcome instanceof AttemptOutcome.Failed failed) {
            return new AttemptOutcome.Failed(ownFailure(failed.attempt()));
        }
        if (outcome instanceof AttemptOutcome.Killed killed) {
            return new AttemptOutcome.Killed(ownFailure(killed.attempt()));
        }
        require(spec.round() > 0 || !(outcome instanceof AttemptOutcome.DamagedSegment));
        return outcome;
    }

    private MapBasis checked(MapBasis basis) throws IOException {
        if (!basis.reusable()) {
            return MapBasis.NONE;
        }
        require(basis.stripeStarts() != null);
        List<ByteString> starts = new ArrayList<>();
        for (Object start : basis.stripeStarts()) {
            require(start instanceof ByteString && starts.size() < Limits.MAX_STRIPES);
            // The planner only needs to see that a longer one is too long.
            ByteString key = (ByteString) start;
            int length = Math.min(key.size(), Limits.MAX_STRIPE_START_BYTES + 1);
            starts.add(ByteString.copyFrom(key.substring(0, length).toByteArray()));
        }
        return new MapBasis(true, starts, chunksRead);
    }

    /** Of trouble only the words are kept. What is wrong with the machine, its disk or the input is for the executor to find. */
    private Attempt ownFailure(Attempt reported) throws IOException {
        Attempt attempt = own(reported);
        require(attempt.hasTrouble() || attempt.getResult().getFailureValue() != 0);
        require(!new AttemptOutcome.Failed(attempt).lacksSandbox());
        return attempt.hasTrouble() ? spec.trouble(attempt.getTrouble().getDescription()) : attempt;
    }

    private Attempt own(Object reported) throws IOException {
        require(reported instanceof Attempt);
        Attempt attempt = Attempt.parseFrom(((Attempt) reported).toByteArray());
        require(attempt.getJobId().equals(spec.job().id())
                && attempt.getTask() == spec.task()
                && attempt.getMachine().equals(spec.machine()));
        return attempt;
    }

    private static void require(boolean fits) throws IOException {
        if (!fits) {
            throw new IOException("a child JVM has reported an outcome that does not fit its task, such as one of"
                    + " another job. The job's code must not write to its JVM's pipe");
        }
    }

    private void answer(Signal signal, FrameSource input) throws IOException {
        switch (signal) {
            case PROGRESS -> {}
            case MORE_INPUT -> sendInput(input);
            case MANIFEST -> pipe.send(job.input().manifest());
            case SHOULD_COMPRESS -> pipe.send(store.shouldCompress());
            case FINISH_MAP -> {
                chunksRead = store.finishMap(spec);
                pipe.send(chunksRead);
            }
            case START_MAP -> {
                store.startMap(spec);
                pipe.send(Signal.DONE);
            }
            case START_PART -> {
                store.startPart(spec);
                pipe.send(Signal.DONE);
            }
            default -> throw new IOException("a child JVM has sent " + signal + " during a task");
        }
    }

    private void sendDataset(ChildPipe.Read read) throws IOException {
        if (buffer.length < read.length()) {
            buffer = new byte[read.length()];
        }
        store.read(spec, read.file(), read.positionBytes(), buffer, 0, read.length());
        pipe.sendBytes(buffer, read.length());
    }

    /** An answer ends with its slice, so that the child reduces that one while the next is fetched. */
    private void sendInput(FrameSource input) throws IOException {
        long sentBytes = 0;
        for (Frame piece = input.next(); piece != null; piece = input.next()) {
            pipe.send(piece);
            sentBytes += piece.length();
            if (sentBytes >= INPUT_BYTES_PER_ANSWER || piece.isEndOfSlice()) {
                pipe.send(Signal.DONE);
                return;
            }
        }
        pipe.send(Signal.END_OF_INPUT);
    }
}
