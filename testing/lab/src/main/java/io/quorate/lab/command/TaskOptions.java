package io.quorate.lab.command;

import io.quorate.faults.control.TaskFilter;
import io.quorate.lab.LabException;
import io.quorate.protocol.model.Names;
import io.quorate.transport.Units;
import java.util.Optional;
import picocli.CommandLine.Option;

/** The options that narrow a fault to some tasks. */
final class TaskOptions {
    @Option(names = "--job", paramLabel = "ID", description = "Only this job's tasks.")
    private Optional<String> job = Optional.empty();

    @Option(names = "--round", paramLabel = "N", description = "Only this round: 0 is the maps, 1 the first reduces.")
    private Optional<Integer> round = Optional.empty();

    @Option(names = "--task", paramLabel = "N|last", description = "Only the task at this position in its round.")
    private Optional<String> task = Optional.empty();

    @Option(names = "--after", paramLabel = "TIME", description = "Only once this time has passed.")
    private Optional<String> after = Optional.empty();

    TaskFilter toFilter() {
        if (job.filter(id -> !Names.isValid(id)).isPresent()) {
            throw LabException.usage("a job's ID is %s", Names.RULE);
        }
        if (round.orElse(0) < 0 || !task.orElse("0").matches("last|\\d{1,9}")) {
            throw LabException.usage("--round and --task count from 0, and --task may also be 'last'");
        }
        return new TaskFilter(
                job,
                round,
                task.map(text -> text.equals("last") ? TaskFilter.LAST : Integer.parseInt(text)),
                after.map(time -> System.currentTimeMillis() + Units.millis(time))
                        .orElse(0L));
    }
}
