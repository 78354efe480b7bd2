package io.quorate.bench.peers;

import io.quorate.api.Bytes;
import io.quorate.api.Values;
import java.util.Iterator;
import java.util.function.BiConsumer;

/** A peer's values of one key, as a job's reducer reads them. */
final class IteratedValues<T> implements Values {
    private final BiConsumer<T, Bytes> viewer;
    private final Bytes value = new Bytes();
    private Iterator<T> rest;

    IteratedValues(BiConsumer<T, Bytes> viewer) {
        this.viewer = viewer;
    }

    static IteratedValues<byte[]> ofArrays() {
        return new IteratedValues<>((array, view) -> view.view(array, 0, array.length));
    }

    Values of(Iterable<T> values) {
        rest = values.iterator();
        return this;
    }

    @Override
    public boolean next() {
        if (!rest.hasNext()) {
            return false;
        }
        viewer.accept(rest.next(), value);
        return true;
    }

    @Override
    public Bytes value() {
        return value;
    }
}
