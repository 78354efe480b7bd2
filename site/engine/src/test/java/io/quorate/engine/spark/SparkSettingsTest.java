package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.engine.EngineProperties;
import io.quorate.engine.plan.MapOutputCache;
import io.quorate.engine.task.KeyProbe;
import io.quorate.engine.task.MachineSettings;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SparkSettingsTest {
    /** The children's heaps come to the executor's, or to 512 MiB a core. */
    @ParameterizedTest
    @CsvSource({"16g, 16, 16384", "1g, 8, 4096"})
    void aYarnContainerHasRoomForTheChildJvms(String heap, String cores, long childHeapsMib) {
        EngineProperties settings = new EngineProperties(
                Path.of("work"),
                Optional.of("yarn"),
                1,
                heap,
                Optional.empty(),
                "",
                "",
                0,
                Map.of("spark.executor.cores", cores),
                MapOutputCache.Settings.DEFAULT,
                KeyProbe.NONE,
                new MachineSettings(
                        "/store",
                        Map.of(),
                        "",
                        new MachineSettings.Owner(ByteString.EMPTY, "a"),
                        1,
                        MachineSettings.Compression.NONE));

        assertThat(SparkSettings.of(settings, Path.of("scratch")).getSizeAsMb("spark.executor.memoryOverhead", "384m"))
                .isGreaterThan(childHeapsMib + 384);
    }
}
