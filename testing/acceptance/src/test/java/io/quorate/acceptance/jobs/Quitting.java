package io.quorate.acceptance.jobs;

import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;

/** Ends the JVM that asks for its plan, as if all were well. */
public final class Quitting implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        System.exit(0);
        throw new AssertionError("the JVM has ended");
    }
}
