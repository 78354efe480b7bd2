package io.quorate.jobs;

import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Reducer;
import io.quorate.api.Round;

/** The parts, joined in name order, are the input's lines in byte order, each ended by LF. */
public final class Sort implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> (line, context) -> context.emit(line, Counts.ONE))
                .longestLine(Plan.MAX_LINE_BYTES)
                .reduce(Round.of(Sort::repeater).combinedBy(Counts::new).partitionedByRange())
                .writtenAs(Format.KEY_LINES);
    }

    /** Equal lines travel as one, with their count. */
    private static Reducer repeater() {
        Counts counts = new Counts();
        return (line, values, context) -> {
            for (long left = counts.sum(values); left > 0; left--) {
                context.emit(line, Counts.ONE);
            }
        };
    }
}
