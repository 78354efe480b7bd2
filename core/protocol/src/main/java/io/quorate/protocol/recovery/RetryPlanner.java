package io.quorate.protocol.recovery;

import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.IncidentRecorder;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.Texts;
import io.quorate.protocol.job.Trust;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.FailureKind;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * Decides which tasks this site's engine runs. One rule: redo any task whose result, or whose
 * consumed input, differs from the agreed one.
 *
 * <p>A task has three states, each with its table: in {@link DisputedTasks}, {@link FailingTasks} and {@link StuckTasks}. When
 * anything about a wanted task changes, it is reviewed, and the first row that fits decides:
 *
 * <pre>
 * its last attempt met trouble          redo it after a pause
 * it has no output here                 run it
 * it read other input than the agreed   run it once the round before is right here
 * its machine is distrusted             run it again, once
 * it is agreed                          redo it unless its output is the agreed one
 * it failed                             redo it until it has failed three times alike; then it is stuck
 * it is disputed                        redo it, unless f peers have its result or a standby will break the tie
 * </pre>
 *
 * After two redos a task is stuck. {@link RetryPledgeLimiter} decides which of its later results the peers are told.
 */
public final class RetryPlanner {

    /** So many disputed maps, and one in so many on top, may be the work of one bad machine. */
    public static final int FEW_TIES = 8;

    private static final int REDOS_BEFORE_STUCK = LocalResults.FAILURES_BEFORE_VOTE - 1;
    private static final int REDOS_BEFORE_IGNORING_QUARANTINE = REDOS_BEFORE_STUCK + 3;

    private final BoundStripe job;
    private final StageGraph layout;
    private final Federation federation;
    private final JobClock clock;
    private final Tally tally;
    private final LocalResults results;
    private final EngineRequests engine;
    private final IncidentRecorder incidents;
    private final Trust trust;
    private final BitSet wanted = new BitSet();
    private final BitSet toReview = new BitSet();
    private final DisputedTasks disputed;
    private final FailingTasks failing;
    private final StuckTasks stuck;

    /** The open tasks whose result f peers have too, or may be about to confirm. They are not run again. */
    private final BitSet supported = new BitSet();

    /** The tasks that {@link #hasHungTwice} held for when they were last retried. */
    private final BitSet hung = new BitSet();

    /** The stuck tasks that were no reason to step aside, and have not changed since. Every step asks for such a reason. */
    private final BitSet harmless = new BitSet();

    /** The maps that are to run again before they are pledged, until the engine has answered. */
    private final BitSet distrusted = new BitSet();

    private boolean isPutOff;

    public RetryPlanner(
            BoundStripe job,
            Federation federation,
            JobClock clock,
            Tally tally,
            LocalResults results,
            EngineRequests engine,
            IncidentRecorder incidents,
            Trust trust) {
        this.trust = trust;
        this.job = job;
        this.layout = job.layout();
        this.federation = federation;
        this.clock = clock;
        this.tally = tally;
        this.results = results;
        this.engine = engine;
        this.incidents = incidents;
        disputed = new DisputedTasks(layout.maps());
        failing = new FailingTasks(clock);
        stuck = new StuckTasks(clock);
    }

    /** What is wanted only grows: no suspicion ever stops a run. */
    public void want(BitSet tasks) {
        BitSet added = (BitSet) tasks.clone();
        added.andNot(wanted);
        wanted.or(added);
        toReview.or(added);
    }

    /**
     * While another stripe has the scratch disks, nothing is asked for. Afterwards everything is: a report that came meanwhile
     * may be of an output that the engine has since dropped.
     */
    public void setPutOff(boolean isPutOff) {
        if (this.isPutOff && !isPutOff) {
            engineReplaced();
        }
        this.isPutOff = isPutOff;
    }

    public boolean isWanted(int task) {
        return wanted.get(task);
    }

    public boolean wantsAnything() {
        return !wanted.isEmpty();
    }

    /** Whether this site has reduces to run, and has confirmed them all; and the maps too, if it needs their counters. */
    public boolean isDone() {
        if (!tally.isAllAgreed() || wanted.length() <= layout.maps() || results.lacksCounters()) {
            return false;
        }
        BitSet left = (BitSet) wanted.clone();
        left.andNot(results.confirmed());
        return left.nextSetBit(layout.maps()) < 0;
    }

