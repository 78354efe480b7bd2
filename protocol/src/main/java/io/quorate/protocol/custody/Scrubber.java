package io.quorate.protocol.custody;

import com.google.protobuf.ByteString;
import io.quorate.protocol.core.Backoff;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/** Has the store check ended jobs' output, two jobs at a time, so that a restart's long queue leaves the disk to others. */
final class Scrubber {
    private static final int AT_ONCE = 2;

    private final Surroundings site;
    private final Set<Schedule> urgent = new LinkedHashSet<>();
    private final Set<Schedule> routine = new LinkedHashSet<>();
    private int running;

    interface Subject {
        Scrub begin(boolean thorough);

        /** Empty if the store failed. */
        void scrubbed(Optional<ByteString> intactParts);
    }

    Scrubber(Surroundings site) {
        this.site = site;
    }

    Schedule schedule(Subject subject) {
        return new Schedule(subject);
    }

    private void proceed() {
        while (running < AT_ONCE && !(urgent.isEmpty() && routine.isEmpty())) {
            (urgent.isEmpty() ? routine : urgent).iterator().next().run();
        }
    }

    final class Schedule {
        private final Subject subject;
        private final Agenda.Timer periodic = site.agenda().timer(() -> enqueue(routine, true));
        private final Agenda.Timer suspecting = site.agenda().timer(() -> enqueue(urgent, true));
        private final Agenda.Timer sweeping = site.agenda().timer(() -> {
            enqueue(routine, false);
            sweepLater();
        });
        private final Backoff sweepDelays =
                new Backoff(site.allowances(2), site.timing().scrubMillis());
        private final Backoff retries = site.retries();
        private long suspectedMillis = Long.MIN_VALUE;
        private boolean thorough;
        private boolean busy;
        private boolean again;
        private boolean stopped;

        private Schedule(Subject subject) {
            this.subject = subject;
        }

        /** The first scrub starts at once, and the others follow by themselves. */
        void start(boolean justEnded) {
            enqueue(justEnded ? urgent : routine, true);
            if (justEnded) {
                sweepLater();
            }
        }

        /** Whether the store is at work on it. */
        boolean isBusy() {
            return busy;
        }

        /** At most once an allowance, however many downloads stumble on the same copy. */
        void suspect() {
            if (!suspecting.isSet()) {
                suspectedMillis = Math.max(site.nowMillis(), suspectedMillis + site.allowances(1));
                suspecting.after(suspectedMillis - site.nowMillis());
            }
        }

        /** The subject hears no more, not even of a scrub that is running. */
        void stop() {
            stopped = true;
            List.of(periodic, suspecting, sweeping).forEach(Agenda.Timer::cancel);
            urgent.remove(this);
            routine.remove(this);
        }

        /** Looks for new files, and does not read again those known to be good. */
        void sweep() {
            enqueue(urgent, false);
        }

        /**
         * Young output is looked at more often, at doubling intervals: an attempt that was still running
         * when the job ended leaves its part later, and these are the hours in which the output is wanted.
         */
        private void sweepLater() {
            long delayMillis = sweepDelays.nextMillis();
            if (delayMillis < site.timing().scrubMillis()) {
                sweeping.after(delayMillis);
            }
        }

        private void enqueue(Set<Schedule> queue, boolean mustBeThorough) {
            if (stopped) {
                return;
            }
            thorough |= mustBeThorough;
            if (busy) {
                again = true;
            } else {
                queue.add(this);
                proceed();
            }
        }

        private void run() {
            urgent.remove(this);
            routine.remove(this);
            busy = true;
            running++;
            if (thorough) {
                periodic.after(site.timing().scrubMillis());
            }
            Scrub scrub = subject.begin(thorough);
            thorough = false;
            site.call(StoreCommand.newBuilder().setScrub(scrub), this::done);
        }

        private void done(StoreEvent event) {
            busy = false;
            running--;
            if (stopped) {
                proceed();
                return;
            }
            if (event.hasIntactParts()) {
                retries.reset();
                subject.scrubbed(Optional.of(event.getIntactParts()));
            } else {
                periodic.within(retries.nextMillis());
                subject.scrubbed(Optional.empty());
            }
            if (again) {
                again = false;
                enqueue(urgent, false);
            }
            proceed();
        }
    }
}
