package io.quorate.coordinator;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Sends a list as fast as the client takes it. Otherwise one that reads nothing would leave a copy of it all here. */
final class PacedStream<T> {
    private final ServerCallStreamObserver<T> reply;

    /** Empty before the list is known, and after its end. */
    private Optional<Iterator<T>> unsent = Optional.empty();

    private PacedStream(ServerCallStreamObserver<T> reply) {
        this.reply = reply;
    }

    static <T> void send(StreamObserver<T> reply, CompletableFuture<List<T>> list) {
        PacedStream<T> stream = new PacedStream<>((ServerCallStreamObserver<T>) reply);
        // Without a handler, gRPC throws at an answer to a client that has hung up.
        stream.reply.setOnCancelHandler(() -> {});
        stream.reply.setOnReadyHandler(stream::pump);
        var unused = list.whenComplete((items, failure) -> {
            if (failure != null) {
                reply.onError(failure);
            } else {
                stream.begin(items);
            }
        });
    }

    private synchronized void begin(List<T> items) {
        unsent = Optional.of(items.iterator());
        pump();
    }

    private synchronized void pump() {
        unsent.ifPresent(items -> {
            while (items.hasNext() && reply.isReady()) {
                reply.onNext(items.next());
            }
            if (!items.hasNext()) {
                unsent = Optional.empty();
                reply.onCompleted();
            }
        });
    }
}
