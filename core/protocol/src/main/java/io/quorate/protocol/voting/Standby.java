package io.quorate.protocol.voting;

import static com.google.common.base.Preconditions.checkState;

import io.quorate.protocol.core.Context;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * This site's role in one stripe. {@link Takeovers} decides when it changes.
 *
 * <pre>
 * ACTIVE       from the binding on, and never anything else
 * WAITING      to HEAD_START   on a first sign of trouble at a site ahead
 *              to TAKEN_OVER   on a firm sign
 * HEAD_START   to WAITING      when the sign has passed
 *              to TAKEN_OVER   on a firm sign, or when the head start is used up
 * TAKEN_OVER   is journaled, and never left
 * </pre>
 *
 * A standby that has not taken over also breaks ties: it runs a disputed map alone. Nothing begins once the stripe has ended.
 */
final class Standby {
    enum State {
        ACTIVE,
        WAITING,
        HEAD_START,
        TAKEN_OVER
    }

    /** So many disputed maps, and one in so many on top, may be the work of one bad machine. */
    static final int FEW_TIES = 8;

    private final String self;
    private final BoundJob job;
    private final Tally tally;
    private final Lineup lineup;
    private final Progress progress;
    private final Recovery recovery;
    private final StatementBook statements;
    private final Findings findings;
    private final Forecast forecast;
    private final Milestones milestones;
    private final HeadStart headStart;
    private final BitSet disputedMaps = new BitSet();
    private final BitSet openTies = new BitSet();
    private State state;

    Standby(
            Context context,
            BoundJob job,
            boolean wasRunning,
            JobClock clock,
            Tally tally,
            Lineup lineup,
            Recovery recovery,
            StatementBook statements,
            Findings findings) {
        self = context.self();
        this.job = job;
        this.tally = tally;
        this.lineup = lineup;
        this.statements = statements;
        progress = new Progress(job, clock, tally);
        this.recovery = recovery;
        this.findings = findings;
        forecast = new Forecast(job, clock);
        milestones = new Milestones(job, clock);
        headStart = new HeadStart(clock, job.layout().maps(), context.timing().heartbeatMillis());
        state = job.active().contains(self) ? State.ACTIVE : wasRunning ? State.TAKEN_OVER : State.WAITING;
    }

    void voted(String site, int task) {
        if (progress.count(site, task) && site.equals(self)) {
            progress.moved();
        }
        if (lineup.heeds(site) && progress.begin(task)) {
            headStart.firstVote(task);
            forecast.firstVote(task);
        }
    }

    void dispute(int task) {
        if (task < job.layout().maps() && !disputedMaps.get(task)) {
            disputedMaps.set(task);
            openTies.set(task);
        }
    }

    /** Whether its disputes are too many to be one machine's, or have made a site run a task again. */
    boolean isContested() {
        return lineup.hasRedone() || hasManyTies();
    }

    boolean hasManyTies() {
        return disputedMaps.cardinality() > FEW_TIES + job.layout().maps() / FEW_TIES;
    }

    /**
     * Runs the disputed maps that are now this site's turn: every standby ahead has tried, or cannot. Many of them would
     * slow the site's own stripes as a takeover would, so they wait likewise.
     */
    void breakTies(List<String> order, boolean hasOwnWork) {
        if (openTies.isEmpty() || (hasOwnWork && hasManyTies())) {
            return;
        }
        BitSet turn = (BitSet) openTies.clone();
        standbysAhead(order).forEach(site -> turn.and(lineup.disputesOf(site)));
        openTies.andNot(turn);
        turn.and(tally.unagreed());
        turn.stream().forEach(task -> findings.ofTask(task, "is run at standby site " + self + " to break the tie."));
        recovery.want(turn);
    }

    void keepWaiting() {
        transitionTo(State.WAITING);
    }

    /**
     * Returns whether the head start is used up. Stripes share a scan only if most of their maps are asked for at once,
     * so a head start that stands for several stripes ends early.
     */
    boolean startEarly(int stripes) {
        transitionTo(State.HEAD_START);
        int limit = job.layout().maps() / (stripes == 1 ? 1 : 4);
        BitSet maps = headStart.next(progress.votesOf(self), limit);
        if (maps.get(0)) {
            findings.ofJob("Site " + self + " begins a few tasks, in case it has to take over" + job.inWords() + ".");
        }
        recovery.want(maps);
        return headStart.isUsedUp(progress.votesOf(self), limit);
    }

    void takeOver(Suspicion suspicion, boolean mayBlame) {
        checkState(
                job.order().containsAll(suspicion.suspects())
                        && !suspicion.suspects().contains(self),
                "site %s cannot replace %s",
                self,
                suspicion.suspects());
        transitionTo(State.TAKEN_OVER);
        milestones.takenOver(suspicion.sign());
        findings.takeover(self, suspicion, lineup.describeAbsences(suspicion.suspects()));
        if (mayBlame) {
            suspicion.suspects().forEach(suspect -> findings.demerit(suspect, "had to be replaced"));
        }
    }

    private void transitionTo(State next) {
        checkState(isStandingBy(), "stripe %s of %s cannot go from %s to %s", job.stripe(), job.id(), state, next);
        state = next;
    }

    boolean isStandingBy() {
        return !isRunning() && !progress.hasEnded();
    }

    /** Whether this site runs the whole stripe. */
    boolean isRunning() {
        return state == State.ACTIVE || state == State.TAKEN_OVER;
    }

    /** The active sites that owe a vote that a peer has cast, or their statement. */
    List<String> sitesThatHoldItUp() {
        return job.active().stream()
                .filter(site -> tally.isAllAgreed() ? !statements.hasStated(site) : progress.isBehind(site))
                .toList();
    }

    boolean hasOwnWork() {
        return state == State.ACTIVE && !lineup.claimOf(self).getHasRun();
    }

    boolean isActive() {
        return state == State.ACTIVE;
    }

    boolean hasTakenOver() {
        return state == State.TAKEN_OVER;
    }

    /** The order that spreads the stripes of a lost site over all survivors. */
    List<String> orderWithout(Predicate<String> isLost) {
        return job.active().stream()
                .filter(isLost)
                .findFirst()
                .map(job::orderReplacing)
                .orElse(job.order());
    }

    List<String> ahead(List<String> order) {
        return order.subList(0, order.indexOf(self));
    }

    /** The standbys that come before this one in the order, and are present. */
    List<String> standbysAhead(List<String> order) {
        return lineup.present(order.subList(job.replicas(), order.indexOf(self)));
    }

    BoundJob job() {
        return job;
    }

    Lineup lineup() {
        return lineup;
    }

    Progress progress() {
        return progress;
    }

    Milestones milestones() {
        return milestones;
    }

    Forecast forecast() {
        return forecast;
    }
}
