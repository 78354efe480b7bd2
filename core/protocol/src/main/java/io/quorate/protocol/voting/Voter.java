package io.quorate.protocol.voting;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.core.Invariant;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.FailureTexts;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.TaskRanges;
import io.quorate.protocol.job.Trust;
import io.quorate.protocol.job.VotingContext;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.recovery.CounterTotals;
import io.quorate.protocol.recovery.LocalResults;
import io.quorate.protocol.recovery.TaskState;
import io.quorate.protocol.tally.Ballot;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Reveal;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Says what this site computed itself, and nothing else: its pledges, votes, disputes and statements. */
public final class Voter {
    public enum Said {
        NOTHING,
        SOMETHING,
        /** No other pledge of the round waits for the same step, so a peer may be waiting for this one. */
        THE_LAST_OF_A_ROUND
    }

    private final String self;
    private final BoundStripe job;
    private final JobClock clock;
    private final Tally tally;
    private final LocalResults results;
    private final CertificateBuilder statements;
    private final Announcer announcer;
    private final PartCheck parts;
    private final Pledger pledger;
    private final Trust trust;
    private final FailureTexts failureTexts;
    private final int witnesses;

    /** The tasks with a pledge that is compared with no other, and those with a pledge and no vote. */
    private final BitSet uncompared = new BitSet();

    private final BitSet unvoted = new BitSet();

    /** The parts for which this site has voted because peers have the same. */
    private final BitSet secondedParts = new BitSet();

    private final Backoff partialStatements = new Backoff(2_000, 30_000);
    private BitSet stated = new BitSet();

    public Voter(
            VotingContext site,
            BoundStripe job,
            JobClock clock,
            Tally tally,
            LocalResults results,
            CertificateBuilder statements,
            Announcer announcer,
            PartCheck parts,
            Pledger pledger) {
        this.self = site.context().self();
        this.trust = site.trust();
        this.failureTexts = site.failureTexts();
        this.witnesses = site.context().federation().witnesses();
        this.pledger = pledger;
        this.job = job;
        this.clock = clock;
        this.tally = tally;
        this.results = results;
        this.statements = statements;
        this.announcer = announcer;
        this.parts = parts;
    }

    /**
     * Pledges this site's result, and votes for it once a liar can no longer turn an error into an agreement: when f peers
     * have the result too, or this site has reproduced it, or it is agreed. A failure is voted at once, since it has
     * been reproduced and anyone can guess it.
     */
    public Said vote(int task) {
        Optional<TaskResult> own = results.votable(task).map(Attempt::getResult);
        if (own.isEmpty()) {
            return Said.NOTHING;
        }
        TaskResult result = own.get();
        checkIsOwn(task, result);
        Optional<TaskResult> agreed = tally.agreed(task);
        // A result that is already known to have lost would only take up room.
        boolean isSure = agreed.map(result::equals).orElse(true);
        Said said = Said.NOTHING;
        if (agreed.isEmpty() && !Tally.isFailure(result)) {
            if (pledger.pledge(task, result)) {
                uncompared.set(task);
                unvoted.set(task);
                said = Said.SOMETHING;
            }
            if (pledger.confirm(task, result)) {
                said = finish(uncompared, task);
            }
            isSure = hasVotedFor(task, result)
                    || results.state(task).isReproduced(trust)
                    || pledger.isSupported(task, result);
        }
        if (isSure && cast(task, job.seal(self, task, result))) {
            said = finish(unvoted, task);
            int part = task - job.layout().first(job.layout().lastRound());
            if (part >= 0) {
                secondedParts.set(
                        part, !Tally.isFailure(result) && !results.state(task).isReproduced(trust));
            }
            Ballot ballot = tally.ballot(task);
            if (agreed.isPresent() && ballot.supporters(result).size() <= witnesses) {
                // It was agreed as part of a range, so a site that got the range wrong does not know the result yet.
                announcer.reveal(
                        Reveal.newBuilder()
                                .setTask(job.idOf(task).number())
                                .setResult(result)
                                .build(),
                        ballot.holdersOf(result));
            }
        }
        tally.propose(self, task, result);
        return said;
    }

