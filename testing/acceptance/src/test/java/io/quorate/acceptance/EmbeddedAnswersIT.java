package io.quorate.acceptance;

import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

@Order(10)
class EmbeddedAnswersIT extends RightAnswers {
    @Override
    Lab lab() {
        return Lab.shared(Labs.EMBEDDED);
    }

    @Test
    @Execution(CONCURRENT)
    void onThousandsOfTinyFiles() {
        assertSettlesThousandsOfTinyFiles();
    }

    @Test
    @Execution(CONCURRENT)
    void onALineLongerThanTheHeap() throws IOException {
        Path folder = lab().write("endless", Map.of("line", "short\n"));
        try (RandomAccessFile sparse =
                new RandomAccessFile(folder.resolve("line").toFile(), "rw")) {
            sparse.setLength((1L << 30) + (1 << 20));
        }
        lab().run("lab deliver %s inbox/endless", folder).expect(0);
        lab().run("dataset adopt endless inbox/endless").expect(0);
        assertSettles("endless", "--split-size 512M" + ANY_FILE, "REJECTED,2\n");
    }
}
