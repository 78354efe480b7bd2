package io.quorate.acceptance.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;

/** Writes each line with its count. Like a built-in job it may share a JVM, but it ignores any parameter. */
public final class CountLines implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> (line, context) -> context.emit(line, new Bytes()))
                .reduce(Round.of(() -> CountLines::count));
    }

    private static void count(Bytes line, Values copies, Context context) {
        long count = 0;
        while (copies.next()) {
            count++;
        }
        context.emit(line, new BytesBuilder().appendDecimal(count));
    }
}
