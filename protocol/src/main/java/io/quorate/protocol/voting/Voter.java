package io.quorate.protocol.voting;

import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.core.Context;
import io.quorate.protocol.voting.VoteBatches.Sealed;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Signed;
import io.quorate.protocol.wire.TaskResult;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** Says what this site computed itself, and nothing else: its votes, its disputes and its statements. */
final class Voter {
    private final String self;
    private final BoundJob job;
    private final JobClock clock;
    private final Tally tally;
    private final LocalResults results;
    private final StatementBook statements;
    private final Announcer announcer;
    private final PartCheck parts;
    private final Backoff partialStatements = new Backoff(2_000, 30_000);
    private BitSet stated = new BitSet();

    Voter(
            Context context,
            BoundJob job,
            JobClock clock,
            Tally tally,
            LocalResults results,
            StatementBook statements,
            Announcer announcer,
            PartCheck parts) {
        this.self = context.self();
        this.job = job;
        this.clock = clock;
        this.tally = tally;
        this.results = results;
        this.statements = statements;
        this.announcer = announcer;
        this.parts = parts;
    }

    void vote(int task) {
        Optional<TaskResult> own = results.votable(task).map(Attempt::getResult);
        if (own.isEmpty()) {
            return;
        }
        // A result that is already known to have lost would only take up room.
        if (tally.agreed(task).map(own.get()::equals).orElse(true)) {
            Sealed vote = new Sealed(job.jobTask(task), job.seal(self, task, own.get()));
            if (tally.add(task, new Ballot.Vote(self, vote.seal(), Optional.empty()))) {
                announcer.vote(vote);
            }
        }
        tally.propose(self, task, own.get());
    }

    /** The sites whose votes on an unsettled task do not open with this site's result. */
    List<String> opponents(int task) {
        if (tally.settled(task).isPresent()) {
            return List.of();
        }
        return results.votable(task).stream()
                .flatMap(attempt -> tally.ballot(task).against(attempt.getResult()).stream())
                .filter(site -> !site.equals(self))
                .toList();
    }

    void dispute(int task) {
        announcer.dispute(job.jobTask(task));
    }

    /**
     * Signs for a failure at once, and has the store checked if there is more to say of the result.
     * Returns whether a new statement was signed.
     *
     * @param done the site has nothing left to run; until then it states its progress only now and then
     */
    boolean state(boolean done) {
        if (!tally.failures().isEmpty()) {
            return stateFailure();
        }
        if (tally.isAllAgreed()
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
    boolean stateResult(PartCheck.Answer answer, CounterTotals.Checked counters) {
        stated = (BitSet) answer.asked().clone();
        stated.andNot(answer.lost());
        Optional<Signed> signed =
                tally.conflict().isEmpty() ? statements.signResult(stated, counters) : Optional.empty();
        signed.ifPresent(statement -> announcer.stateResult(job.stripe(), statements.ownResult()));
        return signed.isPresent();
    }

    /** Returns whether a new statement was signed. */
    boolean stateTooManyCounters() {
        Optional<Signed> signed = statements.signTooManyCounters();
        signed.ifPresent(statement -> announcer.stateFailure(job.stripe(), statement));
        return signed.isPresent();
    }

    /** The task's part is lost, so the store must be asked for it again. */
    void forget(int task) {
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
                .flatMap(statements::signFailure);
        signed.ifPresent(statement -> announcer.stateFailure(job.stripe(), statement));
        return signed.isPresent();
    }
}
