package io.quorate.protocol.takeover;

import io.quorate.protocol.job.BoundStripe;
import io.quorate.protocol.job.JobClock;
import io.quorate.protocol.wire.RoundTimes;
import io.quorate.protocol.wire.StripeTimes;
import java.util.Locale;

/** When one stripe reached each of its steps at this site, for {@code quorate explain}, and to estimate a takeover's time. */
public final class Milestones {
    private final BoundStripe job;
    private final JobClock clock;
    private final StripeTimes.Builder times = StripeTimes.newBuilder();

    Milestones(BoundStripe job, JobClock clock) {
        this.job = job;
        this.clock = clock;
        for (int round = 0; round <= job.layout().lastRound(); round++) {
            times.addRounds(RoundTimes.getDefaultInstance());
        }
    }

    public void attemptEnded(int task) {
        RoundTimes.Builder round = times.getRoundsBuilder(job.layout().roundOf(task));
        if (!round.hasFirstTaskMillis()) {
            round.setFirstTaskMillis(clock.millis());
        }
        round.setLastTaskMillis(clock.millis());
    }

    long lastMapMillis() {
        return times.getRoundsOrBuilder(0).getLastTaskMillis();
    }

    long lastTaskMillis() {
        return times.getRoundsOrBuilder(job.layout().lastRound()).getLastTaskMillis();
    }

    public void agreed(int round) {
        times.getRoundsBuilder(round).setAgreedMillis(clock.millis());
    }

    void takenOver(Suspicion.Sign sign) {
        times.setTakeoverMillis(clock.millis()).setTakeoverReason(sign.name().toLowerCase(Locale.ROOT));
    }

    public void signed() {
        if (!times.hasCertifiedMillis()) {
            times.setSignedMillis(clock.millis());
        }
    }

    public void certified() {
        if (!times.hasCertifiedMillis()) {
            times.setCertifiedMillis(clock.millis());
        }
    }

    public StripeTimes times() {
        return times.build();
    }
}
