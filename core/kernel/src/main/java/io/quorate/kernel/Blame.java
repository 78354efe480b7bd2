package io.quorate.kernel;

import io.quorate.kernel.input.ReadingTask;
import java.io.IOException;
import java.util.Optional;

/**
 * Tells the job's failures, which are voted on, from the machine's trouble, which is retried.
 *
 * <p>The type of an exception cannot tell them apart: a full disk surfaces inside {@code emit}, and the job
 * may wrap or swallow it. So the kernel notes trouble here before it throws it through the job's frames, and
 * noted trouble ends the task, whatever the job made of it.
 */
final class Blame implements ReadingTask {
    /** Seldom enough to cost fast jobs nothing. Slow ones show life through {@link Watcher#watchSteps}. */
    private static final int STEPS_PER_REPORT = 64;
    /** Causes can form a cycle. */
    private static final int MAX_CAUSES = 16;

    @FunctionalInterface
    interface JobCode<T> {
        T call() throws Exception;
    }

    @FunctionalInterface
    interface JobStep {
        void run() throws Exception;
    }

    /** Carries trouble through the job's frames. */
    static final class Interruption extends RuntimeException {
        private static final long serialVersionUID = 1;

        Interruption(Throwable trouble) {
            super("the task cannot go on, through no fault of the job", trouble);
        }
    }

    private final Runnable progress;
    private Throwable trouble;
    /** Null unless the job has broken a rule. */
    private RuntimeException brokenRule;

    /** Not volatile, since that would slow every record, and its watcher can wait for minutes. */
    private int steps;

    Blame(Runnable progress) {
        this.progress = progress;
        if (progress instanceof Watcher watcher) {
            watcher.watchSteps(() -> steps);
        }
    }

    /** For kernel code that the job has called: throw what this returns. */
    @Override
    public RuntimeException onMachine(Throwable thrown) {
        if (trouble == null) {
            trouble = thrown;
        }
        return new Interruption(trouble);
    }

    /** For a rule that the job has broken: throw what this returns. The task fails even if the job swallows it. */
    @Override
    public RuntimeException insistOn(RuntimeException broken) {
        if (brokenRule == null) {
            brokenRule = broken;
        }
        return broken;
    }

    void failIfRuleWasBroken() throws IOException, JobFailure {
        if (brokenRule != null) {
            throw onJob(brokenRule, "");
        }
    }

    /** Keeps a job that has swallowed trouble away from whatever the trouble left half done. */
    @Override
    public void refuseAfterTrouble() {
        if (trouble != null) {
            throw new Interruption(trouble);
        }
    }

    /** For what came out of the job's code: throw what this returns. Throws the real cause if that is not the job. */
    JobFailure onJob(Throwable thrown, String place) throws IOException, JobFailure {
        throwTrouble();
        throwIfOutOfMemory(thrown);
        // Cancelling a task may interrupt the job's code; then this throws.
        progress.run();
        return new JobFailure(thrown, place);
    }

    /** Lack of memory says as much about the machine as about the job, however the job has wrapped it. */
    static void throwIfOutOfMemory(Throwable thrown) {
        Optional<OutOfMemoryError> error = findCause(thrown, OutOfMemoryError.class);
        if (error.isPresent()) {
            throw error.get();
        }
    }

    static <T extends Throwable> Optional<T> findCause(Throwable thrown, Class<T> type) {
        Throwable cause = thrown;
        for (int depth = 0; cause != null && depth < MAX_CAUSES; depth++, cause = cause.getCause()) {
            if (type.isInstance(cause)) {
                return Optional.of(type.cast(cause));
            }
        }
        return Optional.empty();
    }

    <T> T call(JobCode<T> code) throws IOException, JobFailure {
        T result;
        try {
            result = code.call();
        } catch (Throwable thrown) {
            throw onJob(thrown, "");
        }
        throwTrouble();
        return result;
    }

    void run(JobStep step) throws IOException, JobFailure {
        call(() -> {
            step.run();
            return step;
        });
    }

    /** Follows every call of the job's code that returns. */
    void afterJobCode() throws IOException, JobFailure {
        if (trouble != null) {
            throwTrouble();
        }
        step();
    }

    /** For kernel code that the job may have called. A cancellation is then not taken for the job's failure. */
    @Override
    public void reportProgress() {
        try {
            progress.run();
        } catch (Throwable thrown) {
            throw onMachine(thrown);
        }
    }

    void step() {
        if (++steps % STEPS_PER_REPORT == 0) {
            progress.run();
        }
    }

    private void throwTrouble() throws IOException, JobFailure {
        if (trouble instanceof StackOverflowError) {
            // The kernel does not recurse deeply: the job had used up the stack before it called.
            throw new JobFailure(trouble, "");
        }
        if (trouble != null) {
            Blame.<IOException>rethrow(trouble);
        }
    }

    /** Keeps the very object, even one of the checked exceptions that Scala throws undeclared. */
    @SuppressWarnings("unchecked")
    private static <T extends Throwable> void rethrow(Throwable thrown) throws T {
        throw (T) thrown;
    }
}
