package io.quorate.transport;

import com.google.protobuf.MessageLite;
import io.grpc.ForwardingServerCall.SimpleForwardingServerCall;
import io.grpc.ForwardingServerCallListener.SimpleForwardingServerCallListener;
import io.grpc.Metadata;
import io.grpc.ServerCall;
import io.grpc.Status;
import java.util.function.LongPredicate;

/** Asks for room before an answer is encoded, and ends the call as busy if there is none. */
final class RationedAnswers<Q, R> extends SimpleForwardingServerCall<Q, R> {
    private final LongPredicate room;
    private long untakenBytes;
    private volatile boolean refused;

    /** @param room is given the bytes of all answers that the client has yet to take, with the next */
    RationedAnswers(ServerCall<Q, R> call, LongPredicate room) {
        super(call);
        this.room = room;
    }

    @Override
    public void sendMessage(R answer) {
        if (refused) {
            return;
        }
        untakenBytes = (isReady() ? 0 : untakenBytes) + ((MessageLite) answer).getSerializedSize();
        if (room.test(untakenBytes)) {
            super.sendMessage(answer);
        } else {
            refused = true;
            super.close(
                    Status.UNAVAILABLE.withDescription("this site has no memory for more answers to this client"),
                    Busy.trailers());
        }
    }

    @Override
    public boolean isReady() {
        return !refused && super.isReady();
    }

    @Override
    public void close(Status status, Metadata trailers) {
        if (!refused) {
            super.close(status, trailers);
        }
    }

    /** The handler sees a refusal as a cancellation, so that it lets go of what it holds. */
    ServerCall.Listener<Q> telling(ServerCall.Listener<Q> handler) {
        return new SimpleForwardingServerCallListener<>(handler) {
            @Override
            public void onComplete() {
                if (refused) {
                    super.onCancel();
                } else {
                    super.onComplete();
                }
            }
        };
    }
}
