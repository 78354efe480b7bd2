package io.quorate.engine.spark;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.quorate.engine.work.Edition;
import java.io.Serializable;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;

/**
 * Gets an executor the editions that are broadcast. Spark fetches one from any executor that has it, which spares the
 * driver's link, but waits for a paused one until its network's time limit. So after a while the driver is asked.
 */
final class Editions {
    /** Many times what the largest edition, of under 1 MB, takes between machines that are well. */
    static final Duration PATIENCE = Duration.ofSeconds(2);

    /** Answered with the edition, or with a failure if another has replaced it. */
    record Wanted(long broadcast) implements Serializable {}

    interface Driver {
        Object ask(Wanted wanted) throws Exception;
    }

    private final Driver driver;
    private final Duration patience;
    private final Cache<Long, Edition> fromTheDriver =
            CacheBuilder.newBuilder().maximumSize(8).build();
    private final ExecutorService fetchers = Executors.newCachedThreadPool(new ThreadFactoryBuilder()
            .setNameFormat("edition-%d")
            .setDaemon(true)
            .build());

    Editions(Driver driver, Duration patience) {
        this.driver = driver;
        this.patience = patience;
    }

    Edition get(long broadcast, Callable<Edition> fromAnyone) throws ExecutionException, InterruptedException {
        Edition known = fromTheDriver.getIfPresent(broadcast);
        if (known != null) {
            return known;
        }
        try {
            return fetchers.submit(fromAnyone).get(patience.toNanos(), TimeUnit.NANOSECONDS);
        } catch (TimeoutException holderIsSilent) {
            return fromTheDriver.get(broadcast, () -> (Edition) driver.ask(new Wanted(broadcast)));
        }
    }
}
