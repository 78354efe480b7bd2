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

/** A task that meets the site's locks, sockets, pipes, processes, mounts or changes gives the machine's answer, or its outcome does not count. */
class LiveSiteTest {
    /** The folder {@code above} has mounts below it, and {@code plain} has none. Root holds the locks until the script ends. */
    private static final String STAGE = """
            mkdir -p plain above/other above/no-overlay above/folder sockets
            for file in plain/own plain/own-log plain/held plain/part plain/record above/rate above/busy; do echo 1 > $file; done
            echo 7 > plain/seven; ln -s ../plain/part above/link
            for folder in plain/tree plain/moved plain/entered plain/swapped plain/full above/top; do
              mkdir -p $folder/sub; echo 1 > $folder/sub/file
            done
            mkdir above/empty plain/mixed; echo 1 | tee plain/gone plain/loose plain/guarded > above/fixed; chmod 444 above/fixed
            mkfifo above/pipe; echo 1 > plain/twin; ln plain/twin plain/sibling; ln plain/twin above/twin
            chown -hR 4242:4242 plain above sockets
            mkdir -p plain/mixed/roots shut/deep/down shut/near sealed; touch plain/mixed/roots/file shut/file
            mount --bind sockets /srv
            mount -t tmpfs -o mode=755 run /run; mkdir /run/nscd; mkdir -m 777 /run/nslcd
            # No overlay lies on a read-only mount, so the sockets there are the machine's own.
            mount -t tmpfs writable /mnt; mkdir above/read-only; mount --bind -o ro /mnt above/read-only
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
            echo 'exit !rename shift, shift' > rename
            cp /bin/cat unreadable; chmod 711 unreadable
            $user sh -c 'ln -s /bin/false plain/shell; echo > plain/secret; chmod 0 plain/secret'
            cat > signals <<'END'
            $SIG{USR1} = sub { $count++ }; $parent = $$;
            $child = fork or do { select undef, undef, undef, 0.0001 while kill USR1 => $parent; exit };
            open F, '>', 'plain/renamed';
            -e 'plain/own' && flock(F, 6) && rename('plain/renamed', 'plain/renamed') || exit 1 while $count < 200;
            kill KILL => $child;
            END
            cat > child-ends <<'END'
            sub await_sleep { 1 until `cat /proc/$parent/stat` =~ / S / }
            ($writev, $parent, $semaphore) = (`uname -m` =~ /x86/ ? 20 : 66, $$, semget 0, 1, 0600); pipe R, W;
            fork or do {
                await_sleep; kill CHLD => $parent; 1 while `cat /proc/$parent/status` =~ /ShdPnd:.*1/; await_sleep;
                semop $semaphore, pack 's3', 0, 1, 0; close W; 1 while <R>; exit;
            };
            ($call, $bytes) = (shift, 'x' x 1e7);
            $done = $call eq 'wait' ? semop $semaphore, pack 's3', 0, -1, 0 : 1e7 == ($call eq 'write' ? syswrite W, $bytes
                : syscall $writev, fileno W, $parts = pack('P Q', $bytes, 1e7), 1);
            close W; wait; exit !$done;
            END
            cat > listing <<'END'
            $call = `uname -m` =~ /x86/ ? 217 : 61; $parent = $$; mkdir 'plain/many';
            open F, '>', "plain/many/$_" for 1 .. 2000;
            sub listed { open my $folder, '<', 'plain/many'; syscall $call, fileno $folder, $room = 'x' x 1e5, 1e5 }
            $whole = listed;
            $child = fork or do { select undef, undef, undef, 0.0001 while kill CHLD => $parent; exit };
            $short = grep { listed() != $whole } 1 .. 200;
            kill KILL => $child; wait; exit($short || $whole < 2000);
            END
            cat > least-read <<'END'
            use Socket; socketpair R, W, AF_UNIX, SOCK_STREAM, 0; setsockopt R, SOL_SOCKET, SO_RCVLOWAT, 4;
            syswrite W, 12; $parent = $$;
            fork or do {
                1 until `cat /proc/$parent/stat` =~ / S /;
                kill CHLD => $parent; 1 while `cat /proc/$parent/status` =~ /ShdPnd:.*1/; syswrite W, 34; exit;
            };
            sysread R, $bytes, 4; wait; exit($bytes != 1234);
            END
            mkfifo -m 666 asked done; echo 'echo "$*; echo > done" > asked; read _ < done' > as-root
            cat > namesake <<'END'
            ($number) = grep { $_ > 1 } `cat /proc/[0-9]*/status` =~ /^NSpid:\\t\\d+\\t(\\d+)$/mg;
            syscall 435, $how = pack('x32 Q x24 P Q', 17, $wanted = pack('l', $number), 1), 80 or sleep 5;
            open F, '>', 'plain/namesake'; print F $number;
            END
            mkfifo served
            for socket in /srv/early /mnt/early /run/nscd/socket; do
              (umask 0; exec perl datagram serve $socket <> served > served.up 6<&- 7<&- 8<&- 9<&-) & servers="$servers $!"
              until test -S $socket; do sleep 0.01; done
            done
            trap "kill $servers" EXIT
            # As in a container, Linux then lists none of those locks.
            unshare --pid --fork --mount-proc sh -c 'sh <> asked > /dev/null 2>&1 & exec "$@"' - $java "$1" > verdicts 6<&- 7<&- 8<&- 9<&-
            """;

