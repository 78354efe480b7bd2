package io.quorate.engine.plan;

import java.util.Set;

/**
 * How a task was asked for. Only tasks that were asked for alike share a batch.
 *
 * @param again whether an earlier output is in doubt, so that the task goes first and is computed afresh
 * @param avoided the names of the machines that it would rather not run on
 * @param goesFirst whether it goes ahead of the job's other tasks
 */
record TaskRequest(boolean again, Set<String> avoided, boolean goesFirst) {
    static final TaskRequest PLAIN = new TaskRequest(false, Set.of());

    /** A takeover's other maps read set-aside records, and are far shorter. Behind them, these would end the round alone. */
    static final TaskRequest FIRST = new TaskRequest(false, Set.of(), true);

    TaskRequest(boolean again, Set<String> avoided) {
        this(again, avoided, again);
    }

    TaskRequest first() {
        return new TaskRequest(again, avoided, true);
    }
}
