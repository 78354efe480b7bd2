package io.quorate.engine.spark;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The limits that take too long, or too many connections, to reach on a real port. */
class HandshakeFilterTest {
    private final Strangers strangers = new Strangers();
    private boolean authenticated;

    private EmbeddedChannel connect() {
        return new EmbeddedChannel(new HandshakeFilter(strangers, () -> authenticated));
    }

    private static void call(EmbeddedChannel connection, int bytes) {
        byte[] frame = new byte[bytes];
        frame[0] = 3;
        connection.writeInbound(Unpooled.wrappedBuffer(frame));
    }

    private static void waitOutTheHandshake(EmbeddedChannel connection) {
        connection.advanceTimeBy(HandshakeFilter.MOST_SECONDS, TimeUnit.SECONDS);
        connection.runPendingTasks();
    }

    @Test
    void aSilentStrangerIsHungUpOn() {
        EmbeddedChannel connection = connect();
        waitOutTheHandshake(connection);
        assertThat(connection.isOpen()).isFalse();
    }

    @Test
    void aStrangerGetsAFewGuessesOnAConnection() {
        EmbeddedChannel connection = connect();
        for (int guess = 0; guess < 5; guess++) {
            call(connection, 10);
        }
        assertThat(connection.inboundMessages()).hasSize(4);
        assertThat(connection.isOpen()).isFalse();
    }

    @Test
    void tooManyStrangersPushOutTheOldestStrangerAndNoLimitHoldsForAnExecutor() {
        EmbeddedChannel executor = connect();
        authenticated = true;
        call(executor, 10);
        authenticated = false;

        List<EmbeddedChannel> flood = Stream.generate(this::connect)
                .limit(Strangers.MOST_CONNECTIONS + 1)
                .toList();
        call(executor, 1 << 20);
        waitOutTheHandshake(executor);

        assertThat(flood.stream().filter(each -> !each.isOpen())).containsExactly(flood.get(0));
        assertThat(executor.isOpen()).isTrue();
        assertThat(executor.inboundMessages()).hasSize(2);
    }
}
