package io.quorate.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import java.io.File;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.stream.Stream;

/** Runs {@code examples/cron/settle-night} on a lab, as cron would. */
public final class CronScript {
    private CronScript() {}

    /** Returns all that it printed. */
    @CanIgnoreReturnValue
    public static String run(Lab lab, int exitCode, Object... arguments) throws IOException, InterruptedException {
        ProcessBuilder script = new ProcessBuilder(
                Stream.concat(Stream.of(Checkout.ROOT.resolve("examples/cron/settle-night")), Stream.of(arguments))
                        .map(Object::toString)
                        .toList());
        script.environment()
                .putAll(Map.of(
                        "PATH",
                        Checkout.ROOT + File.pathSeparator + System.getenv("PATH"),
                        "QUORATE_HOME",
                        lab.home().toString(),
                        "QUORATE_NO_BUILD",
                        "1"));
        Path log = lab.file("settle-night.log");
        Process process = Tools.start(script.redirectErrorStream(true).redirectOutput(log.toFile()));
        assertThat(process.waitFor()).as(() -> Lab.read(log)).isEqualTo(exitCode);
        return Lab.read(log);
    }
}
