package io.quorate.transport;

import com.google.common.primitives.Ints;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import java.util.Optional;
import java.util.function.IntConsumer;

/** Every answer says which epoch its site is in, so that a client learns of a change without asking. It is only a hint. */
public final class EpochHeader {
    private static final Metadata.Key<String> KEY = Metadata.Key.of("quorate-epoch", Metadata.ASCII_STRING_MARSHALLER);

    private EpochHeader() {}

    public static ServerInterceptor telling(int epoch) {
        return new ServerInterceptor() {
            @Override
            public <Q, R> ServerCall.Listener<Q> interceptCall(
                    ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
                return next.startCall(epoch == 0 ? call : new Telling<>(call, epoch), headers);
            }
        };
    }

    /** The listener is told before the caller gets the answer. */
    static ClientInterceptor hearing(IntConsumer listener) {
        return new ClientInterceptor() {
            @Override
            public <Q, R> ClientCall<Q, R> interceptCall(
                    MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
                return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                    @Override
                    public void start(Listener<R> answers, Metadata headers) {
                        super.start(new Hearing<>(answers, listener), headers);
                    }
                };
            }
        };
    }

    private static final class Telling<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private final String epoch;

        Telling(ServerCall<Q, R> call, int epoch) {
            super(call);
            this.epoch = Integer.toString(epoch);
        }

        @Override
        public void sendHeaders(Metadata headers) {
            headers.put(KEY, epoch);
            super.sendHeaders(headers);
        }

        /** A refusal has no headers. */
        @Override
        public void close(Status status, Metadata trailers) {
            trailers.put(KEY, epoch);
            super.close(status, trailers);
        }
    }

    private static final class Hearing<R> extends SimpleForwardingClientCallListener<R> {
        private final IntConsumer listener;

        Hearing(ClientCall.Listener<R> answers, IntConsumer listener) {
            super(answers);
            this.listener = listener;
        }

        @Override
        public void onHeaders(Metadata headers) {
            hear(headers);
            super.onHeaders(headers);
        }

        @Override
        public void onClose(Status status, Metadata trailers) {
            hear(trailers);
            super.onClose(status, trailers);
        }

        private void hear(Metadata metadata) {
            Optional.ofNullable(metadata.get(KEY)).map(Ints::tryParse).ifPresent(listener::accept);
        }
    }
}
