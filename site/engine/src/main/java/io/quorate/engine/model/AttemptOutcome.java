package io.quorate.engine.model;

import io.quorate.protocol.wire.Attempt;
import java.io.Serializable;
import java.util.List;

/** How one attempt at a task ended. */
public sealed interface AttemptOutcome extends Serializable {
    /** The task has an output, and an attempt for each of its stripes. */
    record Computed(List<Attempt> attempts, SegmentTable segments, MapBasis basis) implements AttemptOutcome {}

    /**
     * A failure or trouble: an answer for the coordinator, but no output.
     *
     * @param diskErrors the error of a disk that caused the trouble, if the executor itself has met one
     */
    record Failed(Attempt attempt, List<DiskError> diskErrors) implements AttemptOutcome {
        /** Bubblewrap's own words are left out: for a namespace that it may not make, they can be those of a full disk. */
        public static final String NO_SANDBOX = "the machine makes no sandbox for this job's code; install bubblewrap"
                + " 0.11 or newer and iproute2 there, and allow namespaces (its log says what failed)";

        public Failed(Attempt attempt) {
            this(attempt, List.of());
        }

        public Failed withScratchFull() {
            Attempt.Builder marked = attempt.toBuilder();
            marked.getTroubleBuilder().setScratchFull(true);
            return new Failed(marked.build(), diskErrors);
        }

        public boolean lacksSandbox() {
            return attempt.getTrouble().getDescription().equals(NO_SANDBOX);
        }
    }

    /**
     * A reduce found that the segment which this task had written for it fails its checksum.
     *
     * @param isWitnessed whether the executor has seen that, and not only a child JVM, in which a job's code can say anything
     */
    record DamagedSegment(int upstreamTask, String description, boolean isWitnessed) implements AttemptOutcome {
        public DamagedSegment(int upstreamTask, String description) {
            this(upstreamTask, description, true);
        }
    }

    /**
     * A signal ended the task's child JVM. Once, that was probably an operator.
     *
     * @param attempt the failure to report if it keeps happening
     */
    record Killed(Attempt attempt) implements AttemptOutcome {}

    /**
     * The task failed in a JVM that had run other tasks, or had little memory, so the fault may not be its own. It runs
     * again in isolation.
     */
    record Unconfirmed() implements AttemptOutcome {}
}
