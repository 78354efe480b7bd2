package io.quorate.generator;

/**
 * One netting set and how many payments it has. Banks are numbered in the byte order of their codes.
 *
 * @param id its place among all possible sets; 0 is the largest
 */
record NettingSet(int id, String valueDate, String currency, int bankA, int bankB, long payments) {
    /** One payment in this many has a {@link Fate} other than the plain one. */
    static final int IRREGULAR_ONE_IN = 16;

    boolean isIrregular(long payment) {
        return payment % IRREGULAR_ONE_IN == firstIrregular();
    }

    /** The room that the set takes in each of its two banks' files: one slot a payment, two if it is irregular. */
    long slots() {
        return payments + (payments + IRREGULAR_ONE_IN - 1 - firstIrregular()) / IRREGULAR_ONE_IN;
    }

    boolean isSecondSlot(long slot) {
        return slot >= payments;
    }

    long paymentIn(long slot) {
        return isSecondSlot(slot) ? (slot - payments) * IRREGULAR_ONE_IN + firstIrregular() : slot;
    }

    // Varies, or a set with a single payment would never have an irregular one. Never 0 in the largest set,
    // whose first payment is the one that a storm repeats.
    private int firstIrregular() {
        return (id * 7 + 5) % IRREGULAR_ONE_IN;
    }
}
