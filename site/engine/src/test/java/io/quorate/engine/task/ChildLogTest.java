package io.quorate.engine.task;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.CountingOutputStream;
import java.io.ByteArrayInputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class ChildLogTest {
    @Test
    void manyJobsTogetherCannotFillTheLog(@TempDir Path scratch) throws Exception {
        MachineLog machine = new MachineLog(scratch);
        byte[] printed = new byte[4 << 20];
        CountingOutputStream log = new CountingOutputStream(OutputStream.nullOutputStream());
        PrintStream original = System.err;
        System.setErr(new PrintStream(log, true, StandardCharsets.UTF_8));
        try {
            for (int job = 0; job < 300; job++) {
                CountDownLatch copied = new CountDownLatch(1);
                new ChildLog("job-" + job, machine).follow(new ByteArrayInputStream(printed) {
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

        machine.print("the latest words".getBytes(StandardCharsets.UTF_8));

        assertThat(log.getCount()).isBetween(256L << 20, 257L << 20);
        assertThat(scratch.toFile().listFiles()).hasSize(2).allMatch(file -> file.length() <= 32 << 20);
        assertThat(Files.readString(scratch.resolve("printed.log")).endsWith("the latest words"))
                .isTrue();
    }
}
