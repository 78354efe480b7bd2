package io.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.logging.Logger;
import java.util.logging.SimpleFormatter;
import java.util.logging.StreamHandler;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class EarlyRefusalTest {
    /** The refusal races with the connecting, and only some runs meet the worst order. */
    private static final int RUNS = 100;

    @Test
    void aBadJarGetsOneLineEvenWhileTheConnectionsAreBeingMade(@TempDir Path home) throws IOException {
        ByteArrayOutputStream err = new ByteArrayOutputStream();
        PrintStream printer = new PrintStream(err, true, StandardCharsets.UTF_8);
        StreamHandler libraries = new StreamHandler(err, new SimpleFormatter());
        Logger.getLogger("").addHandler(libraries);
        try (ServerSocket mute = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            writeFederation(home, mute.getLocalPort());
            for (int run = 0; run < RUNS; run++) {
                assertThat(new Main(printer, printer)
                                .run("submit", "id", "--input=x", "--jar=none", "--class=C", "--home=" + home))
                        .isEqualTo(2);
            }
        } finally {
            Logger.getLogger("").removeHandler(libraries);
            libraries.flush();
        }
        assertThat(err.toString(StandardCharsets.UTF_8).lines().distinct().limit(3))
                .containsExactly("quorate: cannot read none: there is no such file or folder");
    }

    /** The jar is missing, so a command that gets as far as its driver exits with 2. */
    @Test
    void aRepeatDoesNotStartItsDriverWhileTheFirstRuns(@TempDir Path home) throws IOException {
        try (ServerSocket mute = new ServerSocket(0, 0, InetAddress.getLoopbackAddress())) {
            writeFederation(home, mute.getLocalPort());
            try (DriverTurn unused = DriverTurn.await(home, "night", Duration.ZERO, note -> {})) {
                assertThat(hadoop(home, "night")).isEqualTo(4);
                assertThat(hadoop(home, "other")).isEqualTo(2);
            }
            assertThat(hadoop(home, "night")).isEqualTo(2);
        }
    }

    private static int hadoop(Path home, String id) {
        PrintStream ignored = new PrintStream(new ByteArrayOutputStream(), true, StandardCharsets.UTF_8);
        return new Main(ignored, ignored).run("hadoop", "--home=" + home, "--timeout=1s", id, "none.jar", "Driver");
    }

    private static void writeFederation(Path home, int port) throws IOException {
        List<SiteEntry> sites = new ArrayList<>();
        for (int site = 1; site <= 4; site++) {
            Identity identity = Identity.create(home.resolve("s" + site), "s" + site);
            sites.add(new SiteEntry(identity.member(), HostAndPort.fromParts("127.0.0." + site, port)));
        }
        Identity client = Identity.create(home.resolve(Identity.CLIENT_FOLDER), "client");
        FederationFile.create(1, sites, List.of(client.member())).write(home.resolve(FederationFile.NAME));
    }
}
