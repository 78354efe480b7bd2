package io.quorate.check.data;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Mapper;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.io.IOException;
import java.io.InputStream;

/**
 * Groups lines by their first two bytes, and sums their lengths and a weight for each. The weight comes from a shipped
 * file and is kept in a static field, as docs/guide/writing-jobs.md allows. Sites that let two jobs share that field all
 * compute the same wrong answer, which only an oracle can notice.
 */
public final class TableJob implements Job {
    static final String FILE_NAME = "weight.txt";

    private static long weight = -1;

    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(Weighing::new).reduce(Round.of(() -> TableJob::total));
    }

    private static synchronized long weight(Context context) throws IOException {
        if (weight < 0) {
            try (InputStream in = context.openFile(FILE_NAME)) {
                weight = Long.parseLong(new String(in.readAllBytes(), US_ASCII).strip());
            }
        }
        return weight;
    }

    private static void total(Bytes key, Values values, Context context) {
        long sum = 0;
        while (values.next()) {
            sum += Long.parseLong(values.value().toString());
        }
        context.emit(key, Bytes.of(Long.toString(sum)));
    }

    static final class Weighing implements Mapper {
        @Override
        public void map(Bytes line, Context context) throws IOException {
            String text = line.toString();
            context.emit(
                    Bytes.of("k" + text.substring(0, Math.min(2, text.length()))),
                    Bytes.of(Long.toString(text.length() + weight(context))));
        }
    }
}
