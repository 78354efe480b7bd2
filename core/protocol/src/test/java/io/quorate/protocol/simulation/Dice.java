package io.quorate.protocol.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** The only source of chance in a run. */
final class Dice {
    private final SplittableRandom random;

    Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    boolean chance(double probability) {
        return probability > 0 && random.nextDouble() < probability;
    }

    int below(int bound) {
        return random.nextInt(bound);
    }

    /** Both ends included. */
    int between(int least, int most) {
        return least + random.nextInt(most - least + 1);
    }

    /** Each order of magnitude is as likely as the next, since bugs hide at every scale. */
    int anyScale(int least, int most) {
        return (int) Math.round(least * StrictMath.pow((double) most / least, random.nextDouble()));
    }

    /** Zero on most rolls, so that a seed has a few kinds of fault and not a little of each. */
    double rateOrNone(double probability, double most) {
        return chance(probability) ? most * random.nextDouble() : 0;
    }

    long anyLong() {
        return random.nextLong();
    }

    <T> T pick(List<T> choices) {
        return choices.get(below(choices.size()));
    }

    <T> List<T> shuffled(List<T> items) {
        List<T> left = new ArrayList<>(items);
        List<T> shuffled = new ArrayList<>();
        while (!left.isEmpty()) {
            shuffled.add(left.remove(below(left.size())));
        }
        return shuffled;
    }

    /** At least one. */
    <T> List<T> some(List<T> items) {
        return shuffled(items).subList(0, between(1, items.size()));
    }
}
