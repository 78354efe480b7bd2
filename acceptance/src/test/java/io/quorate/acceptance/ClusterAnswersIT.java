package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;

@Order(30)
class ClusterAnswersIT extends RightAnswers {
    @Override
    Lab lab() {
        return Lab.shared("--workers 2");
    }
}
