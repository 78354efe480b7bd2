package io.quorate.generator;

/**
 * One payment: a pure function of the seed, its set and its number in the set.
 *
 * @param identity distinct within the set; the uetr is spelt from it
 */
record Payment(NettingSet set, long identity, Fate fate, boolean debtorIsBankA, long amount) {
    private static final Fate[] FATES = Fate.values();
    private static final long[] AMOUNT_RANGES = {
        1_000, 100_000, 1_000_000, 10_000_000, 10_000_000, 100_000_000, 1_000_000_000, 100_000_000_000L
    };
    private static final long LARGEST_AMOUNT = 999_999_999_999_999_999L;
    // So many amounts near the largest, one way in one set, take even a night of 1 MB past 64 bits.
    private static final int LARGE_PAYMENTS_IN_LARGEST_SET = 48;
    // A set's number goes above its payments' numbers, which leaves room for sets of 80 PB.
    private static final int SET_SHIFT = 48;

    static Payment of(long seed, NettingSet set, long number) {
        long identity = identity(seed, set.id(), number);
        long dice = Mixing.mix(identity);
        long amountDice = Mixing.mix(dice) >>> 1;

        Fate fate = Fate.PLAIN;
        if (set.isIrregular(number)) {
            fate = FATES[(int) (dice >>> 48) % FATES.length];
            if (((dice >>> 4) & 3) == 0) {
                // The same uetr in two sets is two payments, and must not disturb the other one.
                identity = identity(seed, Market.neighbourOf(set.id(), (int) ((dice >>> 8) & 0xff)), number);
            }
        }
        boolean leadsLargestSet = set.id() == 0 && number < LARGE_PAYMENTS_IN_LARGEST_SET;
        long amount = leadsLargestSet || ((dice >>> 16) & 0xfff) == 0
                ? LARGEST_AMOUNT - amountDice % (LARGEST_AMOUNT / 10)
                : 1 + amountDice % AMOUNT_RANGES[(int) ((dice >>> 1) & 7)];
        return new Payment(set, identity, fate, !leadsLargestSet && (dice & 1) == 0, amount);
    }

    int debtor() {
        return debtorIsBankA ? set.bankA() : set.bankB();
    }

    int creditor() {
        return debtorIsBankA ? set.bankB() : set.bankA();
    }

    /** The nearest valid amount that is not the payment's. */
    long otherAmount() {
        return amount == 1 ? 2 : amount - 1;
    }

    private static long identity(long seed, int setId, long number) {
        return Mixing.mix(seed ^ (((long) setId << SET_SHIFT) | number));
    }
}
