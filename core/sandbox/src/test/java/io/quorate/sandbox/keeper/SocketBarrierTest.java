package io.quorate.sandbox.keeper;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sandbox.ChildSandbox;
import io.quorate.sandbox.ConfinedProcess;
import io.quorate.sandbox.Stage;
import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The keeper passes all calls until it is told to watch, as it would pass those of a task that deceives it. */
class SocketBarrierTest {
    /** No overlay lies on a read-only mount, so a socket that comes there later is the machine's own. */
    private static final String STAGE = """
            mkdir -p read-only tools plain/tree; mount -t tmpfs writable /mnt; mount --bind -o ro /mnt read-only
            cat > call <<'END'
            use Socket; socket S, AF_UNIX, SOCK_STREAM, 0; print connect(S, pack_sockaddr_un 'read-only/late') ? 'reached' : $!
            END
            cat > tools/mv <<'END'
            #!/bin/sh
            cd /tmp/stage; perl call > plain/said
            END
            chmod +x tools/mv; chown -R 4242:4242 plain
            $user PATH=$PWD/tools:/usr/bin:/bin ${java#$user} "$1" > said
            """;

    static final class CallsALateSocket {
        private static final String TASK = """
                echo; read go; perl call; echo; read go
                perl -e 'rename q(plain/tree), q(plain/bush)'; cat plain/said; echo; read go
                perl call; echo; read end
                """;

        private CallsALateSocket() {}

        public static void main(String[] arguments) throws IOException {
            Path here = Path.of("").toAbsolutePath();
            ProcessBuilder builder = new ProcessBuilder("sh", "-c", TASK).directory(here.toFile());
            try (ConfinedProcess child =
                            ChildSandbox.WHOLE.start(builder, here.resolve("control"), List.of(), List.of());
                    ServerSocketChannel service = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
                child.process().inputReader().readLine();
                service.bind(UnixDomainSocketAddress.of("/mnt/late"));
                step(child.process());
                child.watch(Long.MAX_VALUE);
                step(child.process());
                step(child.process());
            }
        }

        private static void step(Process task) throws IOException {
            task.outputWriter().append('\n').flush();
            System.out.println(task.inputReader().readLine());
        }
    }

    /** An older kernel has no barrier, which is a known issue. The keeper's own refusal must hold on either. */
    @Test
    void neitherATaskNorAnMvOfItsOwnReachesASocketThatNoMountHides(@TempDir Path folder) throws Exception {
        Stage.requireRootAndASandbox();
        String unwatched = hasLandlock9() ? "Permission denied" : "reached";

        assertThat(Files.readAllLines(
                        Stage.run(folder, STAGE, CallsALateSocket.class).resolve("said")))
                .containsExactly(unwatched, unwatched, "Connection refused");
    }

    /** The barrier is not asked, since one that wrongly gave up would then pass. */
    private static boolean hasLandlock9() throws IOException {
        Process asking = new ProcessBuilder("perl", "-e", "print syscall 444, 0, 0, 1").start();
        return Integer.parseInt(asking.inputReader().readLine()) >= 9;
    }
}
