package io.quorate.acceptance;

import io.quorate.acceptance.harness.Lab;
import org.junit.jupiter.api.Order;

@Order(40)
class HdfsAnswersIT extends RightAnswers {
    @Override
    Lab lab() {
        return Lab.shared("--store hdfs");
    }
}
