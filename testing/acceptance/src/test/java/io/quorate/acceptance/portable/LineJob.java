package io.quorate.acceptance.portable;

import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;

/** What {@link LineMapper} does, as a job of Quorate's own, for the parameter {@code line}. */
public final class LineJob implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        String line = parameters.require("line");
        return Plan.map(() -> (word, context) -> context.emit(Bytes.of(LineAnswers.of(line)), Bytes.of("")))
                .reduce(Round.of(() -> (key, values, context) -> context.emit(key, Bytes.of(""))));
    }
}
