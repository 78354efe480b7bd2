package io.quorate.check.data;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.util.Locale;
import java.util.TimeZone;

/** Counts lines by the JVM's default time zone and locale. Its result changes if a {@link MeddlingJob} can reach it. */
public final class DefaultsJob implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> DefaultsJob::emitDefaults).reduce(Round.of(() -> DefaultsJob::count));
    }

    static void emitDefaults(Bytes line, Context context) {
        context.emit(Bytes.of(TimeZone.getDefault().getID() + " " + Locale.getDefault()), Bytes.of(""));
    }

    static void count(Bytes key, Values values, Context context) {
        long count = 0;
        while (values.next()) {
            count++;
        }
        context.emit(key, Bytes.of(Long.toString(count)));
    }
}
