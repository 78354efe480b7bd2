package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.BytesReader;
import io.quorate.api.Combiner;
import io.quorate.api.Values;

/** Adds up values that are varints. */
final class Counts implements Combiner {
    private final BytesReader reader = new BytesReader();

    static Bytes one() {
        return new BytesBuilder().appendVarint(1);
    }

    long sum(Values values) {
        long sum = 0;
        while (values.next()) {
            sum += reader.of(values.value()).readVarint();
        }
        return sum;
    }

    @Override
    public void combine(Bytes key, Values values, BytesBuilder combined) {
        combined.appendVarint(sum(values));
    }
}
