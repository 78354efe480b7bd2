package io.quorate.transport;

import com.google.common.primitives.Ints;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerInterceptor;
import io.grpc.Status;
import io.quorate.protocol.model.Epochs;
import io.quorate.transport.wire.BankServiceGrpc;
import java.util.Optional;
import java.util.function.IntPredicate;

/** Once the sites can change, signs for no file of a client that would not ask them about that: its file could be lost. */
public record BanksLevel(IntPredicate isInForce) implements ServerInterceptor {
    @Override
    public <Q, R> ServerCall.Listener<Q> interceptCall(
            ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
        if (refuses(call.getMethodDescriptor(), headers)) {
            call.close(
                    Status.UNIMPLEMENTED.withDescription(
                            "a delivery takes a client that speaks level " + Epochs.LEVEL + " of the wire; upgrade it"),
                    new Metadata());
            return new ServerCall.Listener<>() {};
        }
        return next.startCall(call, headers);
    }

    /** Such a client knows only the call for one seal. */
    boolean refuses(MethodDescriptor<?, ?> method, Metadata headers) {
        return method.getFullMethodName()
                        .equals(BankServiceGrpc.getAcknowledgeSealMethod().getFullMethodName())
                && isInForce.test(Epochs.LEVEL)
                && Optional.ofNullable(headers.get(Versions.HEADER))
                                .map(Ints::tryParse)
                                .orElse(0)
                        < Epochs.LEVEL;
    }
}
