package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Format;
import io.quorate.api.Job;
import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import io.quorate.api.Values;

/** The parts, joined in name order, are the input's lines in byte order, each ended by LF. */
public final class Sort implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return TextPlans.map(Sort::counter, parameters)
                .regroupable()
                .stripedBy(StripeKey.ITSELF)
                .reduce(Round.of(() -> Sort::repeat).combinedBy(Counts::new).partitionedByRange())
                .writtenAs(Format.KEY_LINES);
    }

    private static Mapper counter() {
        Bytes one = Counts.one();
        return (line, context) -> context.emit(line, one);
    }

    /** Equal lines travel as one, with their count. */
    private static void repeat(Bytes line, Values counts, Context context) {
        for (long left = new Counts().sum(counts); left > 0; left--) {
            context.emit(line, line);
        }
    }
}
