package io.quorate.acceptance;

import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

@Order(30)
class ClusterAnswersIT extends RightAnswers {
    @Override
    Lab lab() {
        return Lab.shared("--workers 2");
    }

    @Test
    @Execution(CONCURRENT)
    void onThousandsOfTinyFiles() {
        assertSettlesThousandsOfTinyFiles();
    }
}
