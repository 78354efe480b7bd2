package io.quorate.kernel;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;

/**
 * Cuts a sample of stripe keys into ranges of about equal work. It minimises the sum of the squares of their work. So a
 * key that is more than a stripe's share gets a stripe to itself, and the others share the rest evenly.
 */
final class StripeCuts {
    /** Cuts are tried at about so many places, and on both sides of every key that is more frequent than that. */
    private static final int PLACES = 192;

    private StripeCuts() {}

    /** Returns the smallest key of each stripe but the first. Each is a key of the sample, or else empty. */
    static List<byte[]> of(List<byte[]> sortedSample, int stripes) {
        int size = sortedSample.size();
        if (size == 0) {
            return Collections.nCopies(stripes - 1, new byte[0]);
        }
        int[] places = places(sortedSample);
        // For each stripe and each place where it could start: the least cost of those before it, and how to get that.
        long[][] costs = new long[stripes][places.length];
        int[][] previous = new int[stripes][places.length];
        Arrays.fill(costs[0], 1, places.length, Long.MAX_VALUE / 2);
        for (int stripe = 1; stripe < stripes; stripe++) {
            for (int place = 0; place < places.length; place++) {
                int best = cheapestStart(costs[stripe - 1], places, place);
                previous[stripe][place] = best;
                costs[stripe][place] = costs[stripe - 1][best] + square(places[place] - places[best]);
            }
        }
        long[] totals = new long[places.length];
        int cut = 0;
        for (int place = 0; place < places.length; place++) {
            totals[place] = costs[stripes - 1][place] + square(size - places[place]);
            cut = totals[place] < totals[cut] ? place : cut;
        }
        List<byte[]> starts = new ArrayList<>();
        for (int stripe = stripes - 1; stripe > 0; cut = previous[stripe--][cut]) {
            starts.add(0, sortedSample.get(places[cut]));
        }
        return starts;
    }

    private static int cheapestStart(long[] costs, int[] places, int end) {
        int best = 0;
        long least = Long.MAX_VALUE;
        for (int start = 0; start <= end; start++) {
            long cost = costs[start] + square(places[end] - places[start]);
            if (cost < least) {
                least = cost;
                best = start;
            }
        }
        return best;
    }

    /** Positions in the sample where a new key starts, from zero on. */
    private static int[] places(List<byte[]> sample) {
        int step = Math.max(1, sample.size() / PLACES);
        List<Integer> places = new ArrayList<>(List.of(0));
        for (int start = 0, end = 1; start < sample.size(); start = end++) {
            while (end < sample.size() && Arrays.equals(sample.get(start), sample.get(end))) {
                end++;
            }
            if (start > 0 && (start - places.get(places.size() - 1) >= step || end - start >= step)) {
                places.add(start);
            }
        }
        return places.stream().mapToInt(Integer::intValue).toArray();
    }

    private static long square(long work) {
        return work * work;
    }
}
