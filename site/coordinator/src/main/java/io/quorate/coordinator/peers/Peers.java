package io.quorate.coordinator.peers;

import static com.google.common.base.Preconditions.checkArgument;
import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.util.concurrent.ThreadFactoryBuilder;
import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tags;
import io.quorate.protocol.core.Effects;
import io.quorate.protocol.site.Event;
import io.quorate.transport.Channels;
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
    private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor(
            new ThreadFactoryBuilder().setNameFormat("peers").setDaemon(true).build());

    /** @param core takes an event, and says when it has room for the sender's next */
    public Peers(
            Identity self,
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
        service = new PeerService(core, links, traffic);
    }

    public BindableService service() {
        return service;
    }

    public void start() {
        repeat(TICK_MILLIS, () -> links.values().forEach(PeerLink::tick));
        repeat(PeerService.PULSE_MILLIS, service::pulse);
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

    /** The executor would swallow a bug and stop repeating, leaving a site that looks alive and never redials. */
    private void repeat(long periodMillis, Runnable task) {
        Runnable reporting = () -> {
            try {
                task.run();
            } catch (RuntimeException | Error bug) {
                Thread.currentThread().getUncaughtExceptionHandler().uncaughtException(Thread.currentThread(), bug);
            }
        };
        var unused = timer.scheduleWithFixedDelay(reporting, 0, periodMillis, MILLISECONDS);
    }
}
