package io.quorate.hadoop.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

class SubmitCheckTest {
    @Test
    @ExpectedToFail(value = "only FileSplit's method is known", withExceptions = AssertionError.class)
    void aReaderThatAsksACombinedSplitForAPathReadsPaths() {
        assertThat("org/apache/hadoop/mapreduce/lib/input/CombineFileSplit.getPath")
                .matches(SubmitCheck.READS_PATHS);
    }
}