    /**
     * Whether this site has pledged results for the open task before, and now has one that no site is known to have. Peers
     * see what follows from the answer, so it must not confirm one of a liar's many guesses.
     */
    public boolean hasYetAnotherResult(int task) {
        Ballot ballot = tally.ballot(task);
        return tally.agreed(task).isEmpty()
                && ballot.resultsOf(self) >= Ballot.VOTES_THAT_SHOW_RANDOMNESS
                && results.votable(task)
                        .map(Attempt::getResult)
                        .filter(result -> !Tally.isFailure(result)
                                && ballot.comparable().stream()
                                        .noneMatch(site -> pledger.isKnownAt(site, task, result)))
                        .isPresent();
    }

    private void checkIsOwn(int task, TaskResult result) {
        TaskState state = results.state(task);
        Invariant.VOTES_ONLY_FOR_OWN_WORK.check(
                state.latest()
                        .filter(results::readAgreedInput)
                        .map(Attempt::getResult)
                        .equals(Optional.of(result)),
                "it has no such result for %s of job %s",
                job.idOf(task),
                job.id());
        Invariant.NO_FALSE_FAILURE.check(
                !Tally.isFailure(result) || state.timesFailedAlike() >= LocalResults.FAILURES_BEFORE_VOTE,
                "%s of job %s has not failed often enough",
                job.idOf(task),
                job.id());
    }

    private Said finish(BitSet waiting, int task) {
        waiting.clear(task);
        StageGraph layout = job.layout();
        int round = layout.roundOf(task);
        int next = waiting.nextSetBit(layout.first(round));
        return next < 0 || next >= layout.end(round) ? Said.THE_LAST_OF_A_ROUND : Said.SOMETHING;
    }

    private boolean hasVotedFor(int task, TaskResult result) {
        ByteString seal = job.seal(self, task, result);
        return tally.ballot(task).votesOf(self).stream()
                .anyMatch(vote -> vote.seal().equals(seal));
    }

    /** Returns whether the vote is new. */
    boolean voteForRange(int range, TaskResult result, List<TaskResult> ofItsTasks) {
        boolean isNew = cast(range, job.seal(self, range, result));
        Invariant.VOTES_ONLY_FOR_OWN_WORK.check(
                !isNew || TaskRanges.combine(ofItsTasks).equals(result),
                "its results do not add up to that of range %s of job %s",
                job.idOf(range),
                job.id());
        return isNew;
    }

    private boolean cast(int task, ByteString seal) {
        boolean isNew = tally.add(task, new Ballot.Vote(self, seal, Optional.empty()));
        if (isNew) {
            announcer.vote(job.idOf(task), seal);
        }
        return isNew;
    }

    /** The task is agreed. Standbys cannot compare pledges, so a site that pledged another result tells them that it lost. */
    public void agreed(int task, TaskResult result) {
        uncompared.clear(task);
        unvoted.clear(task);
        Ballot ballot = tally.ballot(task);
        if (ballot.votesOf(self).isEmpty() && !ballot.pledges().of(self).isEmpty() && !ballot.matches(self, result)) {
            cast(task, Digests.concession(self, job.key(), job.idOf(task).number()));
        }
        vote(task);
    }

    /** Whether f peers have this site's result for an unsettled task. */
    public boolean isSupported(int task) {
        return openResult(task).filter(own -> pledger.isSupported(task, own)).isPresent();
    }

    /**
     * Whether f+1 sites are known to have all of the stripe's results, and this site computes them too. Its intent can then
     * travel beside the last votes, or beside a takeover. Any sooner the job may yet stall, and a site that then lost its disk
     * would wait for ever for copies of the stripe.
     */
    public boolean expectsToSign() {
        StageGraph layout = job.layout();
        return secondedParts.cardinality() == layout.size(layout.lastRound())
                || (tally.isAllAgreed() && !results.confirmed().isEmpty());
    }