    /**
     * Whether the engine has given a result, right or wrong, for each wanted reduce of the last round that has any. A standby
     * wants none of a round that has its statements.
     */
    public boolean hasRunLastRound() {
        if (wanted.length() <= layout.maps()) {
            return false;
        }
        int first = layout.first(layout.roundOf(wanted.length() - 1));
        return wanted.get(first, layout.tasks()).stream()
                .allMatch(index -> results.state(first + index).latest().isPresent());
    }

    public void review(int task) {
        toReview.set(task);
        harmless.clear(task);
    }

    public void reviewRound(int round) {
        toReview.set(layout.first(round), layout.end(round));
        harmless.clear(layout.first(round), layout.end(round));
    }

    /** The engine repeats its reports, and computes only the tasks whose outputs it has lost. */
    public void addCountersAgain() {
        incidents.ofJob("The counters of" + (job.inWords().isEmpty() ? " the job" : job.inWords())
                + " do not fit the agreed results here, and are added up again.");
        results.counters().clear();
        toReview.or(wanted);
    }

    /** A peer's confirmation or vote does not match this site's result. */
    public void dispute(int task) {
        disputed.onDispute(task);
        review(task);
    }

    /** The machine that made this map has since lost a vote. */
    public void distrust(int task) {
        distrusted.set(task);
        review(task);
    }

    public boolean distrustsAnyOf(int firstTask, int endTask) {
        int next = distrusted.nextSetBit(firstTask);
        return next >= 0 && next < endTask;
    }

    public void supported(int task, boolean isSupported) {
        if (supported.get(task) && !isSupported) {
            review(task);
        }
        supported.set(task, isSupported);
    }

    /** The stripe is stuck. */
    public void stopAwaitingTieBreaks() {
        toReview.or(disputed.onStripeStuck());
    }

    public void agreed(int task) {
        boolean wasDisputed = disputed.contains(task);
        disputed.onAgreed(task, engine.isUnanswered(task));
        if (wasDisputed) {
            firstDisputedReduces().forEach(this::review);
        }
        if (stuck.contains(task) && results.matches(task)) {
            if (stuck.wasChangedByProbe(task)) {
                // Sites that were mended together probe in step, so each has its result before the other's vote.
                releaseStuck();
            } else {
                // This site may have been right all along, so it takes a probe of its own to release the rest.
                stuck.probeSoon();
            }
        }
        stuck.onAgreed(task);
        results.state(task).resetRedos();
        review(task);
    }

    /**
     * The engine has reported an attempt.
     *
     * @param endsTrouble the task has got further than before, which a rerun that takes turns with a bad machine has not
     */
    public void answered(Attempt attempt, boolean endsTrouble) {
        int task = attempt.getTask();
        engine.answered(task);
        distrusted.clear(task);
        stuck.onAnswer(task);
        disputed.onAnswer(task);
        failing.onAnswer(attempt);
        review(task);
        if (attempt.hasTrouble()) {
            return;
        }
        if (stuck.contains(task) && (endsTrouble || results.matches(task))) {
            releaseStuck();
        } else {
            stuck.onResult(task, results.state(task).timesAlike());
        }
    }

    public void releaseStuck() {
        tryAgain(stuck.release(), task -> true);
    }

    /** The coordinator can read the input. Whether the machines can, a probe has to show, so their failures still count. */
    public void inputRepaired() {
        tryAgain(stuck.onInputRepaired(), task -> !hasMetDamagedInput(task));
    }

    private boolean hasMetDamagedInput(int task) {
        return results.state(task)
                .trouble()
                .filter(attempt -> attempt.getTrouble().hasDamagedInput())
                .isPresent();
    }

    private void tryAgain(BitSet tasks, IntPredicate getsRedosBack) {
        tasks.stream().filter(getsRedosBack).forEach(task -> results.state(task).resetRedos());
        toReview.or(tasks);
    }

    public void engineReplaced() {
        engine.connectionLost();
        distrusted.clear();
        results.forgetOutputs();
        failing.onEngineReplaced();
        harmless.clear();
        toReview.or(wanted);
    }

    /**
     * Asks for the tasks that need a run now, and for a probe if one is due.
     *
     * @param isHelpUnderWay whether a standby will soon break the ties, so that no disputed task needs a probe
     */
    public void askEngine(BooleanSupplier isHelpUnderWay) {
        if (isPutOff) {
            return;
        }
        failing.resume(this::review);
        if (!toReview.isEmpty() && !isDone()) {
            toReview.and(wanted);
            toReview.stream()
                    .filter(task -> !engine.isUnanswered(task) && !failing.isPaused(task))
                    .forEach(this::decide);
            toReview.clear();
        }
        if (stuck.isProbeDue() && !isDone()) {
            stuck.onProbe();
            if (disputed.contains(stuck.next(0)) && isHelpUnderWay.getAsBoolean()) {
                return;
            }
            probe(stuck.next(0));
            stuck.all().stream()
                    .filter(task -> tally.settled(task).isEmpty())
                    .findFirst()
                    .ifPresent(this::probe);
        }
    }

