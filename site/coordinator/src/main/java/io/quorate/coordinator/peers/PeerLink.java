package io.quorate.coordinator.peers;

import com.google.common.base.Ascii;
import com.google.common.base.CharMatcher;
import com.google.common.base.Throwables;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.quorate.protocol.wire.PeerMessage;
import io.quorate.transport.Transport;
import io.quorate.transport.wire.Nothing;
import io.quorate.transport.wire.PeerServiceGrpc;
import java.io.InputStream;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Carries this site's messages to one peer, or drops them: the core repairs losses, but cannot wait.
 *
 * <p>TCP takes minutes to give up on a silently cut link, and as long to retry a healed one. So
 * when the peer's pulses stop, the link dials afresh every second, without waiting for the last
 * try and without closing the stream it has. The first stream to bring a pulse carries on.
 */
final class PeerLink {
    private static final Logger LOG = LoggerFactory.getLogger(PeerLink.class);

    // Of heap. A 200 Mbit/s link empties it in 1.3 s.
    static final long QUEUE_BYTES = 32 << 20;

    // A peer that keeps dropping its link must not fill the log.
    private static final long LOG_GAP_MILLIS = 10_000;
    private static final int MAX_LOGGED_CHARACTERS = 300;

    // Two pulses missed. A false alarm costs one handshake.
    private static final long QUIET_MILLIS = 2 * PeerService.PULSE_MILLIS + 200;
    private static final long SOONEST_REDIAL_MILLIS = 100;
    private static final long LATEST_REDIAL_MILLIS = 1_000;

    // Three round trips, and a handshake in a cold JVM on a busy host.
    private static final long DIAL_MILLIS = 5_000;

    // A message outlives a redial, but a healed link is not greeted with an outage's heartbeats.
    private static final long STALE_MILLIS = 4_000;

    // Roughly what a waiting message takes beyond its bytes. A peer that does not read can draw millions of tiny ones.
    private static final int ENTRY_BYTES = 64;

    /** The same call, with messages that are encoded already. */
    private static final MethodDescriptor<ByteString, Nothing> DELIVER = PeerServiceGrpc.getDeliverMethod().toBuilder(
                    new Encoded(), PeerServiceGrpc.getDeliverMethod().getResponseMarshaller())
            .build();

    /** Encoded, so that it keeps nothing else alive and its size is known. */
    private record Waiting(PeerMessage.KindCase kind, ByteString bytes, long sinceMillis) {}

    private final String peer;
    private final Supplier<ManagedChannel> channels;
    private final PeerTraffic traffic;
    private final Queue<Waiting> queue = new ArrayDeque<>();

    /** Those being dialled, and retired ones that may still deliver what they were given. */
    private final List<Stream> spares = new ArrayList<>();

    private Stream current;
    private long queuedBytes;
    private long lastDialMillis = nowMillis() - LATEST_REDIAL_MILLIS;
    private long redialMillis = SOONEST_REDIAL_MILLIS;
    private long loggedDownMillis = nowMillis() - LOG_GAP_MILLIS;
    private boolean loggedUp;
    private boolean loggedDown;
    private boolean closed;

    PeerLink(String peer, Supplier<ManagedChannel> channels, PeerTraffic traffic) {
        this.peer = peer;
        this.channels = channels;
        this.traffic = traffic;
    }

    /** Never blocks. */
    synchronized void send(PeerMessage message) {
        int bytes = message.getSerializedSize();

        if (bytes > Transport.MAX_MESSAGE_BYTES) {
            LOG.error("dropped a {} message of {} bytes, which {} would refuse", message.getKindCase(), bytes, peer);
            traffic.dropped(peer, message.getKindCase(), bytes);
        } else if (queuedBytes + bytes + ENTRY_BYTES > QUEUE_BYTES) {
            traffic.dropped(peer, message.getKindCase(), bytes);
        } else {
            queue.add(new Waiting(message.getKindCase(), message.toByteString(), nowMillis()));
            queuedBytes += bytes + ENTRY_BYTES;
            flush();
        }
    }

    synchronized boolean isUp() {
        return current != null && nowMillis() - current.heardMillis < QUIET_MILLIS;
    }

    synchronized long queuedBytes() {
        return queuedBytes;
    }

    /** The peer has just connected to us, so it is probably back: do not sit out the back-off. */
    synchronized void peerCalled() {
        redialMillis = SOONEST_REDIAL_MILLIS;
    }

    /** Runs the timers. For one thread only. */
    void tick() {
        if (isDialDue()) {
            // Outside the lock, which the core thread takes: the first channel loads all of gRPC.
            dial(channels.get());
        }
    }

