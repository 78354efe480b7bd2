package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;
import org.junitpioneer.jupiter.ExpectedToFail;

@Isolated
class ChildLogTest {
    @Test
    @ExpectedToFail(value = "only each job's share is limited", withExceptions = AssertionError.class)
    void manyJobsTogetherCannotFillTheLog() throws Exception {
        byte[] printed = new byte[4 << 20];
        CountingOutputStream log = new CountingOutputStream(OutputStream.nullOutputStream());
        PrintStream original = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            for (int job = 0; job < 300; job++) {
                CountDownLatch copied = new CountDownLatch(1);
                new ChildLog("job-" + job).follow(new ByteArrayInputStream(printed) {
                    @Override
                    public void close() {
                        copied.countDown();
                    }
                });
                copied.await();
            }
        } finally {
            System.setErr(original);
        }

        assertThat(log.getCount()).isLessThan(1L << 30);
    }
}
