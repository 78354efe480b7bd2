package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Counter;
import io.quorate.api.Mapper;
import io.quorate.api.Plan;
import io.quorate.api.RejectLimit;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;

/** Asks a mapper of its own whether the job would accept some lines. Nothing that it emits or counts reaches the task. */
final class LineTrial implements Context {
    /** Carries what the job's code has thrown through the reader. */
    static final class MapperException extends RuntimeException {
        private static final long serialVersionUID = 1;

        MapperException(Throwable cause) {
            super(cause);
        }
    }

    private final TaskContext real;
    private boolean isRejected;

    private LineTrial(TaskContext real) {
        this.real = real;
    }

    static boolean acceptsAny(Plan plan, TaskContext context, List<Bytes> lines) {
        try {
            Mapper mapper = plan.mapper().get();
            try (AutoCloseable unused = mapper::close) {
                LineTrial trial = new LineTrial(context);
                mapper.start(trial);
                return lines.stream().anyMatch(line -> trial.accepts(mapper, line));
            }
        } catch (Throwable thrown) {
            throw new MapperException(thrown);
        }
    }

    private boolean accepts(Mapper mapper, Bytes line) {
        isRejected = false;
        try {
            mapper.map(line, this);
        } catch (Exception noLineOfThisJob) {
            real.task.blame().refuseAfterTrouble();
            return false;
        }
        return !isRejected;
    }

    @Override
    public void rejectLine(Bytes line, String reason) {
        isRejected = true;
    }

    @Override
    public void excuseLine(String reason) {
        isRejected = true;
    }

    @Override
    public void emit(Bytes key, Bytes value) {}

    @Override
    public void emitTo(String folder, Bytes key, Bytes value) {}

    @Override
    public Counter counter(String name) {
        return amount -> {};
    }

    @Override
    public InputStream openFile(String name) {
        return real.openFile(name);
    }

    @Override
    public Path pathOfFile(String name) {
        return real.pathOfFile(name);
    }

    @Override
    public String inputDataset() {
        return real.inputDataset();
    }

    @Override
    public String inputPath() {
        return real.inputPath();
    }

    @Override
    public String inputName() {
        return real.inputName();
    }

    @Override
    public long inputOffset() {
        return real.inputOffset();
    }

    @Override
    public RejectLimit rejectLimit() {
        return real.rejectLimit();
    }
}