    private static final String CHANGED = "the site changed ";
    private static final String WRITE = ", which the site's user may and its sandbox cannot.*";

    private static final String NO_SERVICE = "The task tried to reach the network.*";

    /** Should its datagram get through, the task makes a 32-bit call, whose verdict comes before that on a socket. */
    private static String unreached(String socket) {
        return "perl datagram " + socket + " && perl -e 'syscall 0x40000027'";
    }

    /** The task runs its first command, the site makes its change, and the task answers 7 if its second command succeeds. */
    enum Case {
        LOCK_OF_ANOTHER_USER("! flock -n roots/sub/lock true", "7"),
        LOCK_ON_A_PART("! perl lock 1 14 1 <> plain/part && perl lock 1 15 1 <> plain/part", "7"),
        EXCLUSIVE_RECORD("! perl lock 0 0 0 < plain/record && grep 1 plain/record", "7"),
        EXCLUSIVE_RECORD_OF_A_LARGE_FILE("! perl lock 0 0 0 < plain/table", "7"),
        QUESTION_ABOUT_A_LOCK(
                "perl -e 'fcntl STDIN, 5, $l = pack q(s x30), 1; print join q(-), unpack q(s x6 q q), $l' < plain/part"
                        + " | grep -x 0-10-5",
                "7"),
        NEW_LOCK(":", "exec 3< plain/guarded; flock 3; echo; read end", "! flock -n plain/guarded true", "7"),
        WAIT_FOR_A_LOCK(
                "cat plain/guarded",
                "exec 3< plain/seven; flock 3; echo; sleep 0.2; sed -i s/1/7/ plain/guarded",
                "flock plain/seven grep 7 plain/guarded",
                "7"),
        WAIT_THAT_IS_GIVEN_UP("! flock -w 0.1 roots/sub/lock true", "7"),
        LOCK_ON_A_FOLDER(":", "exec 3< plain/full; flock 3; echo; read end", "! flock -n plain/full true", "7"),
        ITS_OWN_LOCKS("flock plain/own sh -c '! flock -n plain/own true' && flock -n plain/own true", "7"),
        DATAGRAM(
                ":",
                "perl datagram serve $PWD/plain/socket",
                "perl datagram plain/socket",
                ".*a service of the site's.*"),
        SOCKET_THAT_NOBODY_SERVES(
                ":", "perl datagram serve plain/stale < /dev/null", "! perl datagram plain/stale", "7"),
        SERVICE(unreached("/srv/early"), NO_SERVICE),
        LATE_SERVICE(":", "perl datagram serve /srv/late", unreached("/srv/late"), NO_SERVICE),
        SERVICE_WITHOUT_AN_OVERLAY(unreached("above/read-only/early"), NO_SERVICE),
        LATE_SERVICE_WITHOUT_AN_OVERLAY(
                ":", "perl datagram serve /mnt/late", unreached("above/read-only/late"), NO_SERVICE),
        OPEN_LATE_SERVICE_IS_COVERED(":", "perl datagram serve /mnt/later", "! test -S above/read-only/later", "7"),
        NAME_SERVICE("perl datagram /run/nscd/socket", "7"),
        LATE_NAME_SERVICE(
                ":",
                "perl datagram serve /run/nslcd/socket",
                "perl datagram /run/nslcd/socket",
                CHANGED + "/run/nslcd.*"),
        ITS_OWN_SERVICE("{ sleep 50 | perl datagram serve plain/its & } | read up; perl datagram plain/its", "7"),
        NAMED_PIPE(
                ":",
                "mkfifo plain/pipe; exec 3<> plain/pipe; echo 7 >&3; echo; read end",
                "head -1 plain/pipe | grep 7",
                ".*plain/pipe, a named pipe.*"),
        NAMED_PIPE_ABOVE_A_MOUNT("head -1 above/pipe", ".*above/pipe, a named pipe.*"),
        ITS_OWN_PIPE("mkfifo plain/mine; (sleep 0.2; echo 7 > plain/mine) & grep 7 plain/mine", "7"),
        SHARED_MEMORY(
                ":", "perl -e 'shmget 77, 1, 01600'", "perl -e 'exit !defined shmget 77, 0, 0'", ".*called shmget.*"),
        ITS_OWN_SHARED_MEMORY("perl -e 'exit !defined shmget 78, 1, 01600'", "7"),
        PROCESS_BY_ITS_NUMBER(
                ":", "echo $$ > plain/pid; echo; read end", "kill -0 $(cat plain/pid)", ".*asked for process.*"),
        LATE_PROCESS_WITH_THE_NUMBER_OF_ITS_OWN(
                ":", "sh as-root perl namesake", "grep perl /proc/$(cat plain/namesake)/comm", CHANGED + "/proc/.*"),
        ITS_OWN_PROCESSES("sleep 50 & test $! -gt 300 && kill -0 $$ && kill $! && ! wait $! && ! kill -0 $!", "7"),
        RENAME_OF_A_FOLDER(
                "perl rename plain/tree plain/bush && grep 1 plain/bush/sub/file && ! test -e plain/tree", "7"),
        RENAME_BY_MV("cd plain; mv moved there && mv there/ ../plain/moved && grep 1 moved/sub/file", "7"),
        RENAME_INTO_ANOTHER_OVERLAY("perl rename plain/loose above/top/loose && grep 1 above/top/loose", "7"),
        RENAME_THAT_THE_MACHINE_REFUSES(
                "! perl rename plain/tree plain/full && ! perl rename roots/sub roots/new && ! perl rename plain/own /srv/own",
                "7"),
        RENAME_OF_A_FOLDER_IN_USE("cd plain/entered; perl ../../rename $PWD ../left", ".*rename.*plain/entered, .*"),
        RENAME_OF_ANOTHER_OWNERS_FILES("perl rename plain/mixed plain/other", ".*rename.*plain/mixed, .*"),
        RENAME_OF_A_TOP("perl rename above/top above/summit", ".*rename.*above/top, .*"),
        REMOVAL_OF_A_TOP("rmdir above/empty", ".*remove.*above/empty, .*"),
        REMOVAL_OF_A_MOUNTED_FILE("rm -f above/fixed", ".*remove.*above/fixed, .*"),
        LINK_INTO_ANOTHER_OVERLAY("ln plain/loose above/top/loose", ".*link.*plain/loose, .*"),
        HARD_LINK("echo 7 >> plain/twin; grep 7 plain/sibling", ".*plain/twin, which has other hard links.*"),
        HARD_LINK_ABOVE_A_MOUNT(
                "echo 7 > above/twin; grep 7 plain/sibling", ".*above/twin, which has other hard links.*"),
        HARD_LINK_IS_READ_OR_REPLACED("sed -i s/1/7/ plain/twin above/twin && grep 1 <> plain/sibling", "7"),
        NEWLY_WRITABLE_DEEP_DOWN(
                ":", "sh as-root chmod 777 shut/deep/down", "echo > shut/deep/down/new", ".*down/new" + WRITE),
        NEWLY_WRITABLE_FOLDER(":", "sh as-root chmod 777 shut/near", "echo > shut/near/new", ".*near/new" + WRITE),
        NEWLY_WRITABLE_FILE(":", "sh as-root chmod 666 shut/file", "echo > shut/file", ".*file" + WRITE),
        NEWLY_WRITABLE_TOP(":", "sh as-root chmod 777 sealed", "echo > sealed/new", CHANGED + ".*sealed .*"),
        NEW_FOLDER_IN_A_TOP(":", "sh as-root mkdir -m 777 shut/made", "echo > shut/made/new", ".*made/new" + WRITE),
        NEW_TOP(":", "sh as-root mkdir -m 777 made", "echo > made/new", ".*made/new" + WRITE),
        THOSE_PLACES_IN_THE_NEXT_SANDBOX("echo | tee shut/near/new shut/file sealed/new shut/made/new made/new", "7"),
        OTHER_FILE_SYSTEM("mkdir above/other/new", "7"),
        WRITE_WITHOUT_OVERLAY("echo 1000 > above/no-overlay/self/oom_score_adj", ".*no-overlay/.*" + WRITE),
        HUGE_FILE_IN_A_TOP("echo >> plain/huge", ".*plain/huge, which the site's user.*"),
        HUGE_FILE_ABOVE_A_MOUNT("echo >> above/huge", ".*above/huge, which the site's user.*"),
        LISTING_BESIDE_THOSE("ls plain above", "7"),
        UNLISTED_FOLDER("echo > closed/unlisted/open/new", ".*unlisted/open/new" + WRITE),
        COPY_BY_THE_OVERLAY("exec 3<> plain/own", "echo 7 > plain/own", "grep 7 <&3", CHANGED + ".*own .*"),
        COPY_OF_ANOTHER_OWNERS(":", "echo 7 > roots/sub/rate", "grep 7 roots/sub/rate", CHANGED + ".*rate .*"),
        COPY_ABOVE_A_MOUNT(":", "echo 7 > above/rate", "grep 7 above/rate", CHANGED + ".*rate .*"),
        LOGS_THAT_BOTH_APPEND_TO(
                "echo | tee -a plain/own-log roots/sub/log",
                "echo | tee -a plain/own-log >> roots/sub/log",
                "echo | tee -a plain/own-log roots/sub/log",
                "7"),
        NEW_NAME(":", "echo 7 > above/new", "grep 7 above/new", CHANGED + ".*new .*"),
        REMOVED_NAME(":", "rm above/busy", "! test -e above/busy", CHANGED + ".*busy .*"),
        REPLACED_FOLDER(
                "test -e above/folder/new",
                "mv above/folder above/old; mkdir -p above/folder/new",
                "test -e above/folder/new || test -e above/old",
                CHANGED + ".*"),
        REPLACED_LINK(
                "cat above/link above/link",
                "ln -sfn ../plain/seven above/link",
                "grep 7 above/link",
                CHANGED + ".*link .*"),
        CHANGES_THAT_IT_DOES_NOT_USE(":", "echo > above/rate; echo > above/unused", ":", "7"),
        HELD_FILE_IS_REPLACED(
                "exec 3< plain/held", "sed -i s/1/7/ plain/held", "grep 7 plain/held", CHANGED + ".*held .*"),
        HELD_FILE_IS_REMOVED("exec 3< plain/gone", "rm plain/gone", "! test -e plain/gone", CHANGED + ".*gone .*"),
        HELD_FILE_IS_ONLY_READ_ON("exec 3< plain/held", "sed -i s/7/1/ plain/held", "grep 7 <&3", "7"),
        WORKING_FOLDER_IS_REPLACED(
                "cd plain/swapped/sub",
                "mv plain/swapped plain/former; mkdir -p plain/swapped/new",
                "test -e $OLDPWD/plain/swapped/new",
                CHANGED + ".*swapped .*"),
        PIPE_WITHOUT_WAITING(
                ":",
                "mkfifo plain/brief; exec 3<> plain/brief; echo; read end",
                "echo | dd of=plain/brief oflag=nonblock conv=nocreat,notrunc",
                ".*plain/brief, a named pipe.*"),
        NAME_THAT_HAS_JUST_COME("! test -e plain/fresh", "echo > plain/fresh", "test -e plain/fresh", "7"),
        NAME_THAT_HAS_JUST_GONE("test -e plain/fresh", "rm plain/fresh", "! test -e plain/fresh", "7"),
        NAME_BEHIND_A_LINK(
                "ln -s full/sub plain/alias; cat plain/alias/file",
                "sed -i s/1/7/ plain/full/sub/file",
                "grep 7 plain/alias/file",
                "7"),
        REPLACED_INTERPRETER(
                "echo '#!plain/shell' > plain/script; chmod +x plain/script; plain/script",
                "ln -sf /bin/true plain/shell",
                "plain/script",
                "7"),
        NAME_THAT_BOTH_MAKE("echo 1 > plain/both", "echo 7 > plain/both", "grep 7 plain/both", CHANGED + ".*both .*"),
        FILE_THAT_BECOMES_READABLE(
                "! cat plain/secret 2>&-", "chmod 644 plain/secret", "cat plain/secret", CHANGED + ".*secret .*"),
        LISTING_AFTER_A_CHANGE(
                "echo > plain/full/mine; ls plain/full", "echo > plain/full/late", "ls plain/full | grep late", "7"),
        LISTING_OF_A_FOLDER_IN_USE(
                "echo > plain/full/mine; { perl -e '$| = 1; opendir D, q(plain/full); readdir D; print qq(\\n); sleep 50' & } | read x",
                "echo > plain/full/later",
                "ls plain/full | grep later",
                CHANGED + ".*full .*"),
        LISTING_ABOVE_A_MOUNT(":", "echo > above/listed", "ls above | grep listed", CHANGED + ".*listed .*"),
        WATCH_ON_A_FILE(
                "perl -e 'syscall `uname -m` =~ /x86/ ? 254 : 27, -1, $file = q(plain/seven), 2'",
                ".*called inotify_add_watch.*"),
        FOLDER_OF_A_PROCESS(
                ":",
                "echo $$ > plain/pid; echo; read end",
                "cd /proc; test -e ./$(cat $OLDPWD/plain/pid)",
                ".*asked for process.*"),
        PROCESS_WITH_A_LOW_NUMBER("test -e /proc/2", ".*asked for process 2,.*"),
        FIRST_PROCESS("cat /proc/1/stat", ".*searched the machine's processes.*"),
        LIST_OF_PROCESSES("ls /proc", ".*searched the machine's processes.*"),
        LIST_OF_SOCKETS("cat /proc/net/tcp", ".*searched the machine's.*sockets.*"),
        FOLDERS_OF_ITS_OWN_PROCESSES("cat /proc/$$/stat /proc/self/stat && ! test -e /proc/$(sh -c 'echo $$')", "7"),
        SHARED_MEMORY_BY_ITS_NUMBER("perl -e 'exit !shmread 0, $byte, 0, 1'", ".*called shmctl.*"),
        ITS_OWN_BY_ITS_NUMBER("perl -e 'exit !shmread shmget(0, 1, 01600), $byte, 0, 1'", "7"),
        PROGRAM_THAT_CANNOT_BE_READ("./unreadable plain/own", ".*cannot follow.*reading its memory.*"),
        RING("perl -e 'syscall 425, 1, $how = qq(\\0) x 120; exit !$!{EPERM}'", "7"),
        CALL_FOR_32_BITS("perl -e 'syscall 0x40000027'", ".*32-bit program.*"),
        SIGNALS_DURING_CALLS("perl signals", "7"),
        STOPPED_PROCESS(
                "sleep 50 & kill -STOP $!; until grep -i 'State:.t' /proc/$!/status; do :; done; kill $!; kill -CONT $!; ! wait $! 2>&-",
                "7"),
        IGNORED_SIGNAL_DURING_A_WAIT("perl child-ends wait", "7"),
        IGNORED_SIGNAL_DURING_A_WRITE("perl child-ends write", "7"),
        END_OF_A_CHILD_BESIDE_THREADS("python3 classes/ignored-signals.py child_ends", "7"),
        STOP_OF_A_CHILD_BESIDE_THREADS("python3 classes/ignored-signals.py child_stops", "7"),
        SIGNAL_TO_A_GROUP_WITH_THREADS("python3 classes/ignored-signals.py group_is_signalled", "7"),
        SIGNALS_WHILE_CALLS_ARE_MADE_AGAIN("python3 classes/ignored-signals.py storm", "7"),
        IGNORED_SIGNAL_DURING_A_WRITE_IN_PARTS("perl child-ends parts", "7"),
        IGNORED_SIGNAL_DURING_A_LISTING("perl listing", "7"),
        IGNORED_SIGNALS_DURING_RARE_CALLS("python3 classes/rare-calls.py waits files terminal", "7"),
        IGNORED_SIGNALS_DURING_A_WRITE_TO_A_DEVICE("python3 classes/rare-calls.py device", "7"),
        WAIT_FOR_AN_IGNORED_SIGNAL("python3 classes/rare-calls.py wait_for_that_signal", "7"),
        READ_OF_AN_IGNORED_SIGNAL("python3 classes/rare-calls.py read_of_that_signal", "7|.*called signalfd.*"),
        POLL_AFTER_UNBLOCKING("python3 classes/rare-calls.py poll_after_unblocking", "7|.*called signalfd.*"),
        READ_OF_AN_INHERITED_SIGNALFD(
                "python3 classes/rare-calls.py read_in_a_child_that_ignores", "7|.*called signalfd.*"),
        READ_OF_A_SIGNALFD_THAT_WAS_SENT("python3 classes/rare-calls.py read_after_a_message", "7|.*called signalfd.*"),
        USUAL_READ_OF_ONE_THAT_WAS_SENT("python3 classes/rare-calls.py usual_read_after_a_message", "7"),
        USUAL_READS_OF_SIGNALS("python3 classes/rare-calls.py usual_reads reader_before_blocking", "7"),
        WAIT_FOR_A_BLOCKED_SIGNAL("python3 classes/rare-calls.py blocked_signal", "7"),
        READ_THAT_CANNOT_GO_ON("perl least-read", "7|.*cut one of its calls short"),
        IGNORED_TIMER_BESIDE_THREADS("python3 classes/ignored-signals.py timer_ends", "7"),
        NO_STOPS_WITHOUT_A_TIMER(
                "python3 -c 'import os, resource, signal, time, _thread; signal.signal(14, signal.SIG_IGN);"
                        + " _thread.start_new_thread(time.sleep, (60,)); [os.getppid() for _ in range(20000)];"
                        + " exit(resource.getrusage(resource.RUSAGE_SELF).ru_nvcsw > 20000)'",
                "7"),
        OPEN_NO_STOPS_AFTER_A_TIMER(
                "python3 -c 'import os, resource, signal, time, _thread; signal.signal(14, signal.SIG_IGN);"
                        + " signal.alarm(60); signal.alarm(0); _thread.start_new_thread(time.sleep, (60,));"
                        + " stops = lambda: resource.getrusage(resource.RUSAGE_THREAD).ru_nvcsw; before = stops();"
                        + " [os.getppid() for _ in range(200)]; exit(stops() - before > 200)'",
                "7"),
        OPEN_TIMER_WITH_ANOTHER_SIGNAL("python3 classes/rare-calls.py timer_with_another_signal", "7"),
        OPEN_LOOKS_WITHOUT_STOPS(
                "for i in $(seq 1000); do test -e plain/own; done; grep -E '^voluntary.*\\s[0-9]{1,3}$' < /proc/self/status",
                "7"),
        OPEN_CHANGE_AFTER_THE_READ("cat <> plain/own", "echo 7 > plain/own", ":", "7"),
        READ_OF_A_HUGE_FILE("head -c 1 plain/huge", "7");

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
    @ExpectedToFail(value = "the keeper learns of that signal too late", withExceptions = AssertionError.class)
    void aTaskWithThreadsCountsThoughItIgnoresATimerWithAnotherSignal() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_TIMER_WITH_ANOTHER_SIGNAL);
    }

    @Test
    void thatTaskIsRunAgain() {
        assertThat(verdicts.get(Case.OPEN_TIMER_WITH_ANOTHER_SIGNAL.name())).contains("cut one of its calls short");
    }

    @Test
    @ExpectedToFail(value = "the keeper watches it until it ends", withExceptions = AssertionError.class)
    void aProcessWhoseIgnoredTimerIsOffDoesNotStopInEveryCall() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_NO_STOPS_AFTER_A_TIMER);
    }

    /** Without Landlock 9 only the keeper then stands between a task and that socket, and it trusts a call's arguments. */
    @Test
    @ExpectedToFail(value = "mounts are made as a sandbox starts", withExceptions = AssertionError.class)
    void aMountHidesEverySocketOfTheSites() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_LATE_SERVICE_IS_COVERED);
    }

    @Test
    @ExpectedToFail(value = "Linux does not record a file's last read", withExceptions = AssertionError.class)
    void aTaskCountsIfTheChangeCameAfterItsRead() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_CHANGE_AFTER_THE_READ);
    }

    @Test
    @ExpectedToFail(value = "a seccomp filter cannot read a path", withExceptions = AssertionError.class)
    void aTaskLooksAtAFileAgainWithoutAStop() {
        aTaskGivesTheMachinesAnswerOrDoesNotCount(Case.OPEN_LOOKS_WITHOUT_STOPS);
    }
}
