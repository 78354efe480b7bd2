package io.quorate.engine.task;

import com.google.protobuf.ByteString;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.task.ChildPipe.Signal;
import io.quorate.engine.task.LocalJobs.LocalJob;
import io.quorate.kernel.Piece;
import io.quorate.kernel.PieceSource;
import io.quorate.protocol.wire.Attempt;
import java.io.IOException;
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

    ChildServer(ChildPipe pipe, TaskSpec spec, LocalJob job, TaskStore store, Progress progress) {
        this.pipe = pipe;
        this.spec = spec;
        this.job = job;
        this.store = store;
        this.progress = progress;
    }

    AttemptOutcome serve(PieceSource input, PieceSink output) throws IOException {
        pipe.send(spec);
        while (true) {
            Object message = pipe.receive();
            progress.waitForSite();
            if (message instanceof AttemptOutcome outcome) {
                requireOwn(outcome);
                return outcome;
            } else if (message instanceof Piece piece && spec.isInLastRound()) {
                store.writePart(piece.bytes(), piece.offset(), piece.length());
            } else if (message instanceof Piece piece) {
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

    /** The job's code can write to the pipe, and must not speak for another job or machine. */
    private void requireOwn(AttemptOutcome outcome) throws IOException {
        List<Attempt> attempts = List.of();
        if (outcome instanceof AttemptOutcome.Computed computed) {
            attempts = computed.attempts();
        } else if (outcome instanceof AttemptOutcome.Failed failed) {
            attempts = List.of(failed.attempt());
        } else if (outcome instanceof AttemptOutcome.Killed killed) {
            attempts = List.of(killed.attempt());
        }
        for (Attempt attempt : attempts) {
            if (!attempt.getJobId().equals(spec.job().id())
                    || !attempt.getMachine().equals(spec.machine())) {
                throw new IOException("a child JVM has reported an attempt of another job or machine");
            }
        }
    }

    private void answer(Signal signal, PieceSource input) throws IOException {
        switch (signal) {
            case PROGRESS -> {}
            case MORE_INPUT -> sendInput(input);
            case MANIFEST -> pipe.send(job.input().manifest());
            case SHOULD_COMPRESS -> pipe.send(store.shouldCompress());
            case FINISH_MAP -> pipe.send(store.finishMap(spec));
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
    private void sendInput(PieceSource input) throws IOException {
        long sentBytes = 0;
        for (Piece piece = input.next(); piece != null; piece = input.next()) {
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
