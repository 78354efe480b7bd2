package io.quorate.engine;

import io.quorate.kernel.Tamper;
import java.io.IOException;

/**
 * Lets fault injection reach into a running task. Every process that runs tasks looks for an
 * implementation with {@link java.util.ServiceLoader}; a production classpath has none.
 */
public interface TaskHooks {
    /** Called on the task's own thread, as are all the methods of the result. Round 0 is the maps. */
    Hooks started(String machine, String jobId, int task, int round, boolean lastRound);

    interface Hooks extends AutoCloseable {
        Hooks NONE = new Hooks() {};

        default Tamper tamper() {
            return Tamper.NONE;
        }

        default void beforeScratchWrite() throws IOException {}

        /** The bytes are a copy, on its way to the store after the kernel hashed the original. */
        default void storingPart(byte[] bytes, int offset, int length) {}

        /** The task has ended, and is not yet reported. */
        @Override
        default void close() {}
    }
}
