package io.quorate.trial;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.AdapterContext;
import io.quorate.api.Bytes;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.prerequisites.Prerequisites;
import io.quorate.sandbox.ChildSandbox;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A trial that runs apart shows its tasks what a site would. */
class TrialChildTest {
    @TempDir
    Path folder;

    /** Emits the first line that its command prints. */
    public static final class RunsACommand implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            String command = parameters.require("command");
            return Plan.map(() -> (line, context) -> {
                        Process shell = new ProcessBuilder("bash", "-c", command).start();
                        context.emit(Bytes.of(shell.inputReader().readLine()), line);
                        shell.waitFor();
                    })
                    .reduce(Round.of(() -> (key, values, context) -> context.emit(key, Bytes.of("1"))));
        }
    }

    private Trial trial() throws IOException {
        return Trial.of(RunsACommand.class)
                .input(Files.writeString(folder.resolve("input"), "a\n"))
                .partitions(1);
    }

    private static Verdict inSandbox(Trial trial) throws IOException {
        ChildSandbox.Best best = ChildSandbox.ofThisHost();
        Prerequisites.require(
                best.sandbox() != ChildSandbox.NONE, "a test of a trial's sandbox, since " + best.obstacle());
        return trial.runApart(warning -> {
            throw new AssertionError(warning);
        });
    }

    @Test
    void eachTaskStartsInAnEmptyFolderAndChangesNoFileOfTheUsers() throws IOException {
        String command = "echo x > " + folder + "/written && ls -A | wc -l; touch left";

        Verdict verdict = inSandbox(trial().parameter("command", command).output(folder.resolve("parts")));

        assertThat(verdict).isInstanceOf(Verdict.Repeats.class);
        assertThat(folder.resolve("parts/part-r-00000")).hasContent("0\t1");
        assertThat(folder.resolve("written")).doesNotExist();
    }

    @Test
    void aTaskThatGoesOnWithoutAServiceFails() throws IOException {
        try (ServerSocket service = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            String command = "(: > /dev/tcp/127.0.0.1/" + service.getLocalPort() + "); echo 1";

            assertThat(inSandbox(trial().parameter("command", command)).describe())
                    .contains("Tasks have no network");
        }
    }

    @Test
    void soDoesOneThatOutgrowsItsScratchSize() throws IOException {
        Trial trial = trial().parameter("command", "fallocate -l 50M big; sleep 1; echo 1");

        assertThat(inSandbox(trial.parameter(AdapterContext.SCRATCH_MIB, "10")).describe())
                .contains("held over 10 MiB");
    }

    @Test
    void anInvalidJobIsRefusedWithItsReason() {
        assertThatThrownBy(() -> trial().runApart(warning -> {}))
                .isInstanceOf(IllegalArgumentException.class)
                .hasMessageContaining("command");
    }
}
