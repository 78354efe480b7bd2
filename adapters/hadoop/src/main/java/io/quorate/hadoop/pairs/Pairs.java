package io.quorate.hadoop.pairs;

import io.quorate.api.Bytes;
import io.quorate.api.Keys;

/** Pairs that are read once. The key and the value are valid until the next call of {@link #next}. */
public interface Pairs {
    boolean next();

    Bytes key();

    Bytes value();

    static Pairs of(Keys keys) {
        return new Pairs() {
            @Override
            public boolean next() {
                return keys.next() || (keys.nextKey() && keys.next());
            }

            @Override
            public Bytes key() {
                return keys.key();
            }

            @Override
            public Bytes value() {
                return keys.value();
            }
        };
    }
}
