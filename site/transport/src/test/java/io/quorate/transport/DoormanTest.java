package io.quorate.transport;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.net.HostAndPort;
import com.google.common.reflect.Reflection;
import io.grpc.Attributes;
import io.grpc.Grpc;
import io.grpc.netty.shaded.io.netty.channel.embedded.EmbeddedChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.nio.file.Path;
import java.security.cert.Certificate;
import java.security.cert.CertificateException;
import java.security.cert.CertificateFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import javax.net.ssl.SSLSession;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** With connections that are only objects, since thousands of handshakes would take too long. */
class DoormanTest {
    @TempDir
    Path folder;

    private Doorman doorman;
    private int ports;

    @Test
    void whenAllClientsTogetherHaveTooManyConnectionsTheOneWithMostLosesItsOldest() throws CertificateException {
        Member site = member("a");
        List<Member> clients =
                IntStream.range(0, 5).mapToObj(each -> member("client-" + each)).toList();
        doorman = new Doorman(new Members(
                FederationFile.create(0, List.of(new SiteEntry(site, HostAndPort.fromParts("a", 1))), clients)));
        List<EmbeddedChannel> peer = connect(site, 1);
        List<EmbeddedChannel> modest = connect(clients.get(0), 6);
        List<EmbeddedChannel> greediest = connect(clients.get(1), Doorman.MAX_PER_CLIENT);
        List<EmbeddedChannel> others = new ArrayList<>();
        int left = Doorman.MAX_OF_ALL_CLIENTS - modest.size() - greediest.size();
        for (Member client : clients.subList(2, 4)) {
            others.addAll(connect(client, left / 3));
        }
        others.addAll(connect(clients.get(4), left - others.size()));
        assertThat(greediest).allMatch(DoormanTest::isOpen);

        modest.addAll(connect(clients.get(0), 1));

        assertThat(greediest).filteredOn(channel -> !isOpen(channel)).containsExactly(greediest.get(0));
        assertThat(List.of(peer, modest, others))
                .allSatisfy(channels -> assertThat(channels).allMatch(DoormanTest::isOpen));

        // A connection that has ended leaves its place.
        var unused = others.get(0).close();
        connect(clients.get(0), 1);
        assertThat(greediest.subList(1, greediest.size())).allMatch(DoormanTest::isOpen);
    }

    private Member member(String name) {
        return Identity.create(folder.resolve(name), name).member();
    }

    private List<EmbeddedChannel> connect(Member member, int count) throws CertificateException {
        Certificate[] chain = {
            CertificateFactory.getInstance("X.509")
                    .generateCertificate(member.certificate().newInput())
        };
        SSLSession session = Reflection.newProxy(SSLSession.class, (proxy, method, arguments) -> chain);
        List<EmbeddedChannel> channels = new ArrayList<>();
        while (channels.size() < count) {
            SocketAddress remote = new InetSocketAddress(InetAddress.getLoopbackAddress(), ++ports);
            EmbeddedChannel channel = new EmbeddedChannel() {
                @Override
                protected SocketAddress remoteAddress0() {
                    return remote;
                }
            };
            doorman.arrive(channel);
            doorman.transportReady(Attributes.newBuilder()
                    .set(Grpc.TRANSPORT_ATTR_REMOTE_ADDR, remote)
                    .set(Grpc.TRANSPORT_ATTR_LOCAL_ADDR, channel.localAddress())
                    .set(Grpc.TRANSPORT_ATTR_SSL_SESSION, session)
                    .build());
            channels.add(channel);
        }
        return channels;
    }

    private static boolean isOpen(EmbeddedChannel channel) {
        channel.runPendingTasks();
        return channel.isOpen();
    }
}
