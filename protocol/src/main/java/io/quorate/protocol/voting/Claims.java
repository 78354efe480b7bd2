package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.wire.JobProgress;
import io.quorate.protocol.wire.JobRecord;
import java.util.Optional;
import java.util.OptionalLong;

/** What this site's heartbeats say of its own part in one job. */
final class Claims {
    private final String self;
    private final BoundJob job;
    private final JobClock clock;
    private final Announcer announcer;
    private final Recovery recovery;
    private final Lineup lineup;
    private final Jobs.Host host;
    private JobProgress announced = JobProgress.getDefaultInstance();
    private OptionalLong firstRunMillis = OptionalLong.empty();
    private boolean running;
    private boolean hasOutcome;
    private int attempts;

    Claims(
            Context context,
            BoundJob job,
            JobRecord recovered,
            JobClock clock,
            Announcer announcer,
            Recovery recovery,
            Lineup lineup,
            Jobs.Host host) {
        this.self = context.self();
        this.job = job;
        this.clock = clock;
        this.announcer = announcer;
        this.recovery = recovery;
        this.lineup = lineup;
        this.host = host;
        running = recovered.getRunning() || job.active().contains(self);
        attempts = recovered.getAttempts();
    }

    /** Whether this site runs the whole job. */
    boolean isRunning() {
        return running;
    }

    void takeOver() {
        running = true;
    }

    boolean hasTakenOver() {
        return running && !job.active().contains(self);
    }

    /** Whether this site has offered the register an outcome. */
    boolean hasOutcome() {
        return hasOutcome;
    }

    void outcomeOffered() {
        hasOutcome = true;
    }

    void countAttempt() {
        attempts++;
    }

    void roundAnswered() {
        if (firstRunMillis.isEmpty() && recovery.hasRunLastRound()) {
            firstRunMillis = OptionalLong.of(clock.millis());
        }
    }

    /** This site also holds them against itself when it explains a stall. */
    JobProgress current() {
        JobProgress progress = announcer.announced().toBuilder()
                .setAttempts(attempts)
                .setRunning(running)
                .setSteppedAside(Texts.fromPeer(reasonToStepAside().orElse("")))
                .setDeadlocked(recovery.isDeadlocked())
                .addAllInsistsOn(recovery.insistsOn())
                .setKeptWaiting(isKeptWaiting())
                .build();
        lineup.claimed(self, progress, clock.millis());
        return progress;
    }

    /** The same, for a heartbeat. */
    JobProgress announce() {
        announced = current();
        return announced;
    }

    /** Whether the standbys should hear now, not at the next heartbeat: this site has begun, or needs help. */
    boolean areUrgent() {
        return (hasTakenOver() && !announced.getRunning())
                || (!announced.getDeadlocked() && recovery.isDeadlocked())
                || (announced.getInsistsOnCount() == 0 && !recovery.insistsOn().isEmpty())
                || (!announced.getKeptWaiting() && isKeptWaiting())
                || (announced.getSteppedAside().isEmpty() && reasonToStepAside().isPresent());
    }

    JobRecord.Builder record() {
        return JobRecord.newBuilder()
                .setRunning(running)
                .setAttempts(attempts)
                .setSentBytes(announcer.sentBytes())
                .setElapsedMillis(clock.millis());
    }

    /**
     * A standby times each round apart, so a liar could use up one allowance after another. Only a
     * site that has run the job knows how long all of it should take. A dispute earns a little more.
     */
    private boolean isKeptWaiting() {
        if (hasOutcome || firstRunMillis.isEmpty()) {
            return false;
        }
        long runMillis = firstRunMillis.getAsLong();
        long allowanceMillis = lineup.disputesOf(self).isEmpty()
                ? clock.allowanceMillisAt(runMillis)
                : clock.disputedAllowanceMillisAt(runMillis);
        return clock.millis() > runMillis + allowanceMillis;
    }

    private Optional<String> reasonToStepAside() {
        return host.cannotServe(job.id()).or(recovery::reasonToStepAside);
    }
}
