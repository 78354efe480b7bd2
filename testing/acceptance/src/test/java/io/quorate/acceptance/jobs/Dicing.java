package io.quorate.acceptance.jobs;

import io.quorate.api.Codecs;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import java.util.concurrent.ThreadLocalRandom;

/** Never gives the same output twice. */
public final class Dicing implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> (line, context) -> context.emit(
                        line, Codecs.LONG.encode(ThreadLocalRandom.current().nextLong())))
                .reduce(Round.of(() -> (key, values, context) -> context.emit(key, key)));
    }
}
