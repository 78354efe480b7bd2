package io.quorate.acceptance.harness;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.quorate.prerequisites.Prerequisites;
import io.quorate.sandbox.ChildSandbox;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** Programs that some tests need, and that a JDK and Maven do not bring. */
public final class Tools {
    private Tools() {}

    /** Finds one of these names on the PATH. Otherwise skips the test and says so; under .ci/run, fails it. */
    public static Path require(String purpose, String... names) {
        Optional<Path> found = Stream.of(names)
                .flatMap(name -> Splitter.on(File.pathSeparator)
                        .splitToStream(System.getenv("PATH"))
                        .map(folder -> Path.of(folder, name)))
                .filter(Files::isExecutable)
                .findFirst();
        return require(found, purpose + ", since " + names[0] + " is not on the PATH; .ci/run installs it");
    }

    /** Likewise for an installation of Spark that testing/scripts/spark/home has assembled under target/spark. */
    public static Path requireSpark(String version) {
        return require(
                Optional.of(Checkout.ROOT.resolve("target/spark/" + version))
                        .filter(home -> Files.exists(home.resolve("RELEASE"))),
                "the tests on other Sparks, since target/spark/" + version + " is missing; .ci/run assembles it");
    }

    /** Likewise for the JDK of this major version, which the variable {@code JAVA_HOME_<version>} names. */
    public static Path requireJdk(int version) {
        String variable = "JAVA_HOME_" + version;
        return require(
                Optional.ofNullable(System.getenv(variable)).map(Path::of),
                "the test of unlike JDKs, since " + variable + " is not set; .ci/run sets it");
    }

    /** Likewise for a task's sandbox, without which a lab runs no Hadoop or streaming job, nor other code that could write files. */
    public static void requireSandbox() {
        ChildSandbox.Best best = ChildSandbox.ofThisHost();
        Prerequisites.require(
                best.sandbox() != ChildSandbox.NONE, "a test whose tasks need a sandbox, since " + best.obstacle());
    }

    /** Likewise for what a command of the shell tries out, such as a feature of the kernel. */
    public static void requireSuccess(String purpose, String command) throws IOException, InterruptedException {
        boolean works = new ProcessBuilder("sh", "-c", command).start().waitFor() == 0;
        Prerequisites.require(works, purpose + ", since this fails here: " + command);
    }

    private static Path require(Optional<Path> found, String absence) {
        Prerequisites.require(found.isPresent(), absence);
        return found.orElseThrow();
    }

    /** In a session of its own: Linux shares the processors among sessions, and each process of a lab has one. See journal/test-tiers.md. */
    public static Process start(ProcessBuilder program) throws IOException {
        List<String> words = program.command();
        try {
            return program.command(
                            Stream.concat(Stream.of("setsid"), words.stream()).toList())
                    .start();
        } finally {
            program.command(words);
        }
    }

    /** Returns all that the program printed, and fails unless it exits 0. */
    @CanIgnoreReturnValue
    public static String run(ProcessBuilder program) throws IOException, InterruptedException {
        Process process = start(program.redirectErrorStream(true));
        String output = new String(process.getInputStream().readAllBytes(), UTF_8);
        assertThat(process.waitFor())
                .as("%s printed %s", program.command(), output)
                .isZero();
        return output;
    }
}
