package io.quorate.sql;

import java.util.Map;
import java.util.TreeMap;

/**
 * Lays a graph of fragments out as a job's rounds, each of which reads only the one before. A fragment runs in the first
 * round after all of its inputs, and the rounds in between hand those inputs on. The maps are round 0.
 */
public final class ChainLayout {
    private final Map<Integer, Integer> rounds = new TreeMap<>();
    private int lastRound;
    private int partitionedRounds;

    public ChainLayout(QueryPlan plan) {
        for (Fragment fragment : plan.fragments()) {
            int round = fragment.scan().isPresent()
                    ? 0
                    : 1 + fragment.inputs().stream().mapToInt(rounds::get).max().orElse(0);
            rounds.put(fragment.number(), round);
            lastRound = Math.max(lastRound, round);
            if (fragment.tasks() == Fragment.Tasks.EACH_PARTITION) {
                partitionedRounds = Math.max(partitionedRounds, round);
            }
        }
    }

    public int roundOf(Fragment fragment) {
        return rounds.get(fragment.number());
    }

    public int lastRound() {
        return lastRound;
    }

    /** The rounds up to this one have all of the job's partitions, and the later ones have one. */
    public int partitionedRounds() {
        return partitionedRounds;
    }
}
