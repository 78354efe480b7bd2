package io.quorate.acceptance.jobs;

import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import java.nio.file.Files;
import java.nio.file.Path;

/** Writes the distinct lines, but maps none until the file named by the parameter "gate" exists. */
public final class Gated implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        Path gate = Path.of(parameters.require("gate"));
        return Plan.map(() -> (line, context) -> {
                    while (!Files.exists(gate)) {
                        Thread.sleep(50);
                    }
                    context.emit(line, line);
                })
                .reduce(Round.of(() -> (key, values, context) -> context.emit(key, key)))
                .writtenAs(Format.KEY_LINES);
    }
}
