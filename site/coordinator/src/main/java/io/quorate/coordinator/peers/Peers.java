package io.quorate.coordinator.peers;

import static com.google.common.base.Preconditions.checkArgument;

import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.quorate.coordinator.core.Threads;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import io.quorate.transport.Channels;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;

/** All traffic between this site and the others: a link out to each, and the service that they call. */
public final class Peers implements AutoCloseable {
    private static final long TICK_MILLIS = 100;

    private final Map<String, PeerLink> links = new TreeMap<>();
    private final PeerService service;
    private final ScheduledExecutorService timer =
            Executors.newSingleThreadScheduledExecutor(Threads.essential("peers"));

    /** @param core takes an event, and says when it has room for the sender's next */
    public Peers(
            Identity self,
            FederationFile file,
            List<SiteEntry> peers,
            Function<Event, CompletableFuture<Void>> core,
            MeterRegistry metrics) {
        PeerTraffic traffic = new PeerTraffic(metrics);
        for (SiteEntry peer : peers) {
            PeerLink link = new PeerLink(peer.name(), () -> Channels.toSite(self, peer), traffic);
            links.put(peer.name(), link);
            Tags tags = Tags.of("peer", peer.name());
            Gauge.builder("quorate.peer.up", link, each -> each.isUp() ? 1 : 0)
                    .description("1 if the link to the peer is up")
                    .tags(tags)
                    .register(metrics);
            Gauge.builder("quorate.peer.queued.bytes", link, PeerLink::queuedBytes)
                    .description("Waiting to be sent to the peer")
                    .tags(tags)
                    .register(metrics);
        }
        service = new PeerService(file, core, links, traffic);
    }

    public BindableService service() {
        return service;
    }

    public void start() {
        Threads.repeat(timer, 0, TICK_MILLIS, () -> links.values().forEach(PeerLink::tick));
        Threads.repeat(timer, 0, PeerService.PULSE_MILLIS, service::pulse);
    }

    /** Never blocks. */
    public void send(Effects.Envelope envelope) {
        PeerLink link = links.get(envelope.to());
        checkArgument(link != null, "%s is not a peer", envelope.to());
        link.send(envelope.message());
    }

    @Override
    public void close() {
        timer.shutdownNow();
        links.values().forEach(PeerLink::close);
    }
}
