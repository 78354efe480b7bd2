package io.quorate.kernel.input;

/** The task for which a file is read. It tells the machine's trouble, which is retried, from the job's failures. */
public interface ReadingTask {
    /** Shows that the task is alive. Throws if it was cancelled. */
    void reportProgress();

    /** Notes the machine's trouble: throw what this returns. */
    RuntimeException onMachine(Throwable thrown);

    /** Throws if any trouble has been noted. */
    void refuseAfterTrouble();

    /** Notes a failure that the job must not swallow: throw what this returns. */
    RuntimeException insistOn(RuntimeException broken);
}
