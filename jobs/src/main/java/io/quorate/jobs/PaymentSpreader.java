package io.quorate.jobs;

import io.quorate.api.Bytes;
import io.quorate.api.Parameters;
import io.quorate.api.Partitioner;
import java.util.Optional;

/**
 * Chooses a payment's partition in round one of {@link Settlement}. A key's first word depends on all the others, so it
 * spreads ordinary payments by itself. But a bank can choose it. With a seed, each word therefore has a factor that the bank
 * does not know, and any two keys share a partition about as rarely as by chance.
 *
 * <p>Only the first four words count, in which the tallies of one file are alike: see {@link FileJudge}.
 */
@Partitioner.Seeded
final class PaymentSpreader implements Partitioner.Spreading {
    private static final long ODD_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long first;
    private final long second;
    private final long third;
    private final long fourth;

    PaymentSpreader(Parameters parameters) {
        Optional<Long> seed = parameters.find(Parameters.SEED).map(digits -> Long.parseUnsignedLong(digits, 16));
        first = seed.isPresent() ? factor(seed.get(), 1) : ODD_MULTIPLIER;
        second = seed.isPresent() ? factor(seed.get(), 2) : 0;
        third = seed.isPresent() ? factor(seed.get(), 3) : 0;
        fourth = seed.isPresent() ? factor(seed.get(), 4) : 0;
    }

    /** SplitMix64's number at this index, made odd. */
    private static long factor(long seed, int index) {
        long word = seed + index * ODD_MULTIPLIER;
        word = (word ^ word >>> 30) * 0xBF58476D1CE4E5B9L;
        word = (word ^ word >>> 27) * 0x94D049BB133111EBL;
        return (word ^ word >>> 31) | 1;
    }

    @Override
    public int partition(Bytes key, int partitions) {
        long sum = key.longAt(0) * first + key.longAt(8) * second + key.longAt(16) * third + key.longAt(24) * fourth;
        return (int) (((sum >>> 32) * partitions) >>> 32);
    }
}
