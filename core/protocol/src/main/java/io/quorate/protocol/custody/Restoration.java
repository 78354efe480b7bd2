package io.quorate.protocol.custody;

import io.quorate.protocol.evidence.JobOutput;
import io.quorate.protocol.wire.Fetch;
import io.quorate.protocol.wire.RestingOutput;
import io.quorate.protocol.wire.StoredItem;
import io.quorate.protocol.wire.StoredPart;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Gets this site the parts of one job that it should hold: by copying while that may fit the
 * budget, and by recomputing when it does not. When it cannot recompute it keeps asking, since the
 * holders send beyond their budget what nobody can recompute.
 */
final class Restoration {
    private static final int PARTS_AT_ONCE = 8;

    // So many parts that no source would send end a pass, and spare the others the asking.
    private static final int FAILURES_PER_PASS = 16;

    // One pass may fail only because the holders have not learned of the commit yet.
    private static final int FAILED_PASSES_TO_RECOMPUTE = 2;
    private static final int FAILED_RUNS_TO_REST = 3;

    // For so long a site does not ask for what it knows will be refused. With hundreds of jobs the
    // holders would run out of refusals, and each further request would hold up the others until it timed out.
    private static final int ALLOWANCES_TO_HOLD_BACK = 8;

    /** The output that is restored. */
    interface Subject {
        /** Whether the holders send the part even beyond their budget. */
        boolean needsRescue(int part);

        /** A copy of the part has arrived. */
        void gained(int part);

        /** The store has new files to look for. */
        void sweep();

        /** Decides anew which parts to {@linkplain Restoration#pursue pursue}. */
        void review();
    }

    private final Services services;
    private final CustodyContext site;
    private final Recomputer recomputer;
    private final BoundJob job;
    private final JobOutput result;
    private final Copies copies;
    private final Subject output;
    private final TimerQueue.Timer reviewing;
    private final TimerQueue.Timer lookingAgain;

    private final SortedMap<Integer, Fetcher.Errand> copying = new TreeMap<>();
    private BitSet toCopy = new BitSet();

    /** The parts that the engine says it has just stored, until a scrub has looked for them. */
    private BitSet recomputed = new BitSet();

    private boolean needed;
    private boolean isLastResort;
    private boolean recomputing;
    private boolean awaitingScrub;
    private boolean overBudget;
    private boolean holdingBack;
    private boolean awaitingRun;
    private long neededSinceMillis;
    private long pausedUntilMillis = Long.MIN_VALUE;
    private int pauses;
    private int lastCopied = -1;
    private int copied;
    private int failures;
    private int failedPasses;
    private int failedRuns;
    private long failedRunMillis;

    Restoration(
            Services services,
            Recomputer recomputer,
            BoundJob job,
            JobOutput result,
            Copies copies,
            Subject output,
            TimerQueue.Timer reviewing) {
        this.services = services;
        this.site = services.site();
        this.recomputer = recomputer;
        this.job = job;
        this.result = result;
        this.copies = copies;
        this.output = output;
        this.reviewing = reviewing;
        // A pass that follows a failed one is promised to the others only once it is seen to flow.
        this.lookingAgain = site.timers().timer(output::review);
    }

    StoredPart storedPart(int index) {
        return StoredPart.newBuilder()
                .setJobId(job.id())
                .setIndex(index)
                .setPart(result.parts().get(index))
                .build();
    }

    long costOf(int part) {
        return Budget.costOf(result.parts().get(part).getLengthBytes());
    }

    /** Whether other sites may wait for this one. */
    boolean isPromising() {
        return needed
                && ((canRecompute() && !job.hasRemovedInput()) || (failedPasses == 0 && !holdingBack) || isFlowing());
    }

    /** Runs that failed long before a loss say nothing of it. Recent ones stay, or a liar could have them made again and again. */
    void forgetOldFailures() {
        if (site.nowMillis() - failedRunMillis >= site.timing().scrubMillis()) {
            failedRuns = 0;
        }
    }

    /** Until a run succeeds or the loss is made up, though the site tries again in each scrub period. */
    boolean isUnableToRecompute() {
        return failedRuns >= FAILED_RUNS_TO_REST || recomputer.isEngineGone();
    }

