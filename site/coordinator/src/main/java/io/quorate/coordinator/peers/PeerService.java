package io.quorate.coordinator.peers;

import com.google.common.util.concurrent.RateLimiter;
import io.grpc.BindableService;
import io.grpc.MethodDescriptor;
import io.grpc.ServerServiceDefinition;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.ServerCalls;
import io.grpc.stub.StreamObserver;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.transport.Caller;
import io.quorate.transport.EpochPages;
import io.quorate.transport.FederationFile;
import io.quorate.transport.GuardedParser;
import io.quorate.transport.wire.EpochEndPage;
import io.quorate.transport.wire.EpochEndRequest;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/**
 * Receives peers' messages. A stream is read only while the core has room for its sender, so a
 * flood backs up, through HTTP/2's flow control, into the sender's own memory.
 */
final class PeerService implements BindableService {
    static final long PULSE_MILLIS = 1_000;

    // A correct peer has one stream, and up to six while it dials. Each can pin a window and a message.
    static final int MAX_STREAMS_PER_PEER = 8;

    // Ten times the fields of a full page of reveals, and about 12 MB of objects.
    static final int MAX_FIELDS = 250_000;
    static final GuardedParser<PeerMessage> PARSER = new GuardedParser<>(PeerMessage.getDefaultInstance(), MAX_FIELDS);

    // Each takes up to 280 KB.
    private static final int PAGES_PER_SECOND = 8;
    private static final Duration PAGE_PATIENCE = Duration.ofMillis(500);

    private final FederationFile file;
    private final Map<String, RateLimiter> pages = new ConcurrentHashMap<>();
    private final List<Incoming> streams = new ArrayList<>();
    private final Map<String, CompletableFuture<Void>> room = new ConcurrentHashMap<>();
    private final Function<Event, CompletableFuture<Void>> core;
    private final Map<String, PeerLink> links;
    private final PeerTraffic traffic;

    PeerService(
            FederationFile file,
            Function<Event, CompletableFuture<Void>> core,
            Map<String, PeerLink> links,
            PeerTraffic traffic) {
        this.file = file;
        this.core = core;
        this.links = links;
        this.traffic = traffic;
    }

    @Override
    public ServerServiceDefinition bindService() {
        MethodDescriptor<PeerMessage, Nothing> deliver = PeerServiceGrpc.getDeliverMethod();
        return ServerServiceDefinition.builder(PeerServiceGrpc.SERVICE_NAME)
                .addMethod(
                        deliver.toBuilder(PARSER, deliver.getResponseMarshaller())
                                .build(),
                        ServerCalls.asyncBidiStreamingCall(this::deliver))
                .addMethod(PeerServiceGrpc.getShowEpochEndMethod(), ServerCalls.asyncUnaryCall(this::showEpochEnd))
                .build();
    }

    /** A correct peer asks for one page at a time, and so is never refused. */
    private void showEpochEnd(EpochEndRequest request, StreamObserver<EpochEndPage> reply) {
        if (pages.computeIfAbsent(Caller.current().name(), peer -> RateLimiter.create(PAGES_PER_SECOND))
                .tryAcquire(PAGE_PATIENCE)) {
            EpochPages.answer(file, request, reply);
        } else {
            reply.onError(Status.RESOURCE_EXHAUSTED.asException());
        }
    }

    private StreamObserver<Optional<PeerMessage>> deliver(StreamObserver<Nothing> pulses) {
        String peer = Caller.current().name();
        if (!links.containsKey(peer)) {
            throw Status.PERMISSION_DENIED
                    .withDescription("a site is not its own peer")
                    .asRuntimeException();
        }
        Incoming stream = new Incoming(peer, (ServerCallStreamObserver<Nothing>) pulses);
        stream.call.disableAutoRequest();
        stream.call.setOnCancelHandler(() -> forget(stream));
        stream.call.onNext(Nothing.getDefaultInstance());
        admit(stream);
        links.get(peer).peerCalled();
        return stream;
    }

    synchronized void pulse() {
        for (Incoming stream : streams) {
            if (stream.call.isReady()) {
                stream.call.onNext(Nothing.getDefaultInstance());
            }
        }
    }

    private synchronized void admit(Incoming stream) {
        List<Incoming> others =
                streams.stream().filter(other -> other.peer.equals(stream.peer)).toList();
        if (others.size() >= MAX_STREAMS_PER_PEER) {
            forget(others.get(0));
            others.get(0)
                    .call
                    .onError(Status.RESOURCE_EXHAUSTED
                            .withDescription("replaced by a newer stream")
                            .asException());
        }
        streams.add(stream);
        stream.readWhenThereIsRoom();
    }

    private synchronized boolean forget(Incoming stream) {
        return streams.remove(stream);
    }

    private final class Incoming implements StreamObserver<Optional<PeerMessage>> {
        final String peer;
        final ServerCallStreamObserver<Nothing> call;

        Incoming(String peer, ServerCallStreamObserver<Nothing> call) {
            this.peer = peer;
            this.call = call;
        }

        /** Room belongs to the peer, not the stream, or opening streams would be a way round it. */
        void readWhenThereIsRoom() {
            var unused = room.getOrDefault(peer, CompletableFuture.completedFuture(null))
                    .thenRun(() -> call.request(1));
        }

        @Override
        public void onNext(Optional<PeerMessage> parsed) {
            if (parsed.isPresent()) {
                traffic.received(peer, parsed.get().getKindCase(), parsed.get().getSerializedSize());
                room.compute(peer, (same, before) -> core.apply(new Event.FromPeer(peer, parsed.get())));
            } else {
                traffic.refused(peer);
            }
            readWhenThereIsRoom();
        }

        @Override
        public void onError(Throwable ignored) {
            forget(this);
        }

        @Override
        public void onCompleted() {
            if (forget(this)) {
                call.onCompleted();
            }
        }
    }
}