    private void decide(int task) {
        TaskState state = results.state(task);
        Optional<Attempt> latest = state.latest();
        if (state.trouble().isPresent()) {
            // Damaged input stays damaged until it is repaired, which a probe shows.
            redo(task, !hasMetDamagedInput(task) || stuck.isReleased(task));
        } else if (latest.isEmpty()) {
            engine.ask(task, false, List.of());
        } else if (!results.readAgreedInput(latest.get())) {
            followUpstream(task);
        } else if (distrusted.get(task) && tally.agreed(task).isEmpty()) {
            engine.ask(task, true, state.suspects());
        } else if (tally.agreed(task).isPresent()) {
            if (!results.matches(task)) {
                redo(task, true);
            } else if (results.counters().awaits(task)) {
                engine.ask(task, false, List.of());
            }
        } else if (results.votable(task).isEmpty()) {
            hung.set(task, hasHungTwice(task));
            redo(task, true);
        } else if (Tally.isFailure(latest.get().getResult())) {
            // Voted. If too few others fail alike, the cause may be here, and may pass.
            redo(task, false);
        } else if (!supported.get(task) && !awaitsTieBreak(task)) {
            settleDoubt(task, state);
        }
    }

    private void settleDoubt(int task, TaskState state) {
        if (disputed.contains(task)
                && (task < layout.maps() || firstDisputedReduces().anyMatch(first -> first == task))) {
            // After the same result twice, it is the other site's turn to change its mind,
            // unless a probe has just shown that this site is mended.
            disputed.onRedo(task, state.redos() == 0);
            redo(task, state.timesAlike() < 2 || state.redos() == 0);
        }
    }

    /** The others wait until these are agreed. If a site spoils every reduce, a standby settles them all before that. */
    private IntStream firstDisputedReduces() {
        return disputed.reduces().limit(Math.max(2, layout.reduces() / FEW_TIES));
    }

    private void followUpstream(int task) {
        if (!results.roundMatches(layout.roundOf(task) - 1)) {
            return;
        }
        if (results.state(task).firstAskForAgreedInput()) {
            engine.ask(task, false, List.of());
        } else {
            redo(task, true);
        }
    }

    /**
     * A standby can run a map alone, so a disputed map waits for its result. A reduce would need every map. A few kept maps
     * do not wait: the reducers are about to start, and would have read the wrong output before the tie was broken.
     */
    private boolean awaitsTieBreak(int task) {
        boolean isKept = results.state(task).latest().filter(Attempt::getReused).isPresent();
        return disputed.awaitsTieBreak(task)
                && !(isKept && disputed.areAtMost(FEW_TIES))
                && tally.ballot(task).comparable().size() <= federation.witnesses();
    }

    private void redo(int task, boolean worthwhileNow) {
        if (stuck.contains(task)) {
            return;
        }
        if (worthwhileNow && results.state(task).redos() < REDOS_BEFORE_STUCK) {
            runAgain(task);
        } else {
            stuck.add(task);
            harmless.clear(task);
        }
    }

    private void probe(int task) {
        if (!engine.isUnanswered(task)) {
            if (results.state(task).redos() >= REDOS_BEFORE_IGNORING_QUARANTINE) {
                incidents.machinesExhausted(task, results.state(task).machinesTried());
            }
            results.state(task).beginProbing();
            runAgain(task);
        }
    }

    private void runAgain(int task) {
        TaskState state = results.state(task);
        boolean wrong = state.latest().filter(results::readAgreedInput).isPresent() && !results.matches(task);
        if (wrong && state.redos() == 0) {
            incidents.ofTask(
                    task, "is run again, if possible on another machine than " + Texts.list(state.suspects()) + ".");
        }
        state.countRedo();
        // Where the suspects are all that is left, the machines take turns.
        List<String> suspects = state.suspects();
        engine.ask(
                task,
                wrong,
                suspects.size() < 2 || trust.hasMachineBeside(suspects) ? suspects : suspects.subList(0, 1));
    }

