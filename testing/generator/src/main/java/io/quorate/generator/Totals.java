package io.quorate.generator;

import java.math.BigInteger;
import java.util.stream.LongStream;

/** What a netting set comes to, read off its payments' fates. */
record Totals(long settled, BigInteger grossAToB, BigInteger grossBToA, long unmatched, long cancelled) {
    // About a millisecond of work, so that a set with 30% of the night is still shared among the cores.
    private static final long PAYMENTS_PER_SLICE = 1 << 17;

    static Totals of(long seed, NettingSet set) {
        return LongStream.rangeClosed(0, set.payments() / PAYMENTS_PER_SLICE)
                .parallel()
                .mapToObj(slice -> ofSlice(seed, set, slice * PAYMENTS_PER_SLICE))
                .reduce(Totals::plus)
                .orElseThrow();
    }

    String line(NettingSet set) {
        return String.join(
                ",",
                set.valueDate(),
                set.currency(),
                Market.bankCode(set.bankA()),
                Market.bankCode(set.bankB()),
                Long.toString(settled),
                grossAToB.toString(),
                grossBToA.toString(),
                grossAToB.subtract(grossBToA).toString(),
                Long.toString(unmatched),
                Long.toString(cancelled));
    }

    private static Totals ofSlice(long seed, NettingSet set, long first) {
        long settled = 0;
        long unmatched = 0;
        long cancelled = 0;
        Sum grossAToB = new Sum();
        Sum grossBToA = new Sum();
        long end = Math.min(set.payments(), first + PAYMENTS_PER_SLICE);
        for (long number = first; number < end; number++) {
            Payment payment = Payment.of(seed, set, number);
            switch (payment.fate().outcome()) {
                case SETTLED -> {
                    settled++;
                    (payment.debtorIsBankA() ? grossAToB : grossBToA).add(payment.amount());
                }
                case UNMATCHED -> unmatched++;
                case CANCELLED -> cancelled++;
            }
        }
        return new Totals(settled, grossAToB.value(), grossBToA.value(), unmatched, cancelled);
    }

    private Totals plus(Totals other) {
        return new Totals(
                settled + other.settled,
                grossAToB.add(other.grossAToB),
                grossBToA.add(other.grossBToA),
                unmatched + other.unmatched,
                cancelled + other.cancelled);
    }

    /** Adds the halves of each amount apart, so that a slice cannot overflow either. */
    private static final class Sum {
        private long high;
        private long low;

        void add(long amount) {
            high += amount >>> 32;
            low += amount & 0xffffffffL;
        }

        BigInteger value() {
            return BigInteger.valueOf(high).shiftLeft(32).add(BigInteger.valueOf(low));
        }
    }
}
