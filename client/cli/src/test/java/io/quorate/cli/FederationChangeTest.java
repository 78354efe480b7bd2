package io.quorate.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.quorate.client.FolderLock;
import io.quorate.protocol.model.ClientRole;
import io.quorate.protocol.model.Federation;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Member;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.io.OutputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FederationChangeTest {
    @TempDir
    Path home;

    @Test
    void revocationsAtTheSameTimeAllTakeEffect() {
        List<Member> clients =
                IntStream.range(0, 8).mapToObj(each -> member("bank-" + each)).toList();
        SiteEntry site = new SiteEntry(member("a"), HostAndPort.fromParts("127.0.0.1", 1));
        Path file = home.resolve(FederationFile.NAME);
        FederationFile.create(0, List.of(site), clients).write(file);

        List<CompletableFuture<Integer>> exits =
                clients.stream().map(this::revoke).toList();

        assertThat(exits).extracting(CompletableFuture::join).containsOnly(0);
        Federation after = FederationFile.read(file).federation();
        assertThat(clients).allMatch(client -> after.roleOf(client.name()) == ClientRole.REVOKED);
    }

    @Test
    void aMistypedHomeIsNotMade() {
        PrintStream ignored = new PrintStream(OutputStream.nullOutputStream());

        assertThat(new Main(ignored, ignored).run("federation", "revoke", "--home=" + home.resolve("typo/x"), "bank"))
                .isEqualTo(2);
        assertThat(home).isEmptyDirectory();
    }

    @Test
    @SuppressWarnings("try")
    void anyUserOfTheHomeCanOpenItsLock() throws IOException {
        try (FolderLock lock = FolderLock.takeAmongUsers(home)) {
            assertThat(Files.getPosixFilePermissions(home.resolve(".quorate-lock")))
                    .contains(PosixFilePermission.GROUP_WRITE, PosixFilePermission.OTHERS_WRITE);
        }
        assertThat(home).isEmptyDirectory();
    }

    private CompletableFuture<Integer> revoke(Member client) {
        PrintStream ignored = new PrintStream(OutputStream.nullOutputStream());
        return CompletableFuture.supplyAsync(
                () -> new Main(ignored, ignored).run("federation", "revoke", "--home=" + home, client.name()),
                command -> new Thread(command).start());
    }

    private Member member(String name) {
        return Identity.create(home.resolve(name), name).member();
    }
}
