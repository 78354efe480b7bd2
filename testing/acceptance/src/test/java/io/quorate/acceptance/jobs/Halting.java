package io.quorate.acceptance.jobs;

import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;

/** Ends the JVM that maps its first line. */
public final class Halting implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> (line, context) -> Runtime.getRuntime().halt(99))
                .reduce(Round.of(() -> (key, values, context) -> {}));
    }
}