    synchronized void close() {
        closed = true;
        spares.forEach(spare -> spare.channel.shutdownNow());
        spares.clear();
        if (current != null) {
            current.channel.shutdownNow();
            current = null;
        }
    }

    private synchronized boolean isDialDue() {
        long now = nowMillis();
        for (Stream spare : List.copyOf(spares)) {
            if (now - spare.heardMillis > DIAL_MILLIS) {
                spares.remove(spare);
                spare.channel.shutdownNow();
            }
        }
        if (closed || isUp()) {
            return false;
        }
        if (current != null) {
            logTrouble("it has gone quiet");
        }
        while (!queue.isEmpty() && now - queue.element().sinceMillis() > STALE_MILLIS) {
            Waiting stale = dequeue();
            traffic.dropped(peer, stale.kind(), stale.bytes().size());
        }
        return now - lastDialMillis >= (spares.isEmpty() ? redialMillis : LATEST_REDIAL_MILLIS);
    }

    private void dial(ManagedChannel channel) {
        Stream stream = new Stream(channel);
        synchronized (this) {
            if (closed) {
                channel.shutdownNow();
                return;
            }
            spares.add(stream);
            lastDialMillis = nowMillis();
            redialMillis = Math.min(2 * redialMillis, LATEST_REDIAL_MILLIS);
        }
        traffic.dialled(peer);
        stream.call.start(stream, new Metadata());
        stream.call.request(1);
    }

    private synchronized void pulsed(Stream stream) {
        if (stream != current) {
            if (stream.retired || isUp() || !spares.remove(stream)) {
                stream.retire();
                return;
            }
            if (current != null) {
                current.retire();
                current.heardMillis = nowMillis();
                spares.add(current);
            }
            current = stream;
        }
        stream.heardMillis = nowMillis();
        redialMillis = SOONEST_REDIAL_MILLIS;
        if (!loggedUp) {
            LOG.info("the link to {} is up", peer);
            loggedUp = true;
            loggedDown = false;
        }
        flush();
    }

    private synchronized void ended(Stream stream, Status status) {
        stream.channel.shutdownNow();
        boolean wanted = spares.remove(stream) && !stream.retired;
        if (stream == current) {
            current = null;
            wanted = true;
        }
        if (wanted && !isUp()) {
            logTrouble(status.getCause() == null ? status.getCode() + " " + status.getDescription() : rootOf(status));
        }
    }

    /** Holds messages back from a quiet stream, where they would most likely be lost. */
    private synchronized void flush() {
        while (!queue.isEmpty() && isUp() && current.call.isReady()) {
            Waiting next = dequeue();
            current.call.sendMessage(next.bytes());
            traffic.sent(peer, next.kind(), next.bytes().size());
        }
    }

    private Waiting dequeue() {
        Waiting first = queue.remove();
        queuedBytes -= first.bytes().size() + ENTRY_BYTES;
        return first;
    }

    private void logTrouble(String trouble) {
        if (!loggedDown && nowMillis() - loggedDownMillis >= LOG_GAP_MILLIS) {
            // The peer chooses the words of its own errors.
            String words = CharMatcher.javaIsoControl()
                    .replaceFrom(Ascii.truncate(trouble, MAX_LOGGED_CHARACTERS, "..."), ' ');
            LOG.warn("the link to {} is down, and is being dialled: {}", peer, words);
            loggedDownMillis = nowMillis();
            loggedDown = true;
            loggedUp = false;
        }
    }

    private static String rootOf(Status status) {
        return Throwables.getRootCause(status.getCause()).toString();
    }

    private static long nowMillis() {
        return TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    }

    private static final class Encoded implements MethodDescriptor.Marshaller<ByteString> {
        @Override
        public InputStream stream(ByteString bytes) {
            return bytes.newInput();
        }

        @Override
        public ByteString parse(InputStream stream) {
            throw new UnsupportedOperationException("a link only sends");
        }
    }

    /** One call on a connection of its own. Its fields are guarded by the link. */
    private final class Stream extends ClientCall.Listener<Nothing> {
        final ManagedChannel channel;
        final ClientCall<ByteString, Nothing> call;
        long heardMillis = nowMillis();
        boolean retired;

        Stream(ManagedChannel channel) {
            this.channel = channel;
            call = channel.newCall(DELIVER, CallOptions.DEFAULT);
        }

        void retire() {
            if (!retired) {
                retired = true;
                call.halfClose();
            }
        }

        @Override
        public void onMessage(Nothing pulse) {
            pulsed(this);
            call.request(1);
        }

        @Override
        public void onReady() {
            flush();
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            ended(this, status);
        }
    }
}
