package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.StandardProtocolFamily;
import java.net.UnixDomainSocketAddress;
import java.nio.channels.ServerSocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Root may look into another user's private folder, and root's sandbox may not. */
class OtherUsersFolderTest {
    @TempDir
    Path top;

    private Path locked;

    @BeforeEach
    void lockAFolder() throws IOException {
        Stage.requireRootAndASandbox();
        locked = Files.createDirectory(top.resolve("locked"));
        Files.setPosixFilePermissions(locked, PosixFilePermissions.fromString("rwx------"));
        Files.setAttribute(locked, "unix:uid", 4242);
        Files.setAttribute(locked, "unix:gid", 4242);
    }

    @Test
    void aChildStartsThoughASocketListensThere() throws IOException {
        Path control = Files.createDirectory(top.resolve("control"));
        ProcessBuilder echo =
                new ProcessBuilder("echo", "ran").directory(top.toFile()).redirectErrorStream(true);
        try (ServerSocketChannel agent = ServerSocketChannel.open(StandardProtocolFamily.UNIX)) {
            agent.bind(UnixDomainSocketAddress.of(locked.resolve("agent")));
            try (ConfinedProcess child = ChildSandbox.WHOLE.start(echo, control, List.of(), List.of())) {
                assertThat(new String(child.process().getInputStream().readAllBytes(), UTF_8))
                        .isEqualTo("ran\n");
            }
        }
    }

    @Test
    void itStaysReadOnlyAsAWholeIfItHasAMountBelowIt() throws IOException {
        Path disk = Files.createDirectory(locked.resolve("disk"));
        Mounts mounts = new Mounts("root / ext4 rw 0 0\ndisk " + disk + " ext4 rw 0 0\n");

        assertThat(new Overlays(mounts, WritablePlaces.recent()).of(locked))
                .containsExactly("--ro-bind-try", locked.toString(), locked.toString());
    }
}
