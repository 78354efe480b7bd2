package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.voting.Pledger.Support;
import java.util.List;

/**
 * Finds this site's disputes, and passes on those of others.
 *
 * <p>A standby's vote always counts in the {@link Tally}. But it starts no dispute and no timer until
 * the active sites are seen to need help, or a lying standby could add a whole run to every job.
 */
final class Disputes {
    private final String self;
    private final BoundJob job;
    private final Tally tally;
    private final Lineup lineup;
    private final Voter voter;
    private final Recovery recovery;
    private final Standby standby;
    private final Findings findings;
    private boolean areStandbysSpent;
    private boolean wasStuck;

    Disputes(
            Context context,
            BoundJob job,
            Tally tally,
            Lineup lineup,
            Voter voter,
            Recovery recovery,
            Standby standby,
            Findings findings) {
        this.self = context.self();
        this.job = job;
        this.tally = tally;
        this.lineup = lineup;
        this.voter = voter;
        this.recovery = recovery;
        this.standby = standby;
        this.findings = findings;
    }

    /** Compares this site's result with the votes of the others. */
    void examine(int task) {
        Support support = voter.support(task);
        recovery.supported(task, support == Support.BLIND);
        if (support == Support.BLIND) {
            return;
        }
        if (needsASecondRun(support)) {
            recovery.reproduce(task);
        }
        if (lineup.disputesOf(self).get(task)) {
            recovery.review(task);
            return;
        }
        List<String> opponents =
                voter.opponents(task).stream().filter(lineup::heeds).toList();
        if (!opponents.isEmpty() && !lacksAVoteOfTheTie(task)) {
            findings.ofTask(
                    task,
                    "is disputed: the result of site " + self + " does not open the vote of site "
                            + Texts.list(opponents) + ".");
            voter.dispute(task);
            recovery.dispute(task);
            lineup.disputesOf(self).set(task);
            follow(task);
        } else if (!opponents.isEmpty() && support != Support.TOO_LITTLE) {
            recovery.reproduce(task);
        }
    }

    /** A second run lets this site vote without its peers. It waits while something cheaper may be on its way. */
    private boolean needsASecondRun(Support support) {
        return switch (support) {
            case TOO_LITTLE, BLIND -> false;
            case INFORMED -> standby.progress().isStuck();
            case INFORMED_FOR_GOOD -> true;
            case PERHAPS_INFORMED -> areStandbysSpent;
        };
    }

    /** Looks at this site's open tasks again when the time has come for second runs. */
    void advance() {
        boolean isStuck = standby.progress().isStuck();
        if (noticeSpentStandbys() || (isStuck && !wasStuck)) {
            tally.unagreed().stream()
                    .filter(task -> tally.ballot(task).resultsOf(self) > 0)
                    .forEach(this::examine);
        }
        wasStuck = isStuck;
    }

    /** A site that has lost its journal would have to run every open task twice, so it leaves them to the standbys first. */
    private boolean noticeSpentStandbys() {
        if (!areStandbysSpent
                && lineup.heedsStandbys()
                && (standby.progress().isBeyondEveryStandby(job.order().size())
                        || job.order().stream()
                                .skip(job.replicas())
                                .allMatch(site -> site.equals(self) || lineup.isAbsent(site) || lineup.hasRun(site)))) {
            areStandbysSpent = true;
            return true;
        }
        return false;
    }

    /** A tie-breaker's dispute calls in the next standby, and the vote that it has missed may be the one that opens. */
    private boolean lacksAVoteOfTheTie(int task) {
        return !lineup.heeds(self) && !tally.ballot(task).comparable().containsAll(job.active());
    }

    void announcedBy(String peer, int task) {
        lineup.disputesOf(peer).set(task);
        if (lineup.heeds(peer)) {
            follow(task);
        }
    }

    /** From now on, and for what the standbys have said so far. */
    void heedStandbys() {
        lineup.heedStandbys();
        tally.unagreed().stream().forEach(task -> {
            tally.ballot(task).participants().forEach(site -> standby.voted(site, task));
            examine(task);
        });
        job.order().forEach(site -> lineup.disputesOf(site).stream().forEach(this::follow));
    }

    private void follow(int task) {
        if (tally.agreed(task).isEmpty()) {
            findings.countDispute(task);
            standby.dispute(task);
        }
    }
}
