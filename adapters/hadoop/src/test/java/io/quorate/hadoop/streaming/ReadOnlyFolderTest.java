package io.quorate.hadoop.streaming;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.quorate.kernel.JobFailure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site's sandbox shows a command the site's folders read-only. Here the command makes such a sandbox itself. */
class ReadOnlyFolderTest {
    private static final String SANDBOX = "bwrap --unshare-user --dev-bind / / --ro-bind $site $site --tmpfs /var/tmp ";

    private ScriptRun run;

    @BeforeAll
    static void requireTools() throws Exception {
        String trial = "site=/usr; " + SANDBOX + "true";
        boolean works = new ProcessBuilder("sh", "-c", trial).start().waitFor() == 0 && FileTrace.worksHere();
        if (!works) {
            System.err.println("SKIPPED: the tests of read-only folders, which need bwrap and strace");
        }
        assumeTrue(works);
    }

    @BeforeEach
    void prepare(@TempDir Path folder) throws IOException {
        Path site = Files.createDirectory(folder.resolve("site"));
        Files.writeString(site.resolve("old"), "");
        run = new ScriptRun(folder).input("a", "euro\n").with("site", site.toString());
    }

    private String resultAfter(String script) throws IOException, JobFailure {
        return run.ship("map.sh", script + "\ncat\n").result(SANDBOX + "sh map.sh", "NONE");
    }

    private void trace() {
        run.with(StreamingJob.UNSHIPPED, NameFilter.of(List.of("rates")).encode());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "seq 100000 | sort -S 100K -T $site | wc -l",
                "echo x >> $site/old",
                "mkdir $site/spill",
                "mv $site/old $site/new"
            })
    void aCommandThatHidesAWriteOutsideItsFoldersFails(String writing) {
        trace();

        assertThatThrownBy(() -> resultAfter("(" + writing + ") 2> /dev/null"))
                .isInstanceOf(JobFailure.class)
                .hasMessageContainingAll("tried to write", "/site/", "$TMPDIR");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "test -w $site",
                "mkdir -p $site; rm -f $site/none",
                "mkdir $site/__pycache__; touch $site/module.pyc",
                "echo Read-only file system >&2"
            })
    void questionsAndCachesDoNotFailIt(String harmless) throws Exception {
        trace();

        assertThat(resultAfter(harmless)).startsWith("euro");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "seq 100000 | sort -S 100K -T /var/tmp/sort | wc -l",
                "echo x >> /var/tmp/sort/old",
                "mktemp -d -p /var/tmp/sort"
            })
    void soDoesOneThatHidesAWriteToAFolderThatTheSandboxHides(String writing) {
        trace();

        assertThatThrownBy(() -> resultAfter("(" + writing + ") 2> /dev/null"))
                .isInstanceOf(JobFailure.class)
                .hasMessageContainingAll("tried to write /var/tmp/sort/", "$TMPDIR");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "touch /var/tmp/own/a/b || { mkdir -p /var/tmp/own/a; touch /var/tmp/own/a/b; }",
                "mkdir /var/tmp/own/a || mkdir /var/tmp/own /var/tmp/own/a",
                "test -e /var/tmp/none/lock; rm -f /var/tmp/none/lock",
                "touch $TMPDIR/none/log"
            })
    void aCommandMayMakeItsOwnFolderThereOrOnlyLookForOne(String harmless) throws Exception {
        trace();

        assertThat(resultAfter(harmless)).startsWith("euro");
    }

    @Test
    void aCommandWithoutATraceFailsIfItPrintsTheError() {
        assertThatThrownBy(() -> resultAfter("mkdir $site/spill"))
                .isInstanceOf(JobFailure.class)
                .hasMessageContaining("only to its own folders");
    }
}
