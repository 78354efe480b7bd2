package io.quorate.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.check.judge.Judgement;
import io.quorate.check.judge.Promise;
import io.quorate.check.record.Recorder;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Short runs of the real command. Their records stay under target/checks. */
class OutsideCheckIT {
    private static final Path ROOT = Path.of(System.getProperty("quorate.root"));

    @Test
    void everyPromiseHoldsThroughNinetySecondsOfFaults() throws Exception {
        Judgement judgement = check(0, "--seed", "1", "--duration", "90s");

        for (Promise promise : Promise.values()) {
            assertThat(judgement.on(promise).word())
                    .as(judgement.report())
                    .isEqualTo(promise.isTestedByEveryRun() ? "held" : "untested");
        }
    }

    @Test
    void soDoThoseThatNeedTheDrills() throws Exception {
        Judgement judgement = check(0, "--seed", "1", "--duration", "0s", "--large", "0", "--drills");

        for (Promise promise : Promise.values()) {
            if (promise.needsDrills()) {
                assertThat(judgement.on(promise).word()).as(judgement.report()).isEqualTo("held");
            }
        }
    }

    @Test
    void sitesThatLeakOneSegmentAreCaught() throws Exception {
        Judgement judgement = check(5, "--seed", "1", "--duration", "0s", "--break", "lie a --how leak");

        assertThat(judgement.on(Promise.NO_LEAK).word()).as(judgement.report()).isEqualTo("BROKEN");
        assertThat(judgement.on(Promise.RIGHT_BYTES).word()).isEqualTo("held");
    }

    private static Judgement check(int expectedExit, String... options) throws IOException, InterruptedException {
        Path folder =
                Files.createTempDirectory(Files.createDirectories(ROOT.resolve("testing/check/target/checks")), "run");
        Path output = folder.resolve("output.txt");
        List<String> command = new ArrayList<>(
                List.of(ROOT.resolve("quorate").toString(), "lab", "check", "--record", folder.toString()));
        command.addAll(List.of(options));
        ProcessBuilder builder =
                new ProcessBuilder(command).redirectErrorStream(true).redirectOutput(output.toFile());
        builder.environment().put("QUORATE_NO_BUILD", "1");
        int exit = builder.start().waitFor();
        assertThat(exit).as(Files.readString(output)).isEqualTo(expectedExit);
        return new Judgement(Recorder.parse(Files.readAllLines(folder.resolve(Recorder.FILE_NAME))));
    }
}
