package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.wire.JobProgress;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Predicate;

/**
 * Decides when a standby breaks a tie, and when it takes over. Each standby decides alone, from its
 * place in the job's order, and the worst that a wrong decision does is add work.
 */
final class Standby {
    /** With more disputed maps than this and than a quarter of all, some site will not get its reduces right. */
    private static final int TIE_BREAKS_WITHOUT_TAKEOVER = 8;

    private final Context context;
    private final BoundJob job;
    private final Tally tally;
    private final Lineup lineup;
    private final Backstop backstop;
    private final Forecast forecast;
    private final HeadStart headStart;
    private final List<String> ahead;
    private final BitSet disputedReduces = new BitSet();
    private final BitSet openDisputes = new BitSet();
    private final BitSet tiesBroken = new BitSet();

    /** @param suspects the sites whose fault the takeover seems to be */
    record Takeover(String reason, List<String> suspects) {}

    Standby(
            Context context,
            BoundJob job,
            Tally tally,
            Lineup lineup,
            Backstop backstop,
            Forecast forecast,
            HeadStart headStart) {
        this.context = context;
        this.job = job;
        this.tally = tally;
        this.lineup = lineup;
        this.backstop = backstop;
        this.forecast = forecast;
        this.headStart = headStart;
        ahead = job.order().subList(0, job.order().indexOf(context.self()));
    }

    void voted(String site, int task) {
        if (lineup.heeds(site) && backstop.voted(site, task)) {
            headStart.firstVote(task);
            forecast.firstVote(task);
        }
    }

    void dispute(int task) {
        backstop.dispute(task);
        if (task < job.layout().maps()) {
            openDisputes.set(task);
        } else {
            disputedReduces.set(task);
        }
    }

    /** The tasks to begin now, because a site ahead has gone quiet. */
    BitSet takeHeadStart() {
        long leastQuietMillis = headStart.leastQuietMillis();
        int faults = context.federation().faults();
        // If more than f peers are quiet, the fault is more likely here.
        boolean isAnotherSiteQuiet = lineup.prompt(ahead, leastQuietMillis).size() <= faults
                && lineup.prompt(context.peers(), leastQuietMillis).size()
                        >= context.peers().size() - faults;
        return headStart.advance(isAnotherSiteQuiet);
    }

    /** The disputed maps that are now this site's turn: every standby ahead has tried, or cannot. */
    BitSet takeTieBreaks() {
        BitSet turn = (BitSet) openDisputes.clone();
        standbysAhead().forEach(site -> turn.and(lineup.disputesOf(site)));
        openDisputes.andNot(turn);
        turn.stream()
                .filter(task -> tally.agreed(task).isPresent())
                .boxed()
                .toList()
                .forEach(turn::clear);
        turn.andNot(tiesBroken);
        tiesBroken.or(turn);
        return turn;
    }

    /** Adds overdue disputed maps to {@code tieBreaks}; any other overdue task is a reason to take over. */
    Optional<Takeover> takeover(StatementBook statements, BitSet tieBreaks) {
        if (lineup.present(ahead).size() < context.federation().witnesses()) {
            return because(
                    lineup.describeAbsences(ahead),
                    ahead.stream()
                            .filter(site -> lineup.absence(site).isPresent())
                            .toList());
        }
        if (!disputedReduces.isEmpty()) {
            disputedReduces.and(tally.unagreed());
        }
        List<String> standbys = standbysAhead();
        if (isCalledFor(JobProgress::getDeadlocked) || (standbys.isEmpty() && doAllInsist())) {
            return because("a reduce is still disputed after it was run again", List.of());
        }
        if (isCalledFor(JobProgress::getKeptWaiting)) {
            return because(
                    "a site finished its run an allowance ago, and still waits for its peers",
                    job.active().stream()
                            .filter(site -> !lineup.claimOf(site).getKeptWaiting())
                            .toList());
        }
        if (tiesBroken.cardinality()
                > Math.max(TIE_BREAKS_WITHOUT_TAKEOVER, job.layout().maps() / 4)) {
            return because(tiesBroken.cardinality() + " maps were disputed", List.of());
        }
        if (standbys.isEmpty() && isMostOfARoundDisputed()) {
            return because(disputedReduces.cardinality() + " reduces are disputed", List.of());
        }
        List<String> late = standbys.isEmpty() ? backstop.lateForARound(job.active()) : List.of();
        if (!late.isEmpty()) {
            return because("site " + Texts.list(late) + " is overdue with its first vote on a round", late);
        }
        if (standbys.isEmpty() && forecast.isLastMomentForStandby()) {
            return because("there is only just time left to meet the deadline if another site fails", List.of());
        }
        long shiftMillis = standbys.stream()
                .flatMap(site -> lineup.runningSinceMillis(site).stream())
                .max(Long::compare)
                .orElse(0L);
        return overdue(new Backstop.Patience(standbys.size() + 1, shiftMillis), statements, tieBreaks);
    }

