package io.quorate.acceptance.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;

/** Fails on the line "poison". */
public final class Throwing implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> Throwing::taste).reduce(Round.of(() -> (key, values, context) -> {}));
    }

    private static void taste(Bytes line, Context context) {
        if (line.toString().equals("poison")) {
            throw new IllegalStateException("this line is poison");
        }
        context.emit(line, line);
    }
}
