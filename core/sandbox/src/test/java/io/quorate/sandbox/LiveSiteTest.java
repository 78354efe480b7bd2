package io.quorate.sandbox;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** A task that meets the site's locks, sockets, mounts or changes gives the machine's answer, or its outcome does not count. */
class LiveSiteTest {
    /** The folder {@code above} has mounts below it, and {@code plain} has none. Root holds the locks until the script ends. */
    private static final String STAGE = """
            mkdir -p plain above/other above/no-overlay above/folder sockets
            for file in plain/own plain/own-log plain/held plain/part plain/record above/rate above/busy; do echo 1 > $file; done
            echo 7 > plain/seven; ln -s ../plain/part above/link
            chown -hR 4242:4242 plain above sockets
            mount --bind sockets /srv
            # Like FUSE, the first is of no type that the sandbox knows.
            mount -t mqueue other above/other; mount -t proc proc above/no-overlay
            mkdir -p roots/sub closed/unlisted/open; chmod 711 */unlisted; chmod 777 */unlisted/open
            echo 1 | tee roots/sub/lock roots/sub/rate > roots/sub/log; truncate -s 100M plain/huge above/huge
            chmod 666 roots/sub/rate roots/sub/log */huge
            truncate -s 1M plain/table; exec 6<> plain/table 7< roots/sub/lock 8< plain/part 9<> plain/record; flock 7
            cat > lock <<'END'
            open F, '+<&=', 0; exit !fcntl F, 37, $range = pack 's x6 q q x8', @ARGV
            END
            perl lock 0 10 5 <&8; perl lock 1 0 0 <&9; perl lock 1 0 0 <&6
            cat > datagram <<'END'
            use Socket; socket S, AF_UNIX, SOCK_DGRAM, 0; $at = pack_sockaddr_un pop;
            exit !send S, 7, 0, $at unless @ARGV; bind S, $at; $| = 1; print "\\n"; <STDIN>
            END
            $java "$1" > verdicts 6<&- 7<&- 8<&- 9<&-
            """;

    private static final String CHANGED = "the site changed ";

    /** The task runs its first command, the site makes its change, and the task answers 7 if its second command succeeds. */
    enum Case {
        LOCK_OF_ANOTHER_USER("! flock -n roots/sub/lock true", "7"),
        LOCK_ON_A_PART("! perl lock 1 14 1 <> plain/part && perl lock 1 15 1 <> plain/part", "7"),
        EXCLUSIVE_RECORD("! perl lock 0 0 0 < plain/record && grep 1 plain/record", "7"),
        EXCLUSIVE_RECORD_OF_A_LARGE_FILE("! perl lock 0 0 0 < plain/table", ".*table while the site had locked it.*"),
        DATAGRAM(
                ":",
                "perl datagram serve $PWD/plain/socket",
                noticed("socket") + "perl datagram $PWD/plain/socket",
                ".*a service of the site's.*"),
        LATE_SERVICE(
                ":",
                "perl datagram serve /srv/late",
                noticed("late") + "perl datagram /srv/late",
                CHANGED + "/srv/late.*"),
        OTHER_FILE_SYSTEM("mkdir above/other/new", "7"),
        WRITE_WITHOUT_OVERLAY(
                "echo 1000 > above/no-overlay/self/oom_score_adj", ".*no-overlay, which the site's user.*"),
        HUGE_FILE_IN_A_TOP("echo >> plain/huge", ".*plain/huge, which the site's user.*"),
        HUGE_FILE_ABOVE_A_MOUNT("echo >> above/huge", ".*above/huge, which the site's user.*"),
        LISTING_BESIDE_THOSE("ls plain above", "7"),
        UNLISTED_FOLDER("echo > closed/unlisted/open/new", ".*unlisted, which belongs.*"),
        COPY_BY_THE_OVERLAY("exec 3<> plain/own", "echo 7 > plain/own", "grep 7 <&3", CHANGED + ".*own .*"),
        COPY_OF_ANOTHER_OWNERS(":", "echo 7 > roots/sub/rate", "grep 7 roots/sub/rate", CHANGED + ".*rate .*"),
        COPY_ABOVE_A_MOUNT(":", "echo 7 > above/rate", "grep 7 above/rate", CHANGED + ".*rate .*"),
        LOGS_THAT_BOTH_APPEND_TO(
                "echo | tee -a plain/own-log roots/sub/log",
                "echo | tee -a plain/own-log >> roots/sub/log",
                "echo | tee -a plain/own-log roots/sub/log",
                "7"),
        NEW_NAME(":", "echo 7 > above/new", noticed("new") + "grep 7 above/new", CHANGED + ".*new .*"),
        REMOVED_NAME(":", "rm above/busy", noticed("busy") + "! test -e above/busy", CHANGED + ".*busy .*"),
        REPLACED_FOLDER(
                "test -e above/folder/new",
                "mv above/folder above/old; mkdir -p above/folder/new",
                noticed("old") + "test -e above/folder/new || test -e above/old",
                CHANGED + ".*"),
        REPLACED_LINK(
                "cat above/link above/link",
                "ln -sfn ../plain/seven above/link",
                noticed("link") + "grep 7 above/link",
                CHANGED + ".*link .*"),
        CHANGES_THAT_IT_DOES_NOT_USE(":", "echo > above/rate; echo > above/unused", noticed("unused") + ":", "7"),
        OPEN_NAME_IS_REPLACED(
                "exec 3< plain/held",
                "sed -i s/1/7/ plain/held",
                "timeout 3 sh -c 'until grep 7 plain/held; do sleep 0.1; done'",
                "7|" + CHANGED + ".*"),
        OPEN_NAMED_PIPE(
                ":",
                "mkfifo plain/pipe; exec 3<> plain/pipe; echo 7 >&3; echo; read end",
                "timeout 3 head -1 plain/pipe",
                "7|.*pipe.*"),
        OPEN_CHANGE_AFTER_THE_READ("cat <> plain/own", "echo 7 > plain/own", ":", "7"),
        OPEN_READ_OF_A_HUGE_FILE("head -c 1 plain/huge", "7");

