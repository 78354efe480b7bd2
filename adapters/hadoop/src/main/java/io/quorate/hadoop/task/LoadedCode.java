package io.quorate.hadoop.task;

import io.quorate.hadoop.streaming.StreamingJob;
import java.lang.invoke.MethodHandles;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/** What a job's rewritten classes call when they load more code. Classes are rewritten in turn, and other code is refused. */
public final class LoadedCode {
    private LoadedCode() {}

    /** Returns the operands with which to define a class in place of these. The first is a loader or a lookup. */
    public static Object[] define(Object[] given) {
        Object[] operands = Arrays.copyOf(given, given.length, Object[].class);
        if (operands[0] instanceof MethodHandles.Lookup lookup && operands[1] instanceof byte[] code) {
            operands[1] = checked(lookup.lookupClass().getClassLoader(), code);
        } else if (operands[0] instanceof ClassLoader loader) {
            // Only the oldest form has no name before the code.
            int at = operands[1] instanceof byte[] ? 1 : 2;
            if (operands[at] instanceof ByteBuffer buffer) {
                byte[] code = new byte[buffer.remaining()];
                buffer.duplicate().get(code);
                operands[at] = ByteBuffer.wrap(checked(loader, code));
            } else if (operands[at] instanceof byte[] array) {
                int offset = (Integer) operands[at + 1];
                byte[] code = checked(loader, Arrays.copyOfRange(array, offset, offset + (Integer) operands[at + 2]));
                operands[at] = code;
                operands[at + 1] = 0;
                operands[at + 2] = code.length;
            }
        }
        return operands;
    }

    private static byte[] checked(ClassLoader loader, byte[] code) {
        Optional<byte[]> rewritten;
        try {
            rewritten = FileCallRewriter.rewrite(code);
        } catch (IllegalArgumentException | IndexOutOfBoundsException unreadable) {
            refuse("a class that cannot be read");
            return code;
        }
        if (rewritten.isPresent() && !seesTheChecks(loader)) {
            refuse("a class by a loader that does not ask the job's");
            return code;
        }
        return rewritten.orElse(code);
    }

    private static boolean seesTheChecks(ClassLoader loader) {
        try {
            return Class.forName(FileCalls.class.getName(), false, loader) == FileCalls.class;
        } catch (ClassNotFoundException e) {
            return false;
        }
    }

    /** Fails the task, unless its submitter vouches for such code. */
    public static void refuse(String code) {
        HadoopTask task = HadoopTask.current();
        if (!task.configuration.getBoolean(StreamingJob.ALLOW_UNSHIPPED, false)) {
            throw task.files.refuse("a task cannot load " + code + ", whose files Quorate cannot check. Set "
                    + StreamingJob.ALLOW_UNSHIPPED + " to true if that code needs no file of yours");
        }
    }
}