    boolean isUnderWay() {
        return recomputing || awaitingRun || isFlowing();
    }

    /** Whether nothing will call this object. A job that waits for its turn, or for its next try, can rest. */
    boolean isIdle() {
        return !recomputing && !awaitingScrub && copying.isEmpty();
    }

    void rest(RestingOutput.Builder resting) {
        if (needed || pauses > 0 || failedRuns > 0) {
            resting.getRestorationBuilder()
                    .setNeeded(needed)
                    .setNeededSinceMillis(neededSinceMillis)
                    .setOverBudget(overBudget)
                    .setHoldingBack(holdingBack)
                    .setPausedUntilMillis(pausedUntilMillis)
                    .setPauses(pauses)
                    .setLastCopied(lastCopied)
                    .setFailedPasses(failedPasses)
                    .setFailedRuns(failedRuns)
                    .setFailedRunMillis(failedRunMillis);
        }
    }

    void wake(RestingOutput resting) {
        if (resting.hasRestoration()) {
            RestingOutput.Restoration saved = resting.getRestoration();
            needed = saved.getNeeded();
            neededSinceMillis = saved.getNeededSinceMillis();
            overBudget = saved.getOverBudget();
            holdingBack = saved.getHoldingBack();
            pausedUntilMillis = saved.getPausedUntilMillis();
            pauses = saved.getPauses();
            lastCopied = saved.getLastCopied();
            failedPasses = saved.getFailedPasses();
            failedRuns = saved.getFailedRuns();
            failedRunMillis = saved.getFailedRunMillis();
        }
    }

    private boolean isFlowing() {
        return copying.values().stream().anyMatch(Fetcher.Errand::isFlowing);
    }

    /** Something has changed, so what failed before is worth trying again. */
    void hurry() {
        pausedUntilMillis = Long.MIN_VALUE;
    }

    /** Each pause after a failure is twice as long as the last, up to a scrub period. */
    private void pause() {
        long pauseMillis = (2 * site.timing().heartbeatMillis()) << Math.min(pauses++, Integer.SIZE);
        pausedUntilMillis =
                site.nowMillis() + Math.min(pauseMillis, site.timing().scrubMillis());
    }

    /** A run has succeeded only if the store shows its parts: the engine may be writing somewhere else. */
    void scrubbed() {
        awaitingScrub = false;
        if (recomputed.intersects(copies.own())) {
            failedRuns = 0;
        } else if (!recomputed.isEmpty()) {
            runFailed("its store does not show the parts that its engine wrote");
        }
        recomputed = new BitSet();
    }

    private void runFailed(String reason) {
        failedRuns++;
        failedRunMillis = site.nowMillis();
        site.incident(job.id(), "could not recompute the output: " + reason);
    }

    /**
     * @param neededParts those that have too few copies
     * @param slackParts those that are copied only if the budget allows
     */
    void pursue(BitSet neededParts, BitSet slackParts) {
        if (!needed) {
            neededSinceMillis = site.nowMillis();
        }
        needed = !neededParts.isEmpty();
        isLastResort = neededParts.stream().anyMatch(part -> copies.count(part) == 0);
        BitSet wanted = needed ? neededParts : slackParts;
        if (recomputing && !(needed && canRecompute())) {
            recomputer.cancel(job.id());
            recomputing = false;
        }
        dropAllBut(wanted);
        awaitingRun = false;
        boolean awaitingCopy = false;
        if (wanted.isEmpty()) {
            overBudget = false;
            failedPasses = 0;
            pauses = 0;
            hurry();
        } else if (isIdle() && site.nowMillis() >= pausedUntilMillis) {
            long patienceMillis = neededSinceMillis + site.allowances(ALLOWANCES_TO_HOLD_BACK) - site.nowMillis();
            holdingBack = needed
                    && patienceMillis > 0
                    && !mayFitBudget(wanted)
                    && wanted.stream().noneMatch(output::needsRescue);
            if (needed && canRecompute() && !isWorthCopying(wanted)) {
                awaitingRun = !takeTurn(services.recomputing(), () -> recompute(wanted));
            } else if (holdingBack) {
                pausedUntilMillis = site.nowMillis() + patienceMillis;
            } else {
                awaitingCopy = !takeTurn(services.copying(), () -> beginPass(wanted));
            }
        }
        if (site.nowMillis() < pausedUntilMillis) {
            reviewing.within(pausedUntilMillis - site.nowMillis());
        }
        if (!recomputing && !awaitingRun) {
            services.recomputing().leave(job.id());
        }
        if (copying.isEmpty() && !awaitingCopy) {
            services.copying().leave(job.id());
            lookingAgain.cancel();
        }
    }

