package io.quorate.coordinator.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import io.grpc.Server;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Servers;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Sites b and c send to site a, over real TLS. */
@Timeout(120)
class PeersTest {
    private static final HostAndPort ANY_PORT = HostAndPort.fromParts("127.0.0.1", 0);

    @TempDir
    Path folder;

    private final Map<String, Identity> identities = new TreeMap<>();
    private final BlockingQueue<Event> received = new LinkedBlockingQueue<>();
    private final Map<String, MeterRegistry> metricsOf = new TreeMap<>();
    private final List<AutoCloseable> started = new ArrayList<>();
    private volatile CompletableFuture<Void> roomForB = CompletableFuture.completedFuture(null);
    private int portOfA;

    @BeforeEach
    void startSiteA() throws IOException {
        List.of("a", "b", "c").forEach(name -> identities.put(name, Identity.create(folder.resolve(name), name)));
        List<SiteEntry> sites = identities.values().stream()
                .map(identity -> new SiteEntry(identity.member(), ANY_PORT))
                .toList();
        Peers a = new Peers(
                identities.get("a"),
                FederationFile.create(0, sites, List.of()),
                sites.subList(1, 3),
                this::receive,
                new SimpleMeterRegistry());
        Server server = Servers.builder(identities.get("a"), FederationFile.create(0, sites, List.of()), ANY_PORT)
                .addService(a.service())
                .build()
                .start();
        a.start();
        started.add(a);
        started.add(server::shutdownNow);
        portOfA = server.getPort();
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : started) {
            each.close();
        }
    }

    @Test
    void messagesArriveInOrderUnderTheSendersName() throws InterruptedException {
        Peers b = sender("b", portOfA);
        List<String> texts = List.of("first", "x".repeat(6 << 20), "last");
        texts.forEach(text -> b.send(toA(text)));

        for (String text : texts) {
            assertThat(received.take())
                    .isEqualTo(new Event.FromPeer("b", toA(text).message()));
        }
    }

    @Test
    void aSilentlyCutLinkWorksAgainOnceHealed() throws Exception {
        CuttableRelay relay = new CuttableRelay(portOfA);
        started.add(relay);
        Peers b = sender("b", relay.port());

        relay.cutOrHeal();
        await(() -> relay.swallowedConnections() >= 2);
        relay.cutOrHeal();

        await(() -> isUp("b"));
        b.send(toA("after"));
        assertThat(received.take())
                .isEqualTo(new Event.FromPeer("b", toA("after").message()));
    }

    @Test
    void aFloodStopsAtTheFloodersEndAndOthersGetThrough() throws InterruptedException {
        roomForB = new CompletableFuture<>();
        Peers b = sender("b", portOfA);
        Peers c = sender("c", portOfA);
        Effects.Envelope megabyte = toA("x".repeat(1 << 20));
        for (int i = 0; i < 200; i++) {
            b.send(megabyte);
        }
        assertThat(((Event.FromPeer) received.take()).from()).isEqualTo("b");
        c.send(toA("still heard"));

        assertThat(((Event.FromPeer) received.take()).from()).isEqualTo("c");
        assertThat(received.poll(500, MILLISECONDS)).isNull();
        assertThat(metricsOf
                        .get("b")
                        .get("quorate.peer.dropped.messages")
                        .counter()
                        .count())
                .isGreaterThan(150);

        roomForB.complete(null);
        assertThat(((Event.FromPeer) received.take()).from()).isEqualTo("b");
    }

    @Test
    void tinyMessagesForAPeerThatDoesNotReadFillItsQueueToo() {
        SiteEntry a = new SiteEntry(identities.get("a").member(), ANY_PORT);
        MeterRegistry metrics = new SimpleMeterRegistry();
        Peers neverConnected = new Peers(
                identities.get("b"),
                FederationFile.create(0, List.of(a), List.of()),
                List.of(a),
                this::receive,
                metrics);
        started.add(neverConnected);
        for (int i = 0; i < 600_000; i++) {
            neverConnected.send(toA(""));
        }

        assertThat(metrics.find("quorate.peer.dropped.messages").counter()).isNotNull();
    }

    private CompletableFuture<Void> receive(Event event) {
        received.add(event);
        return ((Event.FromPeer) event).from().equals("b") ? roomForB : CompletableFuture.completedFuture(null);
    }

    private Peers sender(String name, int port) throws InterruptedException {
        SiteEntry a = new SiteEntry(identities.get("a").member(), HostAndPort.fromParts("127.0.0.1", port));
        metricsOf.put(name, new SimpleMeterRegistry());
        Peers peers = new Peers(
                identities.get(name),
                FederationFile.create(0, List.of(a), List.of()),
                List.of(a),
                this::receive,
                metricsOf.get(name));
        started.add(peers);
        peers.start();
        await(() -> isUp(name));
        return peers;
    }

    private boolean isUp(String sender) {
        return metricsOf.get(sender).get("quorate.peer.up").gauge().value() == 1;
    }

    private static Effects.Envelope toA(String text) {
        return new Effects.Envelope(
                "a",
                PeerMessage.newBuilder()
                        .setHeartbeat(Heartbeat.newBuilder().setImpediment(text))
                        .build());
    }

    private static void await(BooleanSupplier condition) throws InterruptedException {
        while (!condition.getAsBoolean()) {
            Thread.sleep(10);
        }
    }
}
