package io.quorate.acceptance.jobs;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.Bytes;
import io.quorate.api.Codecs;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;
import java.io.IOException;
import java.io.InputStream;

/** A user's job of two rounds that needs a parameter, a shipped file and a counter. It prices each distinct line. */
public final class Tariff implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        String currency = parameters.require("currency");
        System.out.println("a job may print, and --json must stay clean");
        return Plan.map(() -> (line, context) -> {
                    context.counter("lines").increment();
                    context.emit(line, line);
                })
                .reduce(Round.of(() -> (key, values, context) -> context.emit(Bytes.of(currency), key)))
                .reduce(Round.of(() -> Tariff::price).inPartitions(1));
    }

    private static void price(Bytes currency, Values lines, Context context) throws IOException {
        long total = 0;
        try (InputStream file = context.openFile("price")) {
            long price = Long.parseLong(new String(file.readAllBytes(), UTF_8));
            while (lines.next()) {
                total += price;
            }
        }
        context.emit(currency, Codecs.DECIMAL.encode(total));
    }
}
