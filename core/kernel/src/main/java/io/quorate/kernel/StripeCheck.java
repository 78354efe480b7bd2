package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Partitioner;
import io.quorate.api.StripeKey;
import java.util.HexFormat;

/**
 * Stands before the partitioner of a reduce, and fails the job if a key leaves the task's stripe. Equal keys are
 * therefore always in one stripe, and a reducer sees the values that it would see if the job had no other.
 */
final class StripeCheck implements Partitioner {
    private static final int SHOWN_BYTES = 40;

    private final Blame blame;
    private final StripeRanges ranges;
    private final int stripe;
    private final int round;
    private final StripeKey stripeKey;
    private final Partitioner partitioner;
    private final BytesBuilder scratch = new BytesBuilder();
    private final Bytes keyView = new Bytes();

    /** @param round the one that the keys go to */
    StripeCheck(Blame blame, StripeRanges ranges, int stripe, int round, StripeKey stripeKey, Partitioner partitioner) {
        this.blame = blame;
        this.ranges = ranges;
        this.stripe = stripe;
        this.round = round;
        this.stripeKey = stripeKey;
        this.partitioner = partitioner;
    }

    @Override
    public int partition(Bytes key, int partitions) {
        try {
            if (!ranges.holds(stripe, stripeKeyOf(key))) {
                throw leaves(key);
            }
        } catch (RuntimeException e) {
            throw blame.insistOn(e);
        }
        return partitioner.partition(key, partitions);
    }

    /** The job's function may move the view that it is given. */
    private Bytes stripeKeyOf(Bytes key) {
        return stripeKey.of(keyView.viewPart(key, 0, key.length()), scratch.clear());
    }

    private RuntimeException leaves(Bytes key) {
        String shown = HexFormat.of().formatHex(key.toArray(), 0, Math.min(SHOWN_BYTES, key.length()));
        return new IllegalStateException(
                "the job's stripes are declared wrongly: stripe " + stripe + " emitted the key 0x"
                        + shown + " to round " + round + ", but that key belongs to stripe "
                        + ranges.stripeOf(stripeKeyOf(key))
                        + ". A reducer must keep the stripe key of what it reads: correct stripedBy, or leave it out."
                        + " If it returns a first field, let it return the separator too");
    }
}
