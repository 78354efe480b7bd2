package io.quorate.acceptance.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;

/** Gives each line with its dataset, file and offset. */
public final class Origins implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> (line, context) -> {
                    String dataset = context.inputDataset();
                    context.emit(Bytes.of(dataset + ":" + context.inputPath() + "@" + context.inputOffset()), line);
                })
                .reduce(Round.of(() -> (origin, lines, context) -> {
                    while (lines.next()) {
                        context.emit(origin, lines.value());
                    }
                }));
    }
}
