package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.ImmutableSortedMap;
import io.quorate.api.Job;
import io.quorate.api.Parameters;
import io.quorate.api.Plan;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import io.quorate.prerequisites.Prerequisites;
import java.io.File;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.jar.JarEntry;
import java.util.jar.JarOutputStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class PlanningInTheClientTest {
    public static final class MakesAFolder implements Job {
        @Override
        public Plan plan(Parameters parameters) {
            parameters.find("exit").ifPresent(code -> Runtime.getRuntime().halt(Integer.parseInt(code)));
            System.out.println("planning");
            new File(parameters.require("folder")).mkdir();
            Round round = Round.of(() -> (key, values, context) -> context.emit(key, key));
            return Plan.map(() -> (line, context) -> context.emit(line, line))
                    .reduce(round.judgingFiles())
                    .reduce(round.gathering(8))
                    .reduce(round.inPartitions(1))
                    .stripedBy(StripeKey.ITSELF)
                    .regroupable();
        }
    }

    /** Plans the job in this jar, and prints its number of rounds. */
    static final class Submitter {
        private Submitter() {}

        public static void main(String[] arguments) {
            Plan plan = new JobCode(Path.of(arguments[0]), MakesAFolder.class.getName())
                    .plan(Map.of("folder", arguments[1]), ImmutableSortedMap.of(), Boolean.getBoolean("trusted"));
            System.out.println("rounds: " + plan.rounds().size());
        }
    }

    private JobCode code;
    private Path made;

    @BeforeEach
    void packJob(@TempDir Path folder) throws IOException {
        made = folder.resolve("made");
        code = new JobCode(folder.resolve("job.jar"), MakesAFolder.class.getName());
        String entry = code.className().replace('.', '/') + ".class";
        try (JarOutputStream jar = new JarOutputStream(Files.newOutputStream(code.jar()));
                InputStream bytes = MakesAFolder.class.getClassLoader().getResourceAsStream(entry)) {
            jar.putNextEntry(new JarEntry(entry));
            bytes.transferTo(jar);
        }
    }

    @Test
    void aJobsPlanCannotChangeItsSubmittersFiles() throws Exception {
        requireASandbox();

        Plan plan = code.plan(Map.of("folder", made.toString()), ImmutableSortedMap.of(), false);

        assertThat(made).doesNotExist();
        assertThat(plan.partitions(64)).containsExactly(64, 8, 1);
        assertThat(plan.partitions(8)).containsExactly(8, 1);
        assertThat(plan)
                .matches(Plan::mayHaveStripes)
                .matches(Plan::judgesFiles)
                .matches(each -> !each.hasFolders());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rootPlansAnotherUsersPrivateJarInTheSandboxToo(boolean closesItsFolder) throws Exception {
        requireASandbox();
        Prerequisites.require(System.getProperty("user.name").equals("root"), "a test that needs root");
        Path closed = closesItsFolder ? code.jar().getParent() : code.jar();
        Files.setAttribute(closed, "unix:uid", 4242);
        Files.setAttribute(closed, "unix:mode", 0700);

        Plan plan = code.plan(Map.of("folder", made.toString()), ImmutableSortedMap.of(), false);

        assertThat(plan.rounds()).hasSize(3);
        assertThat(made).doesNotExist();
    }

    /** The mounts put them there without a copy. */
    @ParameterizedTest
    @ValueSource(strings = {"java", "api", "client"})
    void alsoIfItsOwnJavaOrClassesLieInAnotherUsersClosedFolder(String part, @TempDir Path closed) throws Exception {
        requireASandbox();
        Prerequisites.require(System.getProperty("user.name").equals("root"), "a test that needs root");
        Path java = Path.of(System.getProperty("java.home"));
        Class<?> type = part.equals("api") ? Job.class : JobCode.class;
        Path original = part.equals("java")
                ? java
                : Path.of(
                        type.getProtectionDomain().getCodeSource().getLocation().toURI());
        Path moved = closed.resolve(part);
        if (Files.isDirectory(original)) {
            Files.createDirectory(moved);
        } else {
            Files.createFile(moved);
        }
        Files.setAttribute(closed, "unix:uid", 4242);
        Files.setAttribute(closed, "unix:mode", 0700);
        ProcessBuilder builder =
                part.equals("java") ? submitter(moved, "") : submitter(java, moved + File.pathSeparator);
        String mount = "mount --bind -o ro \"$0\" \"$1\"; shift; exec \"$@\"";
        builder.command()
                .addAll(0, List.of("unshare", "--mount", "sh", "-ec", mount, original.toString(), moved.toString()));

        assertThat(outputOf(builder)).contains("rounds: 3");
        assertThat(made).doesNotExist();
    }

    @Test
    void itIsRefusedIfItsTemporaryFolderIsClosedToo() throws Exception {
        requireASandbox();
        Prerequisites.require(System.getProperty("user.name").equals("root"), "a test that needs root");
        Path closed = code.jar().getParent();
        Files.setAttribute(closed, "unix:uid", 4242);
        Files.setAttribute(closed, "unix:mode", 0700);
        ProcessBuilder builder = submitter(Path.of(System.getProperty("java.home")), "");
        builder.command().add(1, "-Djava.io.tmpdir=" + closed);

        assertThat(outputOf(builder)).contains("java.io.tmpdir");
        assertThat(made).doesNotExist();
    }

    @Test
    void aPlanThatFailsOrEndsItsJvmIsRefused() throws Exception {
        requireASandbox();

        assertThatThrownBy(() -> code.plan(Map.of(), ImmutableSortedMap.of(), false))
                .isInstanceOf(QuorateException.class)
                .hasMessageContainingAll("MakesAFolder", "folder");
        assertThatThrownBy(() -> code.plan(Map.of("exit", "0"), ImmutableSortedMap.of(), false))
                .isInstanceOf(QuorateException.class)
                .hasMessageContaining("its JVM has ended");
    }

    @Test
    void aClientWithoutBubblewrapRunsNoStrangersPlan() throws IOException {
        assertThat(planWithoutBubblewrap("", false)).contains("bubblewrap", "--trust-jar");

        assertThat(made).doesNotExist();
    }

    @Test
    void itStillPlansAJarThatIsTrustedOrItsOwn() throws IOException {
        assertThat(planWithoutBubblewrap("", true)).contains("rounds: 3");
        assertThat(planWithoutBubblewrap(code.jar() + File.pathSeparator, false))
                .contains("rounds: 3");
    }

    @Test
    void aTrustedJarIsStillConfinedWhereItCanBe() throws Exception {
        requireASandbox();

        assertThat(code.plan(Map.of("folder", made.toString()), ImmutableSortedMap.of(), true)
                        .rounds())
                .hasSize(3);
        assertThat(made).doesNotExist();
    }

    private String planWithoutBubblewrap(String beforeClassPath, boolean isTrusted) throws IOException {
        ProcessBuilder builder = submitter(Path.of(System.getProperty("java.home")), beforeClassPath);
        builder.command().add(1, "-Dtrusted=" + isTrusted);
        builder.environment().put("PATH", made.getParent().toString());
        return outputOf(builder);
    }

    private ProcessBuilder submitter(Path java, String beforeClassPath) {
        return new ProcessBuilder(
                java + "/bin/java",
                "-cp",
                beforeClassPath + System.getProperty("java.class.path"),
                Submitter.class.getName(),
                code.jar().toString(),
                made.toString());
    }

    private static String outputOf(ProcessBuilder builder) throws IOException {
        return String.join(
                "\n",
                builder.redirectErrorStream(true).start().inputReader().lines().toList());
    }

    private static void requireASandbox() throws IOException, InterruptedException {
        Process trial = new ProcessBuilder("sh", "-c", "bwrap --unshare-all --ro-bind / / --proc /proc true").start();
        Prerequisites.require(trial.waitFor() == 0, "a test that needs bubblewrap");
    }
}
