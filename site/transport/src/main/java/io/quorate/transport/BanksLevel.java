package io.quorate.transport;

import com.google.common.primitives.Ints;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.quorate.protocol.model.Epochs;
import io.quorate.transport.wire.BankServiceGrpc;
import java.util.Optional;
import java.util.function.BooleanSupplier;

/**
 * A bank's client of level 9 does not ask whether the sites are about to change, so the site asks in its place: after it has the
 * file, and before it hands out its signature. It does so whichever level it knows to be in force, since it may lag.
 *
 * @param epoch after the first, such a client has a stale file, and so would miscount the signatures
 * @param isNoPlanBound see {@link PlanInquiry}. It blocks the handler's thread
 */
public record BanksLevel(int epoch, BooleanSupplier isNoPlanBound) implements ServerInterceptor {
    private static final String REMEDY = "a client that speaks level " + Epochs.LEVEL + " of the wire";

    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        // Such a client knows only the call for one seal.
        boolean isForASignature = call.getMethodDescriptor()
                .getFullMethodName()
                .equals(BankServiceGrpc.getAcknowledgeSealMethod().getFullMethodName());
        int spoken = Optional.ofNullable(headers.get(Versions.HEADER))
                .map(Ints::tryParse)
                .orElse(0);
        if (!isForASignature || spoken >= Epochs.LEVEL) {
            return next.startCall(call, headers);
        }
        if (epoch > 0) {
            call.close(
                    Status.UNIMPLEMENTED.withDescription(
                            "the sites have changed, so a delivery takes " + REMEDY + "; upgrade it"),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return next.startCall(new Withholding<>(call), headers);
    }

    private final class Withholding<Q, R> extends SimpleForwardingServerCall<Q, R> {
        private boolean isWithheld;

        Withholding(ServerCall<Q, R> call) {
            super(call);
        }

        @Override
        public void sendMessage(R signature) {
            isWithheld = !isNoPlanBound.getAsBoolean();
            if (!isWithheld) {
                super.sendMessage(signature);
            }
        }

        @Override
        public void close(Status status, Metadata trailers) {
            super.close(
                    isWithheld
                            ? Status.UNAVAILABLE.withDescription(
                                    "too few sites rule out a change of the sites; wait, or use " + REMEDY)
                            : status,
                    trailers);
        }
    }
}
