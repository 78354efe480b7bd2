package io.quorate.coordinator;

import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * Reads a list a page at a time, and sends it as fast as the client takes it. Otherwise one that reads nothing would
 * leave a copy of it all here.
 */
final class PacedStream<T> {
    private final ServerCallStreamObserver<T> reply;
    private final Function<List<String>, CompletableFuture<List<T>>> reader;
    private final Queue<T> page = new ArrayDeque<>();
    private List<String> unread = List.of();

    /** False while the names or a page are awaited, and after the end. */
    private boolean sending;

    private PacedStream(ServerCallStreamObserver<T> reply, Function<List<String>, CompletableFuture<List<T>>> reader) {
        this.reply = reply;
        this.reader = reader;
    }

    /** @param reader gives the items for the first of the names, and for as many of the next as make a page */
    static <T> void send(
            StreamObserver<T> reply,
            CompletableFuture<List<String>> names,
            Function<List<String>, CompletableFuture<List<T>>> reader) {
        PacedStream<T> stream = new PacedStream<>((ServerCallStreamObserver<T>) reply, reader);
        // Without a handler, gRPC throws at an answer to a client that has hung up.
        stream.reply.setOnCancelHandler(() -> {});
        stream.reply.setOnReadyHandler(stream::pump);
        stream.await(names, all -> stream.unread = all);
    }

    private <A> void await(CompletableFuture<A> answer, Consumer<A> take) {
        var unused = answer.whenComplete((value, failure) -> {
            synchronized (this) {
                if (failure != null) {
                    reply.onError(failure);
                    return;
                }
                take.accept(value);
                sending = true;
                pump();
            }
        });
    }

    private synchronized void pump() {
        while (sending && !page.isEmpty() && reply.isReady()) {
            reply.onNext(page.remove());
        }
        if (!sending || !page.isEmpty()) {
            return;
        }
        if (unread.isEmpty()) {
            sending = false;
            reply.onCompleted();
        } else if (reply.isReady()) {
            sending = false;
            await(reader.apply(unread), items -> {
                page.addAll(items);
                unread = unread.subList(items.size(), unread.size());
            });
        }
    }
}
