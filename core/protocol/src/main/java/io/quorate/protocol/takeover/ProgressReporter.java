package io.quorate.protocol.takeover;

import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.job.JobHost;
import io.quorate.protocol.job.Texts;
import io.quorate.protocol.job.VotingContext;
import io.quorate.protocol.recovery.RetryPlanner;
import io.quorate.protocol.recovery.WithdrawalReason;
import io.quorate.protocol.voting.Announcer;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.JobRecord;
import java.util.List;
import java.util.Optional;

/** What this site's heartbeats say of its own part in one stripe. */
public final class ProgressReporter {
    private final String self;
    private final BoundStripe job;
    private final JobClock clock;
    private final Announcer announcer;
    private final RetryPlanner retries;
    private final List<ProgressReporter> allStripes;
    private final Standby standby;
    private final JobHost host;
    private final Backoff details = Backoff.withoutCap(30_000);
    private JobProgress announcedGist = JobProgress.getDefaultInstance();
    private JobProgress announced = JobProgress.getDefaultInstance();
    private boolean hasRunLastRound;
    private boolean engineWorks;
    private int attempts;
    private int probes;
    private int reusedMaps;

    /** @param allStripes this site's claims on every stripe of the job, since one that cannot go on says so in all */
    public ProgressReporter(
            VotingContext site,
            JobRecord recovered,
            JobClock clock,
            Announcer announcer,
            RetryPlanner retries,
            Standby standby,
            List<ProgressReporter> allStripes) {
        self = site.context().self();
        host = site.host();
        job = standby.job();
        this.clock = clock;
        this.announcer = announcer;
        this.retries = retries;
        this.allStripes = allStripes;
        this.standby = standby;
        attempts = recovered.getAttempts();
        reusedMaps = recovered.getReusedMaps();
    }

    public void count(Attempt attempt) {
        if (attempt.getReused()) {
            reusedMaps++;
        } else {
            attempts++;
            probes += isProbe(attempt.getTask()) ? 1 : 0;
        }
    }

    /** Stripes share a map's scan, so a probe for one of them is reported in the others too. */
    private boolean isProbe(int task) {
        return job.layout().roundOf(task) == 0
                ? allStripes.stream().anyMatch(each -> each.retries.isStuck(task))
                : retries.isStuck(task);
    }

    public void engineWorks(boolean works) {
        engineWorks = works;
    }

    RetryPlanner retries() {
        return retries;
    }

    public void roundAnswered() {
        hasRunLastRound |= retries.hasRunLastRound();
    }

    /** This site also holds them against itself when it explains a stall. */
    public JobProgress current(JobClaims whole) {
        JobProgress.Builder base = job.stripe() == 0
                ? announcer.announced().toBuilder()
                : JobProgress.newBuilder().setJobId(job.id()).setStripe(job.stripe());
        Optional<WithdrawalReason> withdrawal = reasonToStepAside(whole);
        JobProgress progress = base.setAttempts(attempts)
                .setReusedMaps(reusedMaps)
                .setRunning(standby.isRunning())
                .setSteppedAside(Texts.fromPeer(
                        withdrawal.map(reason -> reason.describe(job.stripes())).orElse("")))
                .setTaskHangs(withdrawal
                        .filter(WithdrawalReason.TaskHangs.class::isInstance)
                        .isPresent())
                .setRedoing(retries.isRedoing())
                .addAllInsistsOn(retries.insistsOn())
                .setHasRun(standby.isRunning() && hasRun(whole))
                .setWorking(engineWorks && whole.awaitsEngine.get())
                .build();
        standby.replicas().claimed(self, progress, clock.millis());
        return progress;
    }

    /** The same, for a heartbeat. That a stuck task is tried again, or failed in other words, is told ever more rarely. */
    public JobProgress announce(JobClaims whole) {
        JobProgress current = current(whole);
        JobProgress gist = current.toBuilder()
                .setAttempts(attempts - probes)
                .setWorking(current.getWorking() && !whole.hasStuckTask.get())
                .setSteppedAside(current.getSteppedAside().isEmpty() ? "" : "for some reason")
                .clearTaskHangs()
                .build();
        if (!gist.equals(announcedGist) || (!current.equals(announced) && details.fire(clock.millis()))) {
            announcedGist = gist;
            announced = current;
        }
        return announced;
    }

    /** Whether the standbys should hear now, not at the next heartbeat: this site has begun or finished, or may need help. */
    public boolean areUrgent(JobClaims whole) {
        return (standby.hasTakenOver() && !announced.getRunning())
                || (hasRunLastRound && !announced.getHasRun() && standby.isRunning() && hasRun(whole))
                || announced.getRedoing() != retries.isRedoing()
                || (announced.getInsistsOnCount() == 0 && !retries.insistsOn().isEmpty())
                || (announced.getSteppedAside().isEmpty()
                        && reasonToStepAside(whole).isPresent());
    }

    public JobRecord.Builder record() {
        return JobRecord.newBuilder()
                .setRunning(standby.isRunning())
                .setAttempts(attempts)
                .setReusedMaps(reusedMaps);
    }

    /** Sites run their stripes in different orders, so only the ends of their whole shares can be compared. */
    private boolean hasRun(JobClaims whole) {
        return whole.isBlocked.get() || (hasRunStripe() && whole.hasRunOwnStripes.get());
    }

    boolean isOwnStripe() {
        return job.active().contains(self);
    }

    boolean hasRunStripe() {
        return hasRunLastRound
                || retries.isHeldUpByRedos()
                || standby.progress().hasEnded();
    }

    private Optional<WithdrawalReason> reasonToStepAside(JobClaims whole) {
        return host.cannotServe(job.id())
                .<WithdrawalReason>map(WithdrawalReason.CannotServe::new)
                .or(whole.reasonToStepAside);
    }
}
