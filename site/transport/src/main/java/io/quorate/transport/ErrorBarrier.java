package io.quorate.transport;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;

/**
 * Keeps a handler's {@link Error} to its own call. gRPC logs an exception, fails the call and tells its listeners of the
 * end. An error instead ends the thread, and may leave the call's place and memory taken. So this turns the one into the other.
 */
final class ErrorBarrier implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        try {
            return guarded(next.startCall(call, headers));
        } catch (Error bug) {
            throw asException(bug);
        }
    }

    private static <Q> ServerCall.Listener<Q> guarded(ServerCall.Listener<Q> handler) {
        return new SimpleForwardingServerCallListener<>(handler) {
            @Override
            public void onMessage(Q message) {
                guard(() -> handler.onMessage(message));
            }

            @Override
            public void onHalfClose() {
                guard(handler::onHalfClose);
            }

            @Override
            public void onReady() {
                guard(handler::onReady);
            }

            @Override
            public void onCancel() {
                guard(handler::onCancel);
            }

            @Override
            public void onComplete() {
                guard(handler::onComplete);
            }
        };
    }

    private static void guard(Runnable step) {
        try {
            step.run();
        } catch (Error bug) {
            throw asException(bug);
        }
    }

    private static RuntimeException asException(Error bug) {
        return new IllegalStateException("a bug has failed one call", bug);
    }
}
