package io.quorate.engine.task;

import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;

/** Counts equal lines, for the {@link Prober}. */
public final class ProbeJob implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        Mapper lines = (line, context) -> context.emit(line, line);
        Reducer counts = (line, values, context) -> {
            int count = 0;
            while (values.next()) {
                count++;
            }
            context.emit(line, Bytes.of(Integer.toString(count)));
        };
        return Plan.map(() -> lines).reduce(Round.of(() -> counts));
    }
}
