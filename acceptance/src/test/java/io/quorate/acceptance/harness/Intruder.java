package io.quorate.acceptance.harness;

import static java.util.concurrent.TimeUnit.MINUTES;

import com.google.protobuf.ByteString;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.stub.ClientCalls;
import io.quorate.transport.Channels;
import io.quorate.transport.Identity;
import io.quorate.transport.SiteEntry;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;

/** Makes any call to a site with any bytes, under whichever keys it was given. */
public final class Intruder implements AutoCloseable {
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

    @Override
    public void close() {
        channel.shutdownNow();
    }
}
