package io.quorate.check.data;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import java.util.Locale;
import java.util.TimeZone;

/** A {@link DefaultsJob} that first changes the defaults, and never changes them back. */
public final class MeddlingJob implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> MeddlingJob::meddle).reduce(Round.of(() -> DefaultsJob::count));
    }

    private static void meddle(Bytes line, Context context) {
        TimeZone.setDefault(TimeZone.getTimeZone("Asia/Tokyo"));
        Locale.setDefault(Locale.JAPAN);
        DefaultsJob.emitDefaults(line, context);
    }
}