    private boolean takeTurn(Turns turns, Runnable work) {
        boolean granted = turns.take(job.id(), job.heapBytes(result.parts().size()));
        if (granted) {
            work.run();
        }
        return granted;
    }

    private void beginPass(BitSet parts) {
        toCopy = parts;
        copied = 0;
        failures = 0;
        copyMore();
        lookingAgain.after(2 * site.timing().heartbeatMillis());
    }

    /** Several sites may start on a loss before they hear of each other. The later ones in the ranking give way. */
    private void dropAllBut(BitSet wanted) {
        toCopy.and(wanted);
        for (int part : List.copyOf(copying.keySet())) {
            if (!wanted.get(part)) {
                copying.remove(part).cancel();
            }
        }
    }

    /** A removed dataset's files, if the site still has them, serve only for a part that has no copy, or that nobody sends. */
    private boolean canRecompute() {
        boolean rested = failedRuns < FAILED_RUNS_TO_REST
                || site.nowMillis() - failedRunMillis >= site.timing().scrubMillis();
        boolean hasAskedInVain = needed
                && failedPasses > 0
                && site.nowMillis() - neededSinceMillis >= site.timing().scrubMillis();
        return rested
                && !recomputer.isEngineGone()
                && (isLastResort || hasAskedInVain || !job.hasRemovedInput())
                && job.hasAllInputsAt(site.self());
    }

    private boolean isWorthCopying(BitSet parts) {
        return failedPasses < FAILED_PASSES_TO_RECOMPUTE && mayFitBudget(parts);
    }

    private boolean mayFitBudget(BitSet parts) {
        return !overBudget
                && copies.heaviestLoad(parts, this::costOf) <= job.budget().projectedPeerBytes();
    }

    private void copyMore() {
        while (copying.size() < PARTS_AT_ONCE && failures < FAILURES_PER_PASS && !toCopy.isEmpty()) {
            // Each pass goes on where the last one stopped, so that a few hopeless parts cannot block the rest.
            int next = toCopy.nextSetBit(lastCopied + 1);
            int part = next >= 0 ? next : toCopy.nextSetBit(0);
            lastCopied = part;
            toCopy.clear(part);
            Transfer.Want want = new Transfer.Want(
                    Fetch.newBuilder().setJobId(job.id()).setPart(part).build(),
                    StoredItem.newBuilder().setPart(storedPart(part)).build(),
                    OptionalLong.of(result.parts().get(part).getLengthBytes()),
                    Optional.of(job),
                    copies.sources(part),
                    failedPasses);
            copying.put(part, services.fetcher().fetch(want, outcome -> onCopied(part, outcome)));
        }
    }

    private void onCopied(int part, Fetcher.Outcome outcome) {
        copying.remove(part);
        if (outcome == Fetcher.Outcome.STORED) {
            copied++;
            output.gained(part);
        } else {
            failures++;
            overBudget |= outcome == Fetcher.Outcome.OVER_BUDGET;
        }
        copyMore();
        if (!copying.isEmpty()) {
            return;
        }
        if (needed && copied > 0) {
            site.incident(
                    job.id(),
                    "copied %s of the output's parts from its peers, checked against the receipt".formatted(copied));
        }
        if (copied > 0) {
            // Deletes the damaged copies that the new ones replace.
            output.sweep();
        }
        if (failures > 0) {
            failedPasses++;
            pause();
        }
        output.review();
    }

    private void recompute(BitSet parts) {
        recomputing = true;
        recomputer.recompute(job, result, parts, failure -> {
            recomputing = false;
            failure.ifPresentOrElse(this::runFailed, () -> recomputed = parts);
            // Only the scrub's word makes a part held. If it finds none, the pause keeps this from spinning.
            pause();
            awaitingScrub = true;
            output.sweep();
        });
    }
}
