package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The seeds that every build runs can fail. */
class PlantedBugTest {
    @ParameterizedTest
    @EnumSource
    void theBuildsSeedsCatch(PlantedBug bug, @TempDir Path folder) throws Exception {
        List<?> failures = (List<?>) new PatchedBuild(bug.edits, folder)
                .loadClass(Seeds.class.getName())
                .getMethod("runUntilBroken", String.class)
                .invoke(null, bug.broken.name());

        assertThat(failures).anyMatch(failure -> failure.toString().contains(bug.broken.name()));
    }
}
