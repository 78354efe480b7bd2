package io.quorate.engine.spark;

import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.JobHandle;
import io.quorate.exchange.CopyPlan;
import io.quorate.exchange.Pull;
import io.quorate.exchange.Usage;
import java.io.IOException;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives an executor's exchange the driver's plan for early copies, tells the driver how far they are, and logs what they gave. Thread-safe. */
final class EarlyCopying {
    private static final Logger LOG = LoggerFactory.getLogger(EarlyCopying.class);

    /** The driver hears when the copies of a feed have grown or shrunk by so large a part. */
    private static final int PARTS = 8;

    private record Tally(String job, int reduces, Pull.Taken taken) {}

    /** By the serial of their job. */
    private final Map<Integer, Tally> tallies = new HashMap<>();

    private Future<?> talk = CompletableFuture.completedFuture(null);
    private volatile int followedGeneration;
    private volatile Map<Long, Integer> reported = Map.of();

    /** To be called with the answer to each heartbeat. It never waits for the driver. */
    synchronized void heard(int generation, DriverStatus status, ExecutorAgent.Services services) {
        if (generation > 0 && talk.isDone()) {
            talk = CompletableFuture.runAsync(() -> talk(generation, services), services.threads());
        }
        tallies.forEach((serial, tally) -> {
            if (status.isClosed(serial)) {
                log(tally, services.exchange().usage());
            }
        });
        tallies.keySet().removeIf(status::isClosed);
    }

    private void talk(int generation, ExecutorAgent.Services services) {
        String executor = services.machine().executor();
        try {
            if (generation != followedGeneration
                    && services.ask(new Messages.CopyPlanWanted(executor)) instanceof CopyPlan plan) {
                services.exchange().copyEarly(plan);
                followedGeneration = generation;
            }
            Map<Long, Integer> copied = services.exchange().copied();
            if (copied.entrySet().stream().anyMatch(feed -> isNews(feed.getKey(), feed.getValue()))) {
                services.ask(new Messages.Copied(executor, copied));
                reported = copied;
            }
        } catch (IOException e) {
            LOG.debug("The driver is asked about early copies again at the next heartbeat", e);
        }
    }

    private boolean isNews(long feed, int outputs) {
        int known = reported.getOrDefault(feed, 0);
        return Math.abs(outputs - known) > known / PARTS;
    }

    synchronized void reduceEnded(JobHandle job, Pull.Taken taken) {
        tallies.merge(
                job.serial(),
                new Tally(job.id(), 1, taken),
                (sum, one) ->
                        new Tally(sum.job(), sum.reduces() + 1, sum.taken().plus(taken)));
    }

    private static void log(Tally tally, Usage usage) {
        Pull.Taken taken = tally.taken();
        LOG.info(
                "The {} reduces of job {} took {} bytes from early copies, {} from the network and {} from this machine's outputs; {} of them lay on"
                        + " disks. The exchange uses {} of {} MiB, and has {} MiB on its disks",
                tally.reduces(),
                tally.job(),
                taken.copyBytes(),
                taken.remoteBytes(),
                taken.localBytes(),
                taken.diskBytes(),
                usage.memoryBytes() >> 20,
                usage.budgetBytes() >> 20,
                usage.diskBytes() >> 20);
    }
}