        private final String first;
        private final String change;
        private final String second;
        private final String verdict;

        Case(String command, String verdict) {
            this(":", ":", command, verdict);
        }

        Case(String first, String change, String second, String verdict) {
            this.first = first;
            this.change = change;
            this.second = second;
            this.verdict = verdict;
        }

        /** Waits for the keeper's mount. */
        private static String noticed(String name) {
            return "timeout 50 sh -c 'until grep \"/" + name + " \" /proc/self/mounts; do sleep 0.1; done'; ";
        }
    }

    static final class RunsCases {
        private RunsCases() {}

        public static void main(String[] arguments) throws IOException {
            for (Case each : Case.values()) {
                System.out.println(each + "=" + verdictOn(each));
            }
        }

        private static String verdictOn(Case job) throws IOException {
            Path here = Path.of("").toAbsolutePath();
            String task =
                    "echo; read go; { %s; } > /dev/null; echo; read go; (%s) > /dev/null && echo 7 || echo 1; read end"
                            .formatted(job.first, job.second);
            ProcessBuilder builder = new ProcessBuilder("sh", "-c", task).directory(here.toFile());
            Path control = Files.createTempDirectory(here.resolve("control"), "");
            try (ConfinedProcess child = ChildSandbox.WHOLE.start(builder, control, List.of(), List.of())) {
                child.process().inputReader().readLine();
                child.watch(Long.MAX_VALUE);
                step(child.process());
                Process site = new ProcessBuilder("sh", "-c", job.change + "; echo").start();
                site.inputReader().readLine();
                String answer = step(child.process());
                try {
                    return child.refusal().orElse(answer);
                } catch (IOException doesNotCount) {
                    return doesNotCount.getMessage();
                } finally {
                    site.getOutputStream().close();
                    site.onExit().join();
                }
            }
        }

        private static String step(Process task) throws IOException {
            task.outputWriter().append('\n').flush();
            return task.inputReader().readLine();
        }
    }

    private static Map<String, String> verdicts;

    @BeforeAll
    static void runAll(@TempDir Path folder) throws Exception {
        String lines =
                Files.readString(Stage.run(folder, STAGE, RunsCases.class).resolve("verdicts"));
        verdicts =
                Splitter.on('\n').omitEmptyStrings().withKeyValueSeparator('=').split(lines);
    }

    @ParameterizedTest
    @EnumSource(mode = EnumSource.Mode.MATCH_NONE, names = "OPEN_.*")
    void aTaskGivesTheMachinesAnswerOrDoesNotCount(Case job) {
        assertThat(verdicts.get(job.name())).as(job.name()).matches(job.verdict);
    }

    @Test
    @ExpectedToFail(value = "an overlay keeps a name that is in use", withExceptions = AssertionError.class)
    void aTaskSeesThatANameWhichItHoldsOpenWasReplaced() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_NAME_IS_REPLACED);
    }

    @Test
    @ExpectedToFail(value = "a pipe in an overlay is another pipe", withExceptions = AssertionError.class)
    void aTaskReadsANamedPipeOfTheSites() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_NAMED_PIPE);
    }

    @Test
    @ExpectedToFail(value = "Linux records only that it was used", withExceptions = AssertionError.class)
    void aTaskMayReadWhatItsSandboxCannotWrite() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_READ_OF_A_HUGE_FILE);
    }

    @Test
    @ExpectedToFail(value = "Linux does not record a file's last read", withExceptions = AssertionError.class)
    void aTaskCountsIfTheChangeCameAfterItsRead() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_CHANGE_AFTER_THE_READ);
    }
}