    /** Whether every active site has run the same open reduce again, and kept its result. */
    private boolean doAllInsist() {
        return disputedReduces.stream()
                .limit(1)
                .anyMatch(task -> job.active().stream()
                        .allMatch(
                                site -> lineup.claimOf(site).getInsistsOnList().contains(task)));
    }

    /** That is a bad site and not a bad machine, and running them all again would only put the takeover off. */
    private boolean isMostOfARoundDisputed() {
        int count = disputedReduces.cardinality();
        return count > TIE_BREAKS_WITHOUT_TAKEOVER
                && count > job.layout().size(job.layout().roundOf(disputedReduces.nextSetBit(0))) * 3L / 4;
    }

    private Optional<Takeover> overdue(Backstop.Patience patience, StatementBook statements, BitSet tieBreaks) {
        for (OptionalInt next = backstop.takeOverdue(patience);
                next.isPresent();
                next = backstop.takeOverdue(patience)) {
            int task = next.getAsInt();
            if (task < job.layout().maps() && backstop.isDisputed(task)) {
                tieBreaks.set(task, tieBreaks.get(task) || !tiesBroken.get(task));
            } else {
                var voters = tally.ballot(task).voters();
                return because(
                        job.layout().describe(task) + " is still not agreed, with votes from " + Texts.list(voters)
                                + " only",
                        job.active().stream()
                                .filter(site -> !voters.contains(site))
                                .toList());
            }
        }
        if (backstop.areStatementsOverdue(patience)) {
            return because(
                    "every task is agreed, but statements are missing",
                    job.active().stream()
                            .filter(site -> !statements.hasStated(site))
                            .toList());
        }
        if (backstop.isIdle(patience) && awaitsAFirstVote()) {
            return because(
                    "no site has voted on a new task for " + Texts.seconds(backstop.millisWithoutProgress()),
                    List.of());
        }
        return Optional.empty();
    }

    /** Later rounds cannot be voted on yet, and a task that has a vote has a timer of its own. */
    private boolean awaitsAFirstVote() {
        BitSet unagreed = tally.unagreed();
        if (unagreed.isEmpty()) {
            return false;
        }
        int end = job.layout().end(job.layout().roundOf(unagreed.nextSetBit(0)));
        return unagreed.stream().takeWhile(task -> task < end).anyMatch(task -> !backstop.hasVote(task));
    }

    private static Optional<Takeover> because(String reason, List<String> suspects) {
        return Optional.of(new Takeover(reason, suspects));
    }

    /** Whether a site ahead claims it, and every standby ahead has tried and claims it too. */
    private boolean isCalledFor(Predicate<JobProgress> trouble) {
        return ahead.stream().filter(lineup::heeds).map(lineup::claimOf).anyMatch(trouble)
                && standbysAhead().stream().map(lineup::claimOf).allMatch(trouble);
    }

    private List<String> standbysAhead() {
        return lineup.present(ahead.subList(Math.min(job.replicas(), ahead.size()), ahead.size()));
    }
}
