package io.quorate.client;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ClientStreamTracer;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import java.util.function.LongConsumer;

/** Reports a call's bytes as they arrive, before their message is whole. */
final class WireMeter extends ClientStreamTracer.Factory implements ClientInterceptor {
    private final LongConsumer onBytes;

    WireMeter(LongConsumer onBytes) {
        this.onBytes = onBytes;
    }

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        return next.newCall(method, options.withStreamTracerFactory(this));
    }

    @Override
    public ClientStreamTracer newClientStreamTracer(ClientStreamTracer.StreamInfo info, Metadata headers) {
        return new ClientStreamTracer() {
            @Override
            public void inboundWireSize(long bytes) {
                onBytes.accept(bytes);
            }
        };
    }
}
