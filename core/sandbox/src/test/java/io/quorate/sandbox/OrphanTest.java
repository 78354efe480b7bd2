package io.quorate.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sandbox.keeper.Keeper;
import io.quorate.sandbox.keeper.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class OrphanTest {
    /** Ends after it has started a sandbox's outer layer, and before its keeper has heard from that. */
    static final class EndsEarly {
        private EndsEarly() {}

        public static void main(String[] arguments) throws IOException {
            String script = "echo; read untilTheJvmEnds || :\n" + Keeper.END_OF_SCRIPT;
            ProcessBuilder outerLayer =
                    new ProcessBuilder("unshare", "--user", "--map-root-user", "sh", "-ec", script, "-", "true");
            new Keeper(Layout.EMPTY, false)
                    .start(outerLayer.redirectError(ProcessBuilder.Redirect.INHERIT))
                    .inputReader()
                    .readLine();
        }
    }

    /** The pipe stays open until that layer has ended. */
    @Test
    void aSandboxThatNoKeeperTracesYetEndsWithItsJvm(@TempDir Path folder) throws Exception {
        String script = "timeout -s KILL 240 sh -c \"$java '$1' 2>&1 | cat > said\"";

        assertThat(Files.readString(Stage.run(folder, script, EndsEarly.class).resolve("said")))
                .isEqualTo("the sandbox's JVM has ended\n");
    }
}
