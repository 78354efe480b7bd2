package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.Levels;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.spi.ToolProvider;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** It is in this module, since only the command has the adapters. */
class BuiltInJobsLevelTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "io.quorate.jobs.Settlement",
                "io.quorate.hadoop.streaming.StreamingJob",
                "io.quorate.sql.job.QueryJob"
            })
    void aJarThatTheClientShipsRunsOnTheFormerRelease(String className, @TempDir Path folder) {
        Path jar = JobCode.onClassPath(className).jar();
        if (Files.isDirectory(jar)) {
            String classes = jar.toString();
            jar = folder.resolve("classes.jar");
            ToolProvider.findFirst("jar")
                    .orElseThrow()
                    .run(System.out, System.err, "cf", jar.toString(), "-C", classes, ".");
        }

        assertThat(NewerApi.usedBy(List.of(jar), Set.of())).contains("Job.plan");
        assertThat(NewerApi.usedBy(
                        List.of(jar),
                        ApiListing.linesOf(Levels.CURRENT.oldest()).orElseThrow()))
                .as("a built-in job may use these only from the next level on: see docs/internals/releases.md")
                .isEmpty();
    }
}
