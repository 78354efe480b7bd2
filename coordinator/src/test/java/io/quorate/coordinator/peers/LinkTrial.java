package io.quorate.coordinator.peers;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import com.google.common.net.HostAndPort;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.Heartbeat;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.transport.Channels;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.Servers;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.Consumer;

/** Times how long a healed link stays dead. Arguments: an empty folder, "pulses" or "keepalive", cuts in ms. */
final class LinkTrial {
    private static final PeerMessage BEAT =
            PeerMessage.newBuilder().setHeartbeat(Heartbeat.getDefaultInstance()).build();

    private LinkTrial() {}

    public static void main(String[] arguments) throws Exception {
        HostAndPort any = HostAndPort.fromParts("127.0.0.1", 0);
        Identity a = Identity.create(Path.of(arguments[0], "a"), "a");
        Identity b = Identity.create(Path.of(arguments[0], "b"), "b");
        List<SiteEntry> sites = List.of(new SiteEntry(a.member(), any), new SiteEntry(b.member(), any));
        BlockingQueue<Event> received = new LinkedBlockingQueue<>();
        Peers receiver = new Peers(
                a,
                sites.subList(1, 2),
                event -> {
                    received.add(event);
                    return CompletableFuture.completedFuture(null);
                },
                new SimpleMeterRegistry());
        Server server = Servers.builder(a, FederationFile.create(0, sites, List.of()), any)
                .permitKeepAliveTime(1, SECONDS)
                .addService(receiver.service())
                .build()
                .start();
        CuttableRelay relay = new CuttableRelay(server.getPort());
        SiteEntry target = new SiteEntry(a.member(), HostAndPort.fromParts("127.0.0.1", relay.port()));
        Consumer<PeerMessage> link;
        if (arguments[1].equals("pulses")) {
            receiver.start();
            Peers sender = new Peers(b, List.of(target), event -> null, new SimpleMeterRegistry());
            sender.start();
            link = message -> sender.send(new Effects.Envelope("a", message));
        } else {
            link = new KeepAliveLink(b, target);
        }
        beat(link, received, Long.MAX_VALUE);
        for (String cut : List.of(arguments).subList(2, arguments.length)) {
            Thread.sleep(1_300);
            relay.cutOrHeal();
            beat(link, new LinkedBlockingQueue<>(), Long.parseLong(cut));
            received.clear();
            relay.cutOrHeal();
            System.out.println(arguments[1] + " cut " + cut + " ms, dead " + beat(link, received, 90_000) + " ms more");
        }
        System.exit(0);
    }

    private static long beat(Consumer<PeerMessage> link, BlockingQueue<Event> received, long limitMillis)
            throws InterruptedException {
        long start = System.currentTimeMillis();
        do {
            link.accept(BEAT);
        } while (received.poll(50, MILLISECONDS) == null && System.currentTimeMillis() - start < limitMillis);
        return System.currentTimeMillis() - start;
    }

    /** The alternative: one channel, with gRPC's own keep-alive and reconnection, as eager as they can be made. */
    private static final class KeepAliveLink extends ClientCall.Listener<Nothing> implements Consumer<PeerMessage> {
        private final ManagedChannel channel;
        private ClientCall<PeerMessage, Nothing> call;

        KeepAliveLink(Identity self, SiteEntry peer) {
            channel = Channels.builder(self, peer)
                    .keepAliveTime(1, SECONDS)
                    .keepAliveTimeout(1, SECONDS)
                    .build();
        }

        @Override
        public synchronized void accept(PeerMessage message) {
            if (call == null) {
                channel.resetConnectBackoff();
                call = channel.newCall(PeerServiceGrpc.getDeliverMethod(), CallOptions.DEFAULT);
                call.start(this, new Metadata());
                call.request(Integer.MAX_VALUE);
            }
            if (call.isReady()) {
                call.sendMessage(message);
            }
        }

        @Override
        public synchronized void onClose(Status status, Metadata trailers) {
            call = null;
        }
    }
}
