package io.quorate.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.stub.ServerCallStreamObserver;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class PacedStreamTest {
    private static final CompletableFuture<List<String>> NAMES = completedFuture(List.of("a", "b", "c", "d", "e"));

    private final SlowClient client = new SlowClient();
    private int pagesRead;

    @Test
    void aPageIsReadOnlyOnceTheClientHasTakenTheLast() {
        PacedStream.send(client, NAMES, this::readTwo);
        assertThat(pagesRead).isZero();

        client.take(3);
        assertThat(pagesRead).isEqualTo(2);
        assertThat(client.received).containsExactly("a", "b", "c");

        client.take(10);
        client.take(10);
        assertThat(client.received).containsExactly("a", "b", "c", "d", "e", "end");
    }

    @Test
    void aListThatBreaksOffDoesNotPassForAWholeOne() {
        PacedStream.send(
                client,
                NAMES,
                names -> pagesRead == 0 ? readTwo(names) : CompletableFuture.failedFuture(new IllegalStateException()));
        client.take(10);
        client.take(10);
        assertThat(client.received).containsExactly("a", "b", "error");
    }

    private CompletableFuture<List<String>> readTwo(List<String> names) {
        pagesRead++;
        return completedFuture(names.stream().limit(2).toList());
    }

    private static final class SlowClient extends ServerCallStreamObserver<String> {
        final List<String> received = new ArrayList<>();
        private Runnable onReady;
        private int room;

        void take(int items) {
            room = items;
            onReady.run();
        }

        @Override
        public boolean isReady() {
            return room > 0;
        }

        @Override
        public void setOnReadyHandler(Runnable handler) {
            onReady = handler;
        }

        @Override
        public void onNext(String item) {
            room--;
            received.add(item);
        }

        @Override
        public void onError(Throwable failure) {
            received.add("error");
        }

        @Override
        public void onCompleted() {
            received.add("end");
        }

        @Override
        public boolean isCancelled() {
            return false;
        }

        @Override
        public void setOnCancelHandler(Runnable handler) {}

        @Override
        public void setCompression(String compression) {}

        @Override
        public void disableAutoInboundFlowControl() {}

        @Override
        public void request(int count) {}

        @Override
        public void setMessageCompression(boolean enable) {}
    }
}
