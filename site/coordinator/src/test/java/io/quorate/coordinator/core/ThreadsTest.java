package io.quorate.coordinator.core;

import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.junit.jupiter.api.Test;

class ThreadsTest {
    /** A thread's group passes a failure on to the process's handler, which halts a coordinator. */
    @Test
    void onlyAnEssentialThreadPassesItsBugsToTheProcess() {
        assertThat(Threads.essential("store").newThread(() -> {}).getUncaughtExceptionHandler())
                .isInstanceOf(ThreadGroup.class);
        assertThat(Threads.isolated("handler").newThread(() -> {}).getUncaughtExceptionHandler())
                .isNotInstanceOf(ThreadGroup.class);
    }

    @Test
    void aRepeatedTaskThatFailsIsReportedAndDoesNotEnd() throws InterruptedException {
        CountDownLatch reports = new CountDownLatch(2);
        ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(new ThreadFactoryBuilder()
                .setUncaughtExceptionHandler((thread, bug) -> reports.countDown())
                .build());
        try {
            Threads.repeat(timer, 0, 1, () -> {
                throw new AssertionError();
            });
            assertThat(reports.await(1, MINUTES)).isTrue();
        } finally {
            timer.shutdownNow();
        }
    }
}
