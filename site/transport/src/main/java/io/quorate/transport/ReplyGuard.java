package io.quorate.transport;

import com.google.protobuf.Message;
import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import java.io.InputStream;

/** Puts a {@link GuardedParser} before every reply, so that a lying site cannot fill the heap of whoever calls it. */
final class ReplyGuard implements ClientInterceptor {
    /** About 12 MB of objects. The fullest reply is a site's view, with some six fields for each dataset. */
    static final int MAX_FIELDS = 250_000;

    @Override
    public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
        if (!(method.getResponseMarshaller() instanceof MethodDescriptor.PrototypeMarshaller<R> plain)) {
            return next.newCall(method, options);
        }
        return next.newCall(
                method.toBuilder(method.getRequestMarshaller(), new Parser<>(plain))
                        .build(),
                options);
    }

    private record Parser<R>(MethodDescriptor.PrototypeMarshaller<R> plain) implements MethodDescriptor.Marshaller<R> {
        @Override
        public InputStream stream(R reply) {
            return plain.stream(reply);
        }

        @Override
        public R parse(InputStream stream) {
            return new GuardedParser<>((Message) plain.getMessagePrototype(), MAX_FIELDS)
                    .parse(stream)
                    .map(plain.getMessageClass()::cast)
                    .orElseThrow(() -> Status.INTERNAL
                            .withDescription("the reply is malformed, or has over " + MAX_FIELDS + " fields")
                            .asRuntimeException());
        }
    }
}
