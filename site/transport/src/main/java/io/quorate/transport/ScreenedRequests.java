package io.quorate.transport;

import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.function.Function;

/** Ends a call at the first request that fails a check. Its handler sees that as a cancellation, and never the request. */
final class ScreenedRequests<Q> extends SimpleForwardingServerCallListener<Q> {
    private final ServerCall<Q, ?> call;
    private final Function<Q, Status> check;
    private boolean refused;

    ScreenedRequests(ServerCall<Q, ?> call, ServerCall.Listener<Q> handler, Function<Q, Status> check) {
        super(handler);
        this.call = call;
        this.check = check;
    }

    @Override
    public void onMessage(Q request) {
        if (refused) {
            return;
        }
        Status verdict = check.apply(request);
        if (verdict.isOk()) {
            super.onMessage(request);
            return;
        }
        refused = true;
        try {
            call.close(verdict, new Metadata());
        } catch (IllegalStateException closedByItsHandler) {
            // An earlier message of the stream was refused already, and gRPC has no way to ask.
        }
        super.onCancel();
    }

    @Override
    public void onHalfClose() {
        if (!refused) {
            super.onHalfClose();
        }
    }

    @Override
    public void onCancel() {
        if (!refused) {
            super.onCancel();
        }
    }
}
