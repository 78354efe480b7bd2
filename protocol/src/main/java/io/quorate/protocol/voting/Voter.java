package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.voting.VoteBatches.Sealed;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.TaskResult;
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
    private final Backoff partialStatements = new Backoff(2_000, 30_000);
    private int statedTasks;

    Voter(
            Context context,
            BoundJob job,
            JobClock clock,
            Tally tally,
            LocalResults results,
            StatementBook statements,
            Announcer announcer) {
        this.self = context.self();
        this.job = job;
        this.clock = clock;
        this.tally = tally;
        this.results = results;
        this.statements = statements;
        this.announcer = announcer;
    }

    void vote(int task) {
        Optional<TaskResult> own = results.votable(task).map(Attempt::getResult);
        if (own.isEmpty()) {
            return;
        }
        // A result that is already known to have lost would only take up room.
        if (tally.agreed(task).map(own.get()::equals).orElse(true)) {
            Sealed vote = new Sealed(task, job.seal(self, task, own.get()));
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
        announcer.dispute(task);
    }

    /**
     * Returns whether a new statement was signed.
     *
     * @param done the site has nothing left to run; until then it states its progress only now and then
     */
    boolean state(boolean done) {
        if (!tally.failures().isEmpty()) {
            return stateFailure();
        }
        if (!tally.isAllAgreed()
                || tally.conflict().isPresent()
                || results.confirmedCount() == statedTasks
                || !(done || partialStatements.isDue(clock.millis()))) {
            return false;
        }
        partialStatements.startWait(clock.millis());
        statedTasks = results.confirmedCount();
        var signed = statements.signResult(results.confirmed());
        signed.ifPresent(announcer::stateResult);
        return signed.isPresent();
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
        signed.ifPresent(announcer::stateFailure);
        return signed.isPresent();
    }
}
