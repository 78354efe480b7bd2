package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.grpc.inprocess.InProcessChannelBuilder;
import io.grpc.inprocess.InProcessServerBuilder;
import io.grpc.stub.StreamObserver;
import io.quorate.client.sealing.FileCheck;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.wire.BankServiceGrpc;
import io.quorate.transport.wire.SealsHeld;
import io.quorate.transport.wire.SealsWanted;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Which seal a delivery sends, once two machines of its bank have raced for the file's name. */
class RivalSealsTest {
    private static final String BANK = "BK01DEFF";
    private static final List<String> SITES = List.of("a", "b", "c", "d");
    private static final Duration AMPLE = Duration.ofSeconds(60);

    private final List<Server> servers = new ArrayList<>();

    @TempDir
    Path folder;

    private FederationFile federation;
    private Identity one;
    private Identity other;

    @BeforeEach
    void found() {
        one = identity("one");
        other = identity("other");
        federation = FederationFile.create(
                        1,
                        IntStream.range(0, SITES.size())
                                .mapToObj(site -> new SiteEntry(
                                        identity(SITES.get(site)).member(),
                                        HostAndPort.fromParts("127.0.0.1", 1 + site)))
                                .toList(),
                        List.of(identity("operator").member()))
                .withBank(one.member(), BANK)
                .withBank(other.member(), BANK);
    }

    @AfterEach
    void stop() {
        servers.forEach(Server::shutdownNow);
    }

    @Test
    void theSealThatCanStillBeAcknowledgedIsTakenOver() throws IOException {
        Signed won = firstSeal(other, 125);
        assertThat(chosenAmong(firstSeal(one, 125), won, won, won).signed()).isEqualTo(won);
    }

    @Test
    void equalBytesThatHaveSplitTheSitesAreReplaced() throws IOException {
        Signed own = firstSeal(one, 125);
        Signed twin = firstSeal(other, 125);
        assertThat(chosenAmong(own, own, twin, twin).content().getSerial()).isEqualTo(2);
    }

    @Test
    void otherBytesNeverAre() throws IOException {
        Signed own = firstSeal(one, 125);
        Signed rival = firstSeal(other, 126);
        WithFakeSites.assertFails(
                QuorateException.Kind.CONFLICT, "--replace", () -> chosenAmong(own, own, rival, rival));
    }

    @Test
    @ExpectedToFail(withExceptions = AssertionError.class)
    void equalBytesAreReplacedThoughASiteThatIsDownCouldStillDecide() throws IOException {
        Signed own = firstSeal(one, 125);
        assertThat(chosenAmong(own, own, firstSeal(other, 125)).content().getSerial())
                .isEqualTo(2);
    }

    /** The sites hold these, in order. Any further one is down. */
    private BankSeal chosenAmong(Signed... held) throws IOException {
        String address = InProcessServerBuilder.generateName();
        for (int site = 0; site < held.length; site++) {
            SealsHeld.Builder page = SealsHeld.newBuilder();
            page.addFilesBuilder().setSeal(held[site]).setIsWhole(true);
            servers.add(InProcessServerBuilder.forName(address + SITES.get(site))
                    .addService(new BankServiceGrpc.BankServiceImplBase() {
                        @Override
                        public void listSeals(SealsWanted wanted, StreamObserver<SealsHeld> reply) {
                            reply.onNext(page.build());
                            reply.onCompleted();
                        }
                    })
                    .build()
                    .start());
        }
        Duration grace = held.length == SITES.size() ? AMPLE : Duration.ofMillis(100);
        try (Sites sites = new Sites(
                federation.verifier(),
                new Patience(AMPLE, AMPLE, grace, grace),
                name -> InProcessChannelBuilder.forName(address + name).build())) {
            SealCensus census = SealCensus.take(sites, federation, "night", List.of(), Patience.after(AMPLE));
            Sealing sealing = sealingOf(one, 125);
            return sealing.seal(sealing.check(() -> folder), new Sealing.Standing(census, Optional.empty()), true)
                    .get(0)
                    .seal();
        }
    }

    private Signed firstSeal(Identity client, int amount) throws IOException {
        FileCheck check = sealingOf(client, amount).check(() -> folder).get(0);
        return client.signer(federation.verifier()).sign(check.sealFor("night").build());
    }

    private Sealing sealingOf(Identity client, int amount) throws IOException {
        Path file = Files.writeString(
                folder.resolve("day.csv"),
                "3f2b8c1e-9a47-4d06-b5e1-0c7d2a96f3b8,%s,%s,BK21GB2L,EUR,%d,2027-01-05,NEW,,,\n"
                        .formatted(BANK, BANK, amount));
        return new Sealing(
                DeliveryRequest.of("night", List.of(file), folder),
                BANK,
                client.name(),
                client.signer(federation.verifier()));
    }

    private Identity identity(String name) {
        return Identity.create(folder.resolve(name), name);
    }
}
