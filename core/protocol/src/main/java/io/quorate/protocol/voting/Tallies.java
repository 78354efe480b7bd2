package io.quorate.protocol.voting;

import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.TaskResult;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.ToLongFunction;

/** The tallies of all of a job's stripes, for those who number tasks through the whole job, as messages do. */
record Tallies(Stripes stripes, List<Tally> all) {
    Ballot ballot(int task) {
        return of(task).ballot(stripes.taskInStripe(task));
    }

    Optional<TaskResult> agreed(int task) {
        return of(task).agreed(stripes.taskInStripe(task));
    }

    Optional<TaskResult> settled(int task) {
        return of(task).settled(stripes.taskInStripe(task));
    }

    boolean add(int task, Ballot.Vote vote) {
        return of(task).add(stripes.taskInStripe(task), vote);
    }

    void addPledge(int task, Pledges.Entry pledge) {
        of(task).addPledge(stripes.taskInStripe(task), pledge);
    }

    boolean addConfirmation(String peer, Confirmation confirmation) {
        int task = confirmation.task();
        return of(task).addConfirmation(stripes.taskInStripe(task), peer, confirmation);
    }

    void propose(String site, int task, TaskResult result) {
        of(task).propose(site, stripes.taskInStripe(task), result);
    }

    void count(int task, TaskResult result) {
        of(task).count(stripes.taskInStripe(task), result);
    }

    void dropOlderResultsOf(String site, int task) {
        of(task).dropOlderResultsOf(site, stripes.taskInStripe(task));
    }

    BitSet unagreed() {
        BitSet tasks = new BitSet();
        for (int stripe = 0; stripe < all.size(); stripe++) {
            int first = stripes.jobTask(stripe, 0);
            all.get(stripe).unagreed().stream().forEach(task -> tasks.set(first + task));
        }
        return tasks;
    }

    /** Negative if there is none. */
    int firstUnagreed() {
        for (int stripe = 0; stripe < all.size(); stripe++) {
            if (!all.get(stripe).isAllAgreed()) {
                return stripes.jobTask(stripe, all.get(stripe).firstUnagreed());
            }
        }
        return -1;
    }

    int settlements() {
        return (int) sum(Tally::settlements);
    }

    int fingerprint() {
        return (int) sum(Tally::fingerprint);
    }

    long sum(ToLongFunction<Tally> amount) {
        long sum = 0;
        for (Tally tally : all) {
            sum += amount.applyAsLong(tally);
        }
        return sum;
    }

    private Tally of(int task) {
        return all.get(stripes.stripeOf(task));
    }
}
