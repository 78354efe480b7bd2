package com.example;

import static io.quorate.api.Codecs.DECIMAL;
import static io.quorate.api.Codecs.STRING;

import io.quorate.api.Bytes;
import io.quorate.api.Context;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.Values;

public final class CountWords implements Job {
    @Override
    public Plan plan(Parameters parameters) {
        return Plan.map(() -> CountWords::split).reduce(Round.of(() -> CountWords::add));
    }

    private static void split(Bytes line, Context context) {
        for (String word : line.toString().split("\\s+", -1)) {
            if (!word.isEmpty()) {
                context.emit(STRING, word, DECIMAL, 1L);
            }
        }
    }

    private static void add(Bytes word, Values counts, Context context) {
        long total = 0;
        while (counts.next()) {
            total += DECIMAL.decode(counts.value());
        }
        context.emit(word, DECIMAL.encode(total));
    }
}
