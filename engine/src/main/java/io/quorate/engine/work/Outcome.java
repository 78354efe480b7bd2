package io.quorate.engine.work;

import io.quorate.protocol.wire.Attempt;
import java.io.Serializable;
import java.util.BitSet;

/** How one task of a bundle ended. */
public sealed interface Outcome extends Serializable {
    int task();

    /**
     * The task has an output.
     *
     * @param changed the partitions whose segments differ, or may differ, from the output that this one replaces
     */
    record Computed(Attempt attempt, BitSet changed) implements Outcome {
        @Override
        public int task() {
            return attempt.getTask();
        }
    }

    /** A failure or trouble: an answer for the coordinator, but no output. */
    record Fruitless(Attempt attempt) implements Outcome {
        @Override
        public int task() {
            return attempt.getTask();
        }
    }

    /** A reduce could not read its block of this bundle. */
    record Unreadable(int task, long bundle, String description) implements Outcome {}

    /**
     * A signal ended the task's child JVM. Once, that was probably an operator.
     *
     * @param ifRepeated the failure to report if it keeps happening
     */
    record Killed(Attempt ifRepeated) implements Outcome {
        @Override
        public int task() {
            return ifRepeated.getTask();
        }
    }

    /** The task failed in a JVM that was not fresh, so the fault may be another's. It runs again on probation. */
    record Suspect(int task) implements Outcome {}
}
