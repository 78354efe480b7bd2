package io.quorate.engine;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledIfSystemProperty;
import org.junit.jupiter.api.extension.ExtendWith;

@ExtendWith(UnderSpark.class)
class SparkClusterEngineTest extends ClusterEngineTest {
    /** It waits a minute for the restart, so the ordinary build runs it under the default scheduler only. */
    @Test
    @Override
    @EnabledIfSystemProperty(named = "quorate.thorough", matches = "true")
    void replacesAnExecutorThatLivesButRunsNothing() throws Exception {
        super.replacesAnExecutorThatLivesButRunsNothing();
    }
}
