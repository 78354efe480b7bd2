package io.quorate.acceptance.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;

/** Declares that different lines never meet, and then gives them all one key. */
public final class FalselyStriped implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> FalselyStriped::gather)
                .stripedBy(StripeKey.ITSELF)
                .reduce(Round.of(() -> (key, values, context) -> context.emit(key, key)));
    }

    private static void gather(Bytes line, Context context) {
        context.emit(Bytes.of("all"), line);
    }
}
