package io.quorate.kernel;

import java.io.IOException;
import java.util.List;

/**
 * Merges runs with a tree of losers. Each node keeps its loser's {@link OrderCodes code} relative to the record
 * that beat it, so that most matches touch no record and take no branch, even if many keys are equal.
 */
final class Merger implements Run {
    private static final long EXHAUSTED = Long.MAX_VALUE;

    private final Run[] runs;
    private final Cursor[] heads;
    private final int[] losers;
    private final long[] loserCodes;
    private final Cursor previous = new Cursor();
    private int winner = -1;

    private Merger(List<Run> runs) {
        this.runs = runs.toArray(Run[]::new);
        heads = new Cursor[runs.size()];
        losers = new int[runs.size()];
        loserCodes = new long[runs.size()];
    }

    static Run of(List<Run> runs) {
        return switch (runs.size()) {
            case 0 -> () -> null;
            case 1 -> runs.get(0);
            default -> new Merger(runs);
        };
    }

    @Override
    public Cursor next() throws IOException {
        if (winner < 0) {
            winner = build(1);
        } else if (heads[winner] != null) {
            winner = replay(winner, advance(winner));
        }
        return heads[winner];
    }

    /** Returns the code of the run's next record. */
    private long advance(int run) throws IOException {
        previous.moveTo(heads[run]);
        Cursor head = runs[run].next();
        if (heads[run] != head) {
            heads[run] = head;
        }
        return head == null ? EXHAUSTED : OrderCodes.after(previous, head);
    }

    /** Every loser on the last winner's way up lost to it, so all codes on that way are relative to one record. */
    private int replay(int run, long code) {
        int best = run;
        long bestCode = code;
        for (int node = (run + runs.length) >> 1; node > 0; node >>= 1) {
            long otherCode = loserCodes[node];
            if (otherCode == bestCode) {
                best = playTie(node, losers[node], best, bestCode);
            } else {
                long swap = (otherCode - bestCode) >> 63;
                long codeChange = (otherCode ^ bestCode) & swap;
                int runChange = (losers[node] ^ best) & (int) swap;
                loserCodes[node] = otherCode ^ codeChange;
                losers[node] ^= runChange;
                bestCode ^= codeChange;
                best ^= runChange;
            }
        }
        return best;
    }

    /** Leaves the loser in the node, and returns the winner, whose code stays as it was. */
    private int playTie(int node, int left, int right, long code) {
        long order = 0;
        if (code == EXHAUSTED) {
            loserCodes[node] = EXHAUSTED;
        } else {
            order = OrderCodes.breakTie(heads[left], heads[right], code);
            loserCodes[node] = Math.abs(order);
            if (order == OrderCodes.ALIKE) {
                order = heads[left].compareWith(heads[right]);
            }
        }
        int best = right ^ ((left ^ right) & (int) (order >> 63));
        losers[node] = left ^ right ^ best;
        return best;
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
        long leftCode = firstCode(left);
        long rightCode = firstCode(right);
        if (leftCode == rightCode) {
            return playTie(node, left, right, leftCode);
        }
        losers[node] = leftCode < rightCode ? right : left;
        loserCodes[node] = Math.max(leftCode, rightCode);
        return leftCode < rightCode ? left : right;
    }

    private long firstCode(int run) {
        return heads[run] == null ? EXHAUSTED : OrderCodes.first(heads[run]);
    }
}
