package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableSortedMap;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

class PlanningInTheClientTest {
    public static final class MakesAFolder implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            new File(parameters.find("folder").orElseThrow()).mkdir();
            return Plan.map(() -> (line, context) -> context.emit(line, line))
                    .reduce(Round.of(() -> (key, values, context) -> context.emit(key, key)));
        }
    }

    @Test
    @ExpectedToFail(value = "a job is planned in the client's own JVM", withExceptions = AssertionError.class)
    void aJobsPlanCannotChangeItsSubmittersFiles(@TempDir Path folder) throws IOException {
        JobCode code = new JobCode(folder.resolve("job.jar"), MakesAFolder.class.getName());
        String entry = code.className().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(code.jar()));
                InputStream bytes = MakesAFolder.class.getClassLoader().getResourceAsStream(entry)) {
            jar.putNextEntry(new JarEntry(entry));
            bytes.transferTo(jar);
        }

        Plan plan = code.plan(Map.of("folder", folder.resolve("made").toString()), ImmutableSortedMap.of());

        assertThat(plan.rounds()).hasSize(1);
        assertThat(folder.resolve("made")).doesNotExist();
    }
}
