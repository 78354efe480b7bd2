package io.quorate.acceptance.harness;

import static com.google.common.base.Preconditions.checkState;
import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.quorate.transport.Channels;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import io.quorate.transport.wire.ClientServiceGrpc;
import io.quorate.transport.wire.DeliveryServiceGrpc;
import io.quorate.transport.wire.DoctorServiceGrpc;
import io.quorate.transport.wire.FileServiceGrpc;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.stream.Stream;

/** Makes any call to a site with any bytes, under whichever keys it was given. */
public final class Intruder implements AutoCloseable {
    public static final List<MethodDescriptor<?, ?>> CLIENTS_CALLS = Stream.of(
                    ClientServiceGrpc.getServiceDescriptor(),
                    FileServiceGrpc.getServiceDescriptor(),
                    DeliveryServiceGrpc.getServiceDescriptor(),
                    DoctorServiceGrpc.getServiceDescriptor())
            .flatMap(service -> service.getMethods().stream())
            .toList();

    private static final MethodDescriptor.Marshaller<ByteString> BYTES = new MethodDescriptor.Marshaller<>() {
        @Override
        public InputStream stream(ByteString bytes) {
            return bytes.newInput();
        }

        @Override
        public ByteString parse(InputStream stream) {
            try {
                return ByteString.readFrom(stream);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        }
    };

    private final ManagedChannel channel;

    public Intruder(Identity keys, SiteEntry site) {
        channel = Channels.toSite(keys, site);
    }

    /** Sends one message, and says how the call ended. */
    public Status call(MethodDescriptor<?, ?> method, ByteString request) {
        try {
            ClientCalls.blockingServerStreamingCall(
                            channel,
                            method.toBuilder(BYTES, BYTES).build(),
                            CallOptions.DEFAULT.withDeadlineAfter(1, MINUTES),
                            request)
                    .forEachRemaining(answer -> {});
            return Status.OK;
        } catch (StatusRuntimeException refusal) {
            return refusal.getStatus();
        }
    }

    /** Sends one message and never finishes the call, so the site must keep it. The result says how the site ended it. */
    public CompletableFuture<Status> leaveUnfinished(MethodDescriptor<?, ?> method, ByteString request) {
        // gRPC would keep a call's only message back until the call is finished.
        var call = channel.newCall(
                method.toBuilder(BYTES, BYTES)
                        .setType(MethodDescriptor.MethodType.BIDI_STREAMING)
                        .build(),
                CallOptions.DEFAULT);
        CompletableFuture<Status> ended = new CompletableFuture<>();
        Semaphore news = new Semaphore(0);
        call.start(
                new ClientCall.Listener<>() {
                    @Override
                    public void onReady() {
                        news.release();
                    }

                    @Override
                    public void onClose(Status status, Metadata trailers) {
                        ended.complete(status);
                        news.release();
                    }
                },
                new Metadata());
        call.sendMessage(request);
        // Or the flood would fill this JVM first.
        while (!call.isReady() && !ended.isDone()) {
            checkState(Uninterruptibles.tryAcquireUninterruptibly(news, 1, MINUTES), "the site takes no more bytes");
        }
        return ended;
    }

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
