package io.quorate.kernel;

import java.io.IOException;
import java.util.List;

/**
 * Merges runs with a tree of losers. Each node keeps its record's rank, a number made of the partition
 * and the start of the key, so that most comparisons touch no record and take no branch.
 */
final class Merger implements Run {
    private static final long EXHAUSTED = Long.MAX_VALUE;
    /** Ranks stay below EXHAUSTED, and their differences cannot overflow. */
    private static final int RANK_BITS = 62;

    private final Run[] runs;
    private final Cursor[] heads;
    private final int[] losers;
    private final long[] loserRanks;
    private final int keyBits;
    private int winner = -1;

    private Merger(List<Run> runs, int partitions) {
        this.runs = runs.toArray(Run[]::new);
        heads = new Cursor[runs.size()];
        losers = new int[runs.size()];
        loserRanks = new long[runs.size()];
        keyBits = RANK_BITS - (Integer.SIZE - Integer.numberOfLeadingZeros(partitions - 1));
    }

    static Run of(List<Run> runs, int partitions) {
        return switch (runs.size()) {
            case 0 -> () -> null;
            case 1 -> runs.get(0);
            default -> new Merger(runs, partitions);
        };
    }

    @Override
    public Cursor next() throws IOException {
        if (winner < 0) {
            winner = build(1);
            return heads[winner];
        }
        int best = winner;
        Cursor head = runs[best].next();
        if (heads[best] != head) {
            heads[best] = head;
        }
        long bestRank = rank(head);
        for (int node = (best + runs.length) >> 1; node > 0; node >>= 1) {
            long rank = loserRanks[node];
            int other = losers[node];
            long swap = rank == bestRank ? breakTie(other, best) : (rank - bestRank) >> 63;
            long rankChange = (rank ^ bestRank) & swap;
            int runChange = (other ^ best) & (int) swap;
            loserRanks[node] = rank ^ rankChange;
            losers[node] = other ^ runChange;
            bestRank ^= rankChange;
            best ^= runChange;
        }
        winner = best;
        return heads[best];
    }

    /** Plays every match below a node, and returns the winner. Run i is the leaf at runs.length + i. */
    private int build(int node) throws IOException {
        if (node >= runs.length) {
            int run = node - runs.length;
            heads[run] = runs[run].next();
            return run;
        }
        int left = build(2 * node);
        int right = build(2 * node + 1);
        long difference = rank(heads[left]) - rank(heads[right]);
        boolean leftWins = (difference == 0 ? breakTie(left, right) : difference) < 0;
        losers[node] = leftWins ? right : left;
        loserRanks[node] = rank(heads[losers[node]]);
        return leftWins ? left : right;
    }

    /** All ones if the first run's record comes before the second's, otherwise zero. */
    private long breakTie(int first, int second) {
        return heads[first] == null ? 0 : heads[first].compareWith(heads[second]) >> 31;
    }

    private long rank(Cursor record) {
        if (record == null) {
            return EXHAUSTED;
        }
        long prefix = Records.prefix(record.array, record.keyOffset, record.keyLength);
        return (long) record.partition << keyBits | prefix >>> (Long.SIZE - keyBits);
    }
}
