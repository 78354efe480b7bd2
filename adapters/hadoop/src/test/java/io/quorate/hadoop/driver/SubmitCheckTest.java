package io.quorate.hadoop.driver;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SubmitCheckTest {
    @Test
    void aReaderThatAsksACombinedSplitForAPathReadsPaths() {
        assertThat("org/apache/hadoop/mapreduce/lib/input/CombineFileSplit.getPath")
                .matches(SubmitCheck.READS_PATHS);
    }
}
