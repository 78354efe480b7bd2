package io.quorate.engine.time;

import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.HashingStep;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.TaskBatch;
import io.quorate.exchange.Usage;
import io.quorate.protocol.wire.Activity;
import io.quorate.protocol.wire.MachineTime;
import io.quorate.protocol.wire.RunTime;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Supplier;

/** The clocks of one executor's runs. Their readings travel with messages that go to the driver anyway. Thread-safe. */
public final class MachineClock {
    /** So each heartbeat has a reading, unless another message has just had one. */
    private static final long READ_EVERY_NANOS = TimeUnit.MILLISECONDS.toNanos(DriverStatus.HEARTBEAT_MILLIS) * 4 / 5;

    /** For which tasks have been blocked in the exchange since it started: on other machines, and on its disk. */
    record ExchangeWaits(long pullNanos, long writeNanos) {
        static ExchangeWaits of(Usage usage) {
            return new ExchangeWaits(usage.pullWaitNanos(), usage.writeWaitNanos());
        }
    }

    private final Supplier<ExchangeWaits> exchange;
    private final Supplier<ThreadTimes> threads;
    private final List<RunClock> runs = new ArrayList<>();
    private long readNanos = System.nanoTime();
    private ExchangeWaits shared = new ExchangeWaits(0, 0);

    public MachineClock(Supplier<Usage> exchange) {
        this(() -> ExchangeWaits.of(exchange.get()), ThreadTimes::ofThisThread);
    }

    MachineClock(Supplier<ExchangeWaits> exchange, Supplier<ThreadTimes> threads) {
        this.exchange = exchange;
        this.threads = threads;
    }

    /** Starts to measure the calling thread. */
    public RunClock start(TaskBatch batch) {
        JobHandle job = batch.job();
        return start(
                job.preparing()
                        ? Activity.newBuilder()
                                .setRoot(job.datasetRoot())
                                .setStep(job.onlyCutsStripes() ? "sample" : "scan")
                        : Activity.newBuilder()
                                .setJobId(job.id())
                                .setRound(batch.round())
                                .setStripe(batch.stripes().get(0)));
    }

    /** The same for a step of hashing, which blocks on nothing but the store. */
    public RunClock start(String root, HashingStep step) {
        RunClock clock = start(Activity.newBuilder().setRoot(root).setStep(nameOf(step)));
        clock.calls(RunClock.Call.STORE);
        if (step instanceof HashingStep.Hash hash) {
            hash.ranges().forEach(range -> clock.read(range.lengthBytes()));
        } else if (step instanceof HashingStep.Checksum checksum) {
            clock.read(checksum.file().getLengthBytes());
        }
        clock.taskEnded(false);
        return clock;
    }

    private static String nameOf(HashingStep step) {
        if (step instanceof HashingStep.Hash) {
            return "hashing";
        }
        boolean isChecksum = step instanceof HashingStep.Checksum || step instanceof HashingStep.RecallChecksums;
        return isChecksum ? "checksums" : "indexes";
    }

    private synchronized RunClock start(Activity.Builder activity) {
        RunClock clock = new RunClock(RunTime.newBuilder().setActivity(activity), threads.get());
        runs.add(clock);
        return clock;
    }

    /** The message itself, or a {@link Timed} one if a run has ended or a reading is due. */
    public Object attachTo(Object message, MachineInfo machine) {
        return takeIfDue(machine)
                .<Object>map(reading -> new Timed(message, reading.toByteArray()))
                .orElse(message);
    }

    synchronized Optional<MachineTime> takeIfDue(MachineInfo machine) {
        if (runs.isEmpty()) {
            return Optional.empty();
        }
        long now = threads.get().wallNanos();
        if (now - readNanos < READ_EVERY_NANOS && runs.stream().noneMatch(RunClock::isStopped)) {
            return Optional.empty();
        }
        readNanos = now;
        List<RunTime.Builder> times = new ArrayList<>();
        for (Iterator<RunClock> each = runs.iterator(); each.hasNext(); ) {
            RunTime.Builder time = each.next().take(now);
            times.add(time);
            if (!time.getGoesOn()) {
                each.remove();
            }
        }
        // The exchange times its own waits, since a clock for each of its cells would cost more than the cell.
        ExchangeWaits waits = exchange.get();
        List<RunTime.Builder> reduces =
                times.stream().filter(time -> time.getActivity().getRound() > 0).toList();
        share(waits.pullNanos - shared.pullNanos, reduces, RunTime.Builder::setSendingNanos);
        share(
                waits.writeNanos - shared.writeNanos,
                times,
                (time, nanos) -> time.setDiskNanos(time.getDiskNanos() + nanos));
        shared = waits;
        MachineTime.Builder reading = MachineTime.newBuilder()
                .setMachine(machine.name())
                .setExecutor(machine.executor())
                .setCores(machine.cores());
        times.forEach(reading::addRuns);
        return Optional.of(reading.build());
    }

    /** In proportion to the time that each has spent off its processor. */
    private static void share(long nanos, List<RunTime.Builder> times, BiConsumer<RunTime.Builder, Long> add) {
        double all = times.stream().mapToLong(MachineClock::blockedNanos).sum();
        times.forEach(time -> add.accept(time, (long) (nanos * (blockedNanos(time) / all))));
    }

    private static long blockedNanos(RunTime.Builder time) {
        return Math.max(1, time.getBusyNanos() - time.getRunningNanos());
    }
}
