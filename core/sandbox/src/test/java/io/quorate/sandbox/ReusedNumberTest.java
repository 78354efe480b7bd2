package io.quorate.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReusedNumberTest {
    /** Runs in a PID namespace of its own, where it can choose the next number. */
    static final class ClosesLate {
        private ClosesLate() {}

        public static void main(String[] arguments) throws IOException {
            ConfinedProcess ended =
                    ChildSandbox.NONE.start(new ProcessBuilder("true"), Path.of("control"), List.of(), List.of());
            Process stranger = strangerWith(ended.process().onExit().join().pid());

            ended.close();

            stranger.getOutputStream().close();
            System.out.println(stranger.inputReader().readLine());
        }

        /** It has a child, and prints how that has ended. A new thread of this JVM's may take the number first. */
        private static Process strangerWith(long number) throws IOException {
            for (int tries = 0; tries < 1_000; tries++) {
                Process stranger = new ProcessBuilder(
                                "sh",
                                "-c",
                                "echo $(($0 - 1)) > /proc/sys/kernel/ns_last_pid;"
                                        + " sh -c 'sh -c \"echo \\$PPID; cat\"; echo $?'; :",
                                Long.toString(number))
                        .start();
                if (Long.parseLong(stranger.inputReader().readLine()) == number) {
                    return stranger;
                }
                stranger.getOutputStream().close();
                stranger.onExit().join();
            }
            throw new IOException("the number stays taken");
        }
    }

    @Test
    void closingAnEndedChildSparesTheProcessThatHasItsNumberNow(@TempDir Path folder) throws Exception {
        String script = "timeout -s KILL 240 unshare --pid --kill-child --mount-proc ${java#$user} \"$1\" > said";

        assertThat(Files.readString(Stage.run(folder, script, ClosesLate.class).resolve("said")))
                .isEqualTo("0\n");
    }
}
