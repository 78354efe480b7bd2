package io.quorate.exchange;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The background work on the disks: a thread for each spills to it, and one more deletes files and gives memory back. */
final class Spiller {
    private static final Logger LOG = LoggerFactory.getLogger(Spiller.class);

    private static final Duration RETRY = Duration.ofSeconds(1);

    /** Jobs that follow each other within this time pay for no fresh memory. */
    private static final Duration IDLE = Duration.ofSeconds(30);

    private final Store store;
    private final Keeper keeper;
    private final List<Disk> disks;
    private final ExecutorService spills = Executors.newCachedThreadPool(Monitors.daemons("spill"));
    private final ScheduledExecutorService chores =
            Executors.newSingleThreadScheduledExecutor(Monitors.daemons("chores"));

    private final AtomicBoolean sweepIsDue = new AtomicBoolean();

    @SuppressWarnings("FutureReturnValueIgnored") // They end with their thread.
    Spiller(Store store, Keeper keeper, List<Disk> disks, LongSupplier spareMemoryBytes) {
        this.store = store;
        this.keeper = keeper;
        this.disks = disks;
        disks.forEach(disk -> spills.execute(() -> spillTo(disk)));
        chores.scheduleWithFixedDelay(this::sweep, 0, RETRY.toMillis(), TimeUnit.MILLISECONDS);
        chores.scheduleWithFixedDelay(
                () -> fit(spareMemoryBytes.getAsLong()), 0, RETRY.toMillis(), TimeUnit.MILLISECONDS);
        chores.scheduleWithFixedDelay(store.arena::shrink, IDLE.toMillis(), IDLE.toMillis(), TimeUnit.MILLISECONDS);
    }

    private void fit(long spareMemoryBytes) {
        if (store.arena.fit(spareMemoryBytes)) {
            store.changed();
        }
        if (spareMemoryBytes < 0) {
            store.arena.shrink();
        }
    }

    private void spillTo(Disk disk) {
        boolean failedBefore = false;
        for (List<Output> batch = store.awaitBatch(); !batch.isEmpty(); batch = store.awaitBatch()) {
            try {
                if (!store.dropUnlessRoom(batch, disk)) {
                    store.move(batch, disk);
                    failedBefore = false;
                }
            } catch (IOException | RuntimeException | OutOfMemoryError e) {
                if (batch.get(0).kind == Kind.SET_ASIDE) {
                    store.delete(batch);
                } else if (store.dropSetAside(disk)) {
                    sweep();
                } else {
                    if (!failedBefore) {
                        LOG.warn("Outputs cannot be spilled to {}: {}", disk.folder, e.toString());
                    }
                    failedBefore = true;
                    // Meanwhile a writer that lacks memory tries a file of its own, and so hears the disk's error
                    // itself.
                    store.setFailing(disk, true);
                    Uninterruptibles.sleepUninterruptibly(RETRY);
                    store.setFailing(disk, false);
                }
            }
        }
    }

    /** Deleting a large file takes a while, so the caller does not. */
    void sweepSoon() {
        if (sweepIsDue.compareAndSet(false, true) && !chores.isShutdown()) {
            chores.execute(this::sweep);
        }
    }

    private void sweep() {
        sweepIsDue.set(false);
        store.offers.forgetDeleted();
        try {
            for (Disk disk : disks) {
                if (store.diskBytes() > 0 && !disk.hasRoomFor(0) && store.dropSetAside(disk)) {
                    LOG.warn(
                            "Set-aside records are deleted, so a takeover will read its input: {} is nearly full",
                            disk.folder);
                }
            }
            keeper.makeVoidsDurable();
        } catch (IOException | OutOfMemoryError e) {
            LOG.debug("Deleted outputs are still in a catalogue", e);
        }
        store.takeEmptyFiles().forEach(file -> file.path().toFile().delete());
    }

    /** The store is closed. */
    void close() {
        Monitors.finish(spills);
        Monitors.finish(chores);
        sweep();
    }
}
