package io.quorate.generator;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;

/** Who trades with whom, in what and when: shares a night's payments out among its netting sets. */
final class Market {
    static final int BANKS = 40;

    private static final List<String> PLACES =
            List.of("DEFF", "GB2L", "US33", "FRPP", "CHZZ", "JPJT", "NL2A", "ESMM", "ITMM", "SESS");
    private static final List<String> CURRENCIES =
            List.of("EUR", "USD", "GBP", "JPY", "CHF", "CAD", "AUD", "SEK", "NOK", "DKK", "SGD", "HKD");
    private static final double[] CURRENCY_WEIGHTS = {36, 25, 11, 8, 5, 4, 3, 2, 2, 2, 1, 1};
    private static final List<String> DATES =
            List.of("2027-01-05", "2027-01-06", "2027-01-07", "2027-01-08", "2027-01-11");
    private static final List<String> AWKWARD_DATES =
            List.of("2027-01-05", "2028-02-29", "2000-02-29", "9999-12-31", "0001-01-01");
    private static final double[] DATE_WEIGHTS = {76, 13, 6, 3, 2};
    private static final int SETS_PER_PAIR = CURRENCIES.size() * DATES.size();
    private static final int SETS = SETS_PER_PAIR * BANKS * (BANKS - 1) / 2;

    private Market() {}

    static String bankCode(int bank) {
        return String.format(Locale.ROOT, "BK%02d%s", bank + 1, PLACES.get(bank % PLACES.size()));
    }

    /** The sets that have any payment, the largest first. */
    static List<NettingSet> share(NightKind kind, long payments, long seed) {
        List<String> dates = kind == NightKind.DIRTY ? AWKWARD_DATES : DATES;
        List<int[]> pairs = pairsOfRanks();
        double[] weights = new double[SETS];
        double totalWeight = 0;
        for (int id = 1; id < SETS; id++) {
            int[] ranks = pairs.get(id / SETS_PER_PAIR);
            weights[id] = CURRENCY_WEIGHTS[currencyOf(id)] * DATE_WEIGHTS[dateOf(id)] / (ranks[0] + 1) / (ranks[1] + 1);
            totalWeight += weights[id];
        }

        long largest = Math.max(1, Math.round(payments * (kind == NightKind.QUARTER_END ? 0.30 : 0.03)));
        List<NettingSet> sets = new ArrayList<>();
        double weightSoFar = 0;
        long shared = 0;
        for (int id = 0; id < SETS; id++) {
            // Rounding the running total, not each set, lets a small night keep a sample of the small sets.
            weightSoFar += weights[id];
            long count = largest + Math.round((payments - largest) * (weightSoFar / totalWeight)) - shared;
            shared += count;
            if (count > 0) {
                int[] ranks = pairs.get(id / SETS_PER_PAIR);
                int one = (int) Mixing.shuffle(ranks[0], BANKS, seed);
                int other = (int) Mixing.shuffle(ranks[1], BANKS, seed);
                sets.add(new NettingSet(
                        id,
                        dates.get(dateOf(id)),
                        CURRENCIES.get(currencyOf(id)),
                        Math.min(one, other),
                        Math.max(one, other),
                        count));
            }
        }
        return List.copyOf(sets);
    }

    /** A set at least as large as this one that differs from it in at most one of date, currency and banks. */
    static int neighbourOf(int id, int choice) {
        return switch (choice % 3) {
            case 0 -> id - dateOf(id);
            case 1 -> id - currencyOf(id) * DATES.size();
            default -> id % SETS_PER_PAIR;
        };
    }

    private static int dateOf(int id) {
        return id % DATES.size();
    }

    private static int currencyOf(int id) {
        return id % SETS_PER_PAIR / DATES.size();
    }

    private static List<int[]> pairsOfRanks() {
        List<int[]> pairs = new ArrayList<>();
        for (int first = 0; first < BANKS; first++) {
            for (int second = first + 1; second < BANKS; second++) {
                pairs.add(new int[] {first, second});
            }
        }
        return pairs;
    }
}
