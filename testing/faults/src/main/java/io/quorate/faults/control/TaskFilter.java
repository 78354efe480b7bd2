package io.quorate.faults.control;

import java.util.Optional;

/**
 * Narrows a fault to some tasks. What is absent matches all.
 *
 * @param round 0 for the maps, then 1 and up for the reduce rounds
 * @param index the task's position in its round, or {@link #LAST}
 * @param notBeforeEpochMillis until then, nothing matches
 */
public record TaskFilter(
        Optional<String> job, Optional<Integer> round, Optional<Integer> index, long notBeforeEpochMillis) {
    public static final int LAST = -1;
    public static final TaskFilter ANY = new TaskFilter(Optional.empty(), Optional.empty(), Optional.empty(), 0);

    public boolean matches(TaskPlace task, long nowEpochMillis) {
        return nowEpochMillis >= notBeforeEpochMillis
                && job.map(task.job()::equals).orElse(true)
                && round.map(wanted -> wanted == task.round()).orElse(true)
                && index.map(wanted -> task.index() == (wanted == LAST ? task.tasksInRound() - 1 : wanted))
                        .orElse(true);
    }
}
