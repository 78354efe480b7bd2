package com.example;

import static io.quorate.api.Codecs.DECIMAL;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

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
        // Latin-1 keeps every byte. toString() would turn all that is not UTF-8 into one and the same character.
        for (String word : new String(line.toArray(), ISO_8859_1).split("\\s+", -1)) {
            if (!word.isEmpty()) {
                context.emit(Bytes.of(word.getBytes(ISO_8859_1)), DECIMAL.encode(1L));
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
