package io.quorate.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.gson.JsonParser;
import io.quorate.client.JobState;
import io.quorate.client.JobStatus;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Member;
import io.quorate.transport.PublicHalf;
import io.quorate.transport.SiteEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** All that needs no site. The module acceptance has the rest. */
class MainTest {
    private final ByteArrayOutputStream out = new ByteArrayOutputStream();
    private final ByteArrayOutputStream err = new ByteArrayOutputStream();

    @ParameterizedTest
    @ValueSource(
            strings = {"--home /nowhere dataset list", "dataset --home /nowhere list", "dataset list --home=/nowhere"})
    void theHomeMayStandAnywhere(String line) {
        assertThat(run(line)).isEqualTo(2);
        assertThat(err.toString(UTF_8)).hasLineCount(1).contains("no federation.toml in /nowhere");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "fly",
                "dataset",
                "submit id",
                "wait id --timeout soon",
                "submit id --input x --split-size 9999999999T"
            })
    void badUsageGetsOneLine(String line) {
        assertThat(run(line)).isEqualTo(2);
        assertThat(out.toString(UTF_8)).isEmpty();
        assertThat(err.toString(UTF_8)).hasLineCount(1).contains("--help");
    }

    /** Java has replaced the bytes by then, so the sites would run another command than the one that was typed. */
    @Test
    void anArgumentThatIsNotTextIsRefused() {
        assertThat(run("submit id --input x --mapper caf\uFFFD --home /nowhere"))
                .isEqualTo(2);
        assertThat(err.toString(UTF_8)).hasLineCount(1).contains("is not text in this locale");
    }

    @Test
    void outputThatCannotBeWrittenIsAFailure() throws IOException {
        try (PrintStream full = new PrintStream("/dev/full", UTF_8)) {
            assertThat(new Main(full, new PrintStream(err, true, UTF_8)).run("--help"))
                    .isEqualTo(2);
        }
        assertThat(err.toString(UTF_8)).contains("could not be written");
    }

    @Test
    void aRepeatedReplacementOfKeysChangesNothing(@TempDir Path home) throws IOException {
        HostAndPort address = HostAndPort.fromParts("localhost", 1);
        Member former = Identity.create(home.resolve("former"), "north").member();
        Member renewed = Identity.create(home.resolve("renewed"), "north").member();
        Path half = new PublicHalf(renewed, Optional.of(address)).writeInto(home);
        Path file = home.resolve(FederationFile.NAME);
        FederationFile.create(0, List.of(new SiteEntry(former, address)), List.of())
                .withNewKeys(new SiteEntry(renewed, address), Set.of())
                .write(file);
        String replaced = Files.readString(file);

        assertThat(run("federation replace-key " + half + " --home " + home)).isZero();
        assertThat(file).hasContent(replaced);
        assertThat(err.toString(UTF_8)).contains("has these keys already");
    }

    @Test
    void anErrorIsOneDocumentTooIfJsonIsAskedFor() {
        assertThat(run("status --json")).isEqualTo(2);
        assertThat(JsonParser.parseString(out.toString(UTF_8))
                        .getAsJsonObject()
                        .get("exitCode")
                        .getAsInt())
                .isEqualTo(2);
    }

    @Test
    void progressIsABarOnATerminalAndSaysEachThingOnceInALog() {
        JobStatus stalled = new JobStatus(
                "id",
                JobState.STALLED,
                Optional.of("why"),
                Optional.empty(),
                List.of("a"),
                new JobStatus.Progress(3, 2),
                new JobStatus.Progress(1, 0),
                List.of(),
                new TreeMap<>(),
                new TreeMap<>(),
                0,
                0,
                0,
                new TreeMap<>(),
                List.of("mind"));
        try (ProgressDisplay log = new ProgressDisplay(new PrintStream(err, true, UTF_8), false);
                ProgressDisplay terminal = new ProgressDisplay(new PrintStream(out, true, UTF_8), true)) {
            log.show(stalled);
            log.show(stalled);
            terminal.show(stalled);
        }
        assertThat(err.toString(UTF_8))
                .hasLineCount(3)
                .contains("stalled: why", "warning: mind", "maps 2/3")
                .doesNotContain("\r");
        assertThat(out.toString(UTF_8)).contains("[############------------]");
    }

    private int run(String line) {
        return new Main(new PrintStream(out, true, UTF_8), new PrintStream(err, true, UTF_8)).run(line.split(" ", -1));
    }
}
