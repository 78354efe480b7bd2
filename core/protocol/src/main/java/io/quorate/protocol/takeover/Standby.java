package io.quorate.protocol.takeover;

import static com.google.common.base.Preconditions.checkState;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.IncidentRecorder;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.recovery.RetryPlanner;
import io.quorate.protocol.tally.Tally;
import io.quorate.protocol.voting.CertificateBuilder;
import java.util.BitSet;
import java.util.List;
import java.util.function.Predicate;

/**
 * This site's role in one stripe. {@link Takeovers} decides when it changes.
 *
 * <pre>
 * ACTIVE       from the binding on, and never anything else
 * WAITING      to TAKEN_OVER on a sign of trouble at a site ahead
 * TAKEN_OVER   is journaled, and never left
 * </pre>
 *
 * A standby that has not taken over also breaks ties: it runs a disputed map alone. Nothing begins once the stripe has ended.
 */
public final class Standby {
    enum State {
        ACTIVE,
        WAITING,
        TAKEN_OVER
    }

    private final String self;
    private final BoundStripe job;
    private final JobClock clock;
    private final Tally tally;
    private final ReplicaStatuses replicas;
    private final StripeProgress progress;
    private final RetryPlanner retries;
    private final CertificateBuilder statements;
    private final IncidentRecorder incidents;
    private final Forecast forecast;
    private final Milestones milestones;
    private final BitSet disputedMaps = new BitSet();
    private final BitSet disputedReduces = new BitSet();
    private final BitSet openTies = new BitSet();
    private State state;

    public Standby(
            Context context,
            BoundStripe job,
            boolean wasRunning,
            JobClock clock,
            Tally tally,
            ReplicaStatuses replicas,
            RetryPlanner retries,
            CertificateBuilder statements,
            IncidentRecorder incidents) {
        self = context.self();
        this.job = job;
        this.clock = clock;
        this.tally = tally;
        this.replicas = replicas;
        this.statements = statements;
        progress = new StripeProgress(job, clock, tally);
        this.retries = retries;
        this.incidents = incidents;
        forecast = new Forecast(job, clock);
        milestones = new Milestones(job, clock);
        state = job.active().contains(self) ? State.ACTIVE : wasRunning ? State.TAKEN_OVER : State.WAITING;
    }

    public void voted(String site, int task) {
        if (progress.count(site, task) && site.equals(self)) {
            progress.moved();
        }
        if (replicas.heeds(site) && progress.begin(task)) {
            forecast.firstVote(task);
        }
    }

    public void dispute(int task) {
        if (task >= job.layout().maps()) {
            disputedReduces.set(task);
        } else if (!disputedMaps.get(task)) {
            disputedMaps.set(task);
            openTies.set(task);
        }
    }

    /** Whether its disputes are too many to be one machine's, or have made a site run a task again. */
    boolean isContested() {
        return replicas.hasRedone() || hasManyTies();
    }

    /** Whether most reduces of a round are in open disputes. Another machine is then unlikely to mend them. */
    boolean isARoundDisputed() {
        if (disputedReduces.isEmpty()) {
            return false;
        }
        disputedReduces.and(tally.unagreed());
        int open = disputedReduces.cardinality();
        return open > 1 && 2 * open > job.layout().size(job.layout().roundOf(disputedReduces.nextSetBit(0)));
    }

    private boolean hasManyTies() {
        return disputedMaps.cardinality() > RetryPlanner.FEW_TIES + job.layout().maps() / RetryPlanner.FEW_TIES;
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
        standbysAhead(order).forEach(site -> turn.and(replicas.disputesOf(site)));
        openTies.andNot(turn);
        turn.and(tally.unagreed());
        turn.stream().forEach(task -> incidents.ofTask(task, "is run at standby site " + self + " to break the tie."));
        retries.want(turn);
    }

    void takeOver(Suspicion suspicion, boolean mayBlame) {
        checkState(
                job.order().containsAll(suspicion.suspects())
                        && !suspicion.suspects().contains(self),
                "site %s cannot replace %s",
                self,
                suspicion.suspects());
        checkState(isStandingBy(), "stripe %s of %s has ended or is %s", job.stripe(), job.id(), state);
        state = State.TAKEN_OVER;
        milestones.takenOver(suspicion.sign());
        incidents.takeover(self, suspicion.describe(replicas.describeAbsences(suspicion.suspects())));
        if (mayBlame) {
            // A site that is only quiet may have paused for a moment.
            suspicion.suspects().stream()
                    .filter(suspect -> suspicion.sign() != Suspicion.Sign.ABSENCE || replicas.isAbsent(suspect))
                    .forEach(suspect -> incidents.demerit(suspect, "had to be replaced"));
        }
    }

    boolean isStandingBy() {
        return !isRunning() && !progress.hasEnded();
    }

    /** Whether this site runs the whole stripe. */
    public boolean isRunning() {
        return state == State.ACTIVE || state == State.TAKEN_OVER;
    }

    /** The active sites that owe a vote that a peer has cast, or their statement. */
    List<String> sitesThatHoldItUp() {
        return job.active().stream()
                .filter(site -> tally.isAllAgreed() ? !statements.hasStated(site) : progress.isBehind(site))
                .toList();
    }

    /** Whether an active site says that it has run its share. */
    public boolean hasBeenRun() {
        return job.active().stream().anyMatch(replicas::hasRun);
    }

    /** Whether another site has taken over, and may still be at it. A liar would say so for ever, so it has one run's time. */
    public boolean isHelpUnderWay() {
        return replicas.present(replicas.running()).stream()
                .filter(site -> !site.equals(self) && !job.active().contains(site) && !replicas.hasRun(site))
                .map(site -> replicas.runningSinceMillis(site).orElseThrow())
                .anyMatch(since -> clock.millis() - since < since + clock.allowanceMillisAt(since));
    }

    /** A last round of one task leaves the other cores idle, so it does not count. */
    boolean hasOwnWork() {
        return state == State.ACTIVE && !replicas.claimOf(self).getHasRun() && !retries.hasOneTaskLeftAtMost();
    }

    public boolean isActive() {
        return state == State.ACTIVE;
    }

    public boolean hasTakenOver() {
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
        return replicas.present(order.subList(job.replicas(), order.indexOf(self)));
    }

    public BoundStripe job() {
        return job;
    }

    public ReplicaStatuses replicas() {
        return replicas;
    }

    public StripeProgress progress() {
        return progress;
    }

    public Milestones milestones() {
        return milestones;
    }

    public Forecast forecast() {
        return forecast;
    }
}
