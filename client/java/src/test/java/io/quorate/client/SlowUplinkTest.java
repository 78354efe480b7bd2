package io.quorate.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.CallOptions;
import io.grpc.Channel;
import io.grpc.ClientCall;
import io.grpc.ClientInterceptor;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.MethodDescriptor;
import io.quorate.transport.wire.ClientServiceGrpc;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

/** On a slow link, a question waits behind all that an upload has queued on the same connection. */
class SlowUplinkTest extends WithFakeSites {
    private final CompletableFuture<Boolean> drained = new CompletableFuture<>();

    @Test
    void sitesThatAreStillReceivingAreNotTakenForDead() throws IOException {
        federation.sites.values().forEach(site -> site.hashed = drained);
        Files.writeString(input.resolve("lines"), "other\n");
        Client client = federation.client(FakeFederation.PATIENT, () -> List.of(new CloggedConnection()));

        assertThat(client.put("day", input, Duration.ofSeconds(100)).holders()).hasSizeGreaterThanOrEqualTo(3);
    }

    /** Once it has carried any other call, it holds up every ping. The upload takes longer than a ping may. */
    private final class CloggedConnection implements ClientInterceptor {
        private final AtomicBoolean clogged = new AtomicBoolean();

        @Override
        public <Q, R> ClientCall<Q, R> interceptCall(MethodDescriptor<Q, R> method, CallOptions options, Channel next) {
            boolean isPing = method.equals(ClientServiceGrpc.getDescribeSiteMethod());
            clogged.compareAndSet(false, !isPing);
            if (!isPing || !clogged.get()) {
                return next.newCall(method, options);
            }
            var unused = drained.completeOnTimeout(
                    true, FakeFederation.PATIENT.answer().toSeconds() + 3, TimeUnit.SECONDS);
            return new SimpleForwardingClientCall<>(next.newCall(method, options)) {
                @Override
                public void halfClose() {}
            };
        }
    }
}