    /** Why a standby should take this site's place: it keeps losing a vote, or cannot run a task. */
    public Optional<WithdrawalReason> reasonToStepAside() {
        if (engine.suspension().isPresent() && needsEngine() && !clock.isPaused()) {
            return engine.suspension().map(WithdrawalReason.CannotServe::new);
        }
        BitSet changed = stuck.all();
        changed.andNot(harmless);
        for (int task = changed.nextSetBit(0); task >= 0; task = changed.nextSetBit(task + 1)) {
            Optional<Attempt> trouble = results.state(task).trouble();
            if (trouble.isPresent() && !trouble.get().getTrouble().hasDamagedInput() && !hasOpenOutput(task)) {
                return Optional.of(new WithdrawalReason.CannotRun(
                        job.idOf(task), trouble.get().getTrouble().getDescription()));
            }
            if (trouble.isEmpty() && tally.agreed(task).isPresent()) {
                return Optional.of(new WithdrawalReason.KeepsLosing(job.idOf(task)));
            }
            harmless.set(task);
        }
        return hung.stream()
                .filter(this::hasHungTwice)
                .<WithdrawalReason>mapToObj(task -> new WithdrawalReason.TaskHangs(job.idOf(task)))
                .findFirst();
    }

    /** Each try takes the whole task limit, and 2f+1 sites must have theirs, so the standbys should not wait for the last. */
    private boolean hasHungTwice(int task) {
        TaskState state = results.state(task);
        return state.timesFailedAlike() >= 2
                && state.latest().orElseThrow().getResult().getFailure() == FailureKind.FAILURE_KIND_HANG;
    }

    /** Such a task is only run again to settle a dispute. A site would step aside and back as its machines took turns. */
    private boolean hasOpenOutput(int task) {
        return tally.agreed(task).isEmpty()
                && results.votable(task)
                        .filter(attempt -> !Tally.isFailure(attempt.getResult()))
                        .isPresent();
    }

    /**
     * Whether this site's run has come as far as it can alone: it waits for another stripe's certificate, the job has too
     * many counters, or a task gives no output and is not being tried again.
     */
    public boolean isBlocked() {
        return isPutOff
                || results.counters().seemTooLarge()
                || failing.all().stream().anyMatch(task -> stuck.contains(task) || !engine.isUnanswered(task));
    }

    /**
     * Whether nothing but disputed tasks, which are run again, keeps the engine from its next round or its end. A liar can
     * keep that up for as long as it has tasks to dispute.
     */
    public boolean isHeldUpByRedos() {
        BitSet redone = disputed.redone();
        return !redone.isEmpty() && engine.isAnsweredBelow(layout.end(layout.roundOf(redone.nextSetBit(0))), redone);
    }

    /** Whether the last round is a single task, and the engine has run the round before it. */
    public boolean hasOneTaskLeftAtMost() {
        int last = layout.lastRound();
        return layout.size(last) == 1
                && engine.isRoundAnswered(last - 1)
                && results.state(layout.first(last - 1)).latest().isPresent();
    }

    /** Whether the engine owes an answer for a task that is not stuck. */
    public boolean awaitsEngine() {
        return !engine.isAnsweredBelow(layout.tasks(), stuck.all());
    }

    public boolean hasStuckTask() {
        return !stuck.isEmpty();
    }

    public boolean isStuck(int task) {
        return stuck.contains(task);
    }

    public boolean isFirstOutput(Attempt attempt) {
        return attempt.hasResult()
                && !Tally.isFailure(attempt.getResult())
                && results.state(attempt.getTask()).latest().isEmpty();
    }

    /** Whether a task has met a full scratch disk although it was tried on several machines. */
    public boolean lacksScratch() {
        return stuck.all().intersects(failing.lackingScratch()) && !isDone();
    }

    public boolean needsEngine() {
        return (!failing.all().isEmpty() || !engine.isAnsweredBelow(layout.tasks(), new BitSet())) && !isDone();
    }

    /** Whether the engine has tasks that it can be expected to finish. */
    public boolean isAtWork() {
        return awaitsEngine() && !isBlocked();
    }

    public boolean isRedoing() {
        return disputed.isRedoing();
    }

    /** The lowest reduce, if any, that is still disputed after it was run again. */
    public List<Integer> insistsOn() {
        return disputed.reduces().filter(this::wasRedoneInVain).limit(1).boxed().toList();
    }

    private boolean wasRedoneInVain(int task) {
        TaskState state = results.state(task);
        return !supported.get(task) && (state.timesAlike() > 1 || state.hasWavered());
    }
}
