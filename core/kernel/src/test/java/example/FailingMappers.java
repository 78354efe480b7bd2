package example;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import java.util.function.Supplier;

/** Outside the kernel's package, whose frames a failure's digest leaves out. */
public final class FailingMappers {
    private static final class Uninitialisable {
        static final int VALUE = Integer.parseInt("not a number");
    }

    private FailingMappers() {}

    /** A line of one byte fails at one place, a longer one at another; both with the line in the message. */
    public static void throwsAtTwoPlaces(Bytes line, Context context) {
        if (line.length() == 1) {
            throw new IllegalStateException(line.toString());
        }
        throw new IllegalStateException(line.toString());
    }

    public static void failsInsideTheJdk(Bytes line, Context context) {
        context.counter("sum").add(Integer.parseInt(line.toString()));
    }

    public static void needsABrokenClass(Bytes line, Context context) {
        context.counter("sum").add(Uninitialisable.VALUE);
    }

    public static void recursesWhileEmitting(Bytes line, Context context) {
        context.emit(line, line);
        if (line.length() > 0) {
            recursesWhileEmitting(line, context);
        }
    }

    /** Stands for an engine, whose frames lie beneath the kernel's. */
    public static <T> T fromAnotherEngine(Supplier<T> task) {
        return task.get();
    }
}
