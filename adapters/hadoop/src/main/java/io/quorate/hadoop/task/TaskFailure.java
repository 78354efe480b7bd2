package io.quorate.hadoop.task;

import io.quorate.api.InvalidInputException;
import java.io.ByteArrayOutputStream;
import java.io.DataInputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.util.Objects;
import java.util.stream.Stream;
import org.apache.hadoop.io.Text;

/**
 * Stands, in the kernel's JVM, for what a task has thrown in its own. The kernel lacks the job's classes, so only two things
 * cross over: the printed trace, which the submitter is shown, and the frames, by which sites compare their failures.
 */
final class TaskFailure extends RuntimeException {
    private static final long serialVersionUID = 1;

    /** Causes can form a cycle. */
    private static final int MOST_CAUSES = 16;

    /** The kernel treats the last two differently from other failures, so they must arrive as what they are. */
    private enum Kind {
        THROWN,
        INVALID_INPUT,
        OUT_OF_MEMORY
    }

    private TaskFailure(String trace, StackTraceElement[] frames) {
        super(trace);
        setStackTrace(frames);
    }

    @Override
    public void printStackTrace(PrintWriter writer) {
        writer.print(getMessage());
    }

    static byte[] encode(Throwable thrown) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        DataOutputStream out = new DataOutputStream(bytes);
        Kind kind = kindOf(thrown);
        out.writeUTF(kind.name());
        Text.writeString(out, kind == Kind.INVALID_INPUT ? thrown.getMessage() : traceOf(thrown));
        // Where a stack runs out differs between machines, and their failures must still be equal.
        StackTraceElement[] frames =
                thrown instanceof StackOverflowError ? new StackTraceElement[0] : thrown.getStackTrace();
        out.writeInt(frames.length);
        for (StackTraceElement frame : frames) {
            out.writeUTF(Objects.toString(frame.getModuleName(), ""));
            out.writeUTF(frame.getClassName());
            out.writeUTF(frame.getMethodName());
            out.writeInt(frame.getLineNumber());
        }
        return bytes.toByteArray();
    }

    /** The reverse of {@link #encode}. Throw what it returns. */
    static RuntimeException read(DataInputStream in) throws IOException {
        Kind kind = Kind.valueOf(in.readUTF());
        String text = Text.readString(in);
        StackTraceElement[] frames = new StackTraceElement[in.readInt()];
        for (int index = 0; index < frames.length; index++) {
            String module = in.readUTF();
            frames[index] = new StackTraceElement(
                    null, module.isEmpty() ? null : module, null, in.readUTF(), in.readUTF(), null, in.readInt());
        }
        return switch (kind) {
            case THROWN -> new TaskFailure(text, frames);
            case INVALID_INPUT -> new InvalidInputException(text);
            case OUT_OF_MEMORY -> throw new OutOfMemoryError(text);
        };
    }

    private static Kind kindOf(Throwable thrown) {
        if (Stream.iterate(thrown, Objects::nonNull, Throwable::getCause)
                .limit(MOST_CAUSES)
                .anyMatch(OutOfMemoryError.class::isInstance)) {
            return Kind.OUT_OF_MEMORY;
        }
        return thrown instanceof InvalidInputException ? Kind.INVALID_INPUT : Kind.THROWN;
    }

    private static String traceOf(Throwable thrown) {
        StringWriter trace = new StringWriter();
        try {
            thrown.printStackTrace(new PrintWriter(trace));
        } catch (RuntimeException byItsMessage) {
            trace.append(thrown.getClass().getName()).append(", which cannot be printed");
        }
        return trace.toString();
    }
}
