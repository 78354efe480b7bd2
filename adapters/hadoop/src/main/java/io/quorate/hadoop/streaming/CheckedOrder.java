package io.quorate.hadoop.streaming;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.hadoop.pairs.Pairs;

/**
 * Sorted pairs that fail at the first two neighbours which Hadoop would swap. If there are none, the order is Hadoop's wherever
 * Hadoop has one. A failure in the comparator itself would depend on how the sort proceeds, and so differ between sites.
 */
final class CheckedOrder implements Pairs {
    private final Pairs sorted;
    private final KeyFields fields;
    private final BytesBuilder last = new BytesBuilder();
    private boolean hasLast;

    private CheckedOrder(Pairs sorted, KeyFields fields) {
        this.sorted = sorted;
        this.fields = fields;
    }

    static Pairs of(Pairs sorted, KeyFields fields) {
        return fields.mayDifferFromHadoop() ? new CheckedOrder(sorted, fields) : sorted;
    }

    @Override
    public boolean next() {
        if (!sorted.next()) {
            return false;
        }
        if (hasLast && fields.wouldHadoopSwap(last, key())) {
            throw new IllegalArgumentException("Hadoop orders the equal numbers in the keys '" + last + "' and '"
                    + key() + "' in a way that no sort can follow. End each numeric part with its field, as in -k1,1n,"
                    + " and write equal numbers alike");
        }
        last.clear().append(key());
        hasLast = true;
        return true;
    }

    @Override
    public Bytes key() {
        return sorted.key();
    }

    @Override
    public Bytes value() {
        return sorted.value();
    }
}