    /** Whether a comparison that is under way may still show that a peer has it. */
    public boolean awaitsConfirmation(int task) {
        return openResult(task)
                .filter(own -> tally.ballot(task).pledges().awaitsConfirmation(own))
                .isPresent();
    }

    private Optional<TaskResult> openResult(int task) {
        return results.votable(task)
                .map(Attempt::getResult)
                .filter(result -> tally.settled(task).isEmpty() && !Tally.isFailure(result));
    }

    /**
     * The sites that have shown another result for an unsettled task than this site's. One that has since changed its mind
     * stays among them until this site has voted, since it may have guessed. So does one that has spent its guesses, whatever
     * it has said: a dispute must not tell it whether one more was right.
     */
    public List<String> opponents(int task) {
        Optional<TaskResult> own = results.votable(task).map(Attempt::getResult);
        if (own.isEmpty() || tally.settled(task).isPresent()) {
            return List.of();
        }
        Ballot ballot = tally.ballot(task);
        return ballot.participants().stream()
                .filter(site -> !site.equals(self))
                .filter(site -> ballot.contradicts(site, own.get()) || isUnheard(site, task, own.get()))
                .filter(site -> !ballot.matches(site, own.get()) || !hasVotedFor(task, own.get()))
                .toList();
    }

    private boolean isUnheard(String peer, int task, TaskResult own) {
        return !Tally.isFailure(own) && pledger.hasSpentItsGuesses(peer, task) && !pledger.isKnownAt(peer, task, own);
    }

    public void dispute(int task) {
        announcer.dispute(job.idOf(task));
    }

    /**
     * Signs for a failure at once, and has the store checked if there is more to say of the result.
     * Returns whether a new statement was signed.
     *
     * @param done the site has nothing left to run; until then it states its progress only now and then
     */
    public boolean state(boolean done) {
        if (!tally.failures().isEmpty()) {
            return stateFailure();
        }
        if (tally.knowsAllResults()
                && tally.conflict().isEmpty()
                && !results.lacksCounters()
                && parts.mayAsk()
                && (done || partialStatements.isDue(clock.millis()))
                && !results.confirmed().equals(stated)) {
            partialStatements.startWait(clock.millis());
            parts.ask(results.confirmed(), statements.parts());
        }
        return false;
    }

    /** Signs for what the store has just been seen to hold. Returns whether that said anything new. */
    public boolean stateResult(PartCheck.Answer answer, CounterTotals.Checked counters) {
        stated = (BitSet) answer.asked().clone();
        stated.andNot(answer.lost());
        Invariant.VOTES_ONLY_FOR_OWN_WORK.check(
                stated.stream().allMatch(results::hasEverConfirmed),
                "it has not computed all that it would sign for in stripe %s of job %s",
                job.stripe(),
                job.id());
        Optional<Signed> signed =
                tally.conflict().isEmpty() ? statements.signResult(stated, counters) : Optional.empty();
        signed.ifPresent(statement -> announcer.stateResult(job.stripe(), statements.ownResult()));
        return signed.isPresent();
    }

    /** Returns whether a new statement was signed. */
    public boolean stateTooManyCounters() {
        Optional<Signed> signed = statements.signTooManyCounters();
        signed.ifPresent(statement -> announcer.stateFailure(job.stripe(), statement));
        return signed.isPresent();
    }

    /** The task's part is lost, so the store must be asked for it again. */
    public void forget(int task) {
        stated.clear(task);
    }

    private boolean stateFailure() {
        var signed = tally.failures().entrySet().stream()
                .flatMap(
                        failure -> results
                                .votable(failure.getKey())
                                .filter(attempt -> attempt.getResult().equals(failure.getValue()))
                                .stream())
                .findFirst()
                .map(attempt -> failureTexts.restore(job, attempt))
                .flatMap(statements::signFailure);
        signed.ifPresent(statement -> announcer.stateFailure(job.stripe(), statement));
        return signed.isPresent();
    }
}
