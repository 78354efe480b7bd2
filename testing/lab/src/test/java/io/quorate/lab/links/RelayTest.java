package io.quorate.lab.links;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Real sockets through a real relay. Times are only ever checked from below, which no busy host can break. */
@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class RelayTest {
    private static final List<String> SITES = List.of("a", "b");
    private static final Direction A_TO_B = new Direction("a", "b");
    private static final Direction CLIENTS_TO_B = new Direction(Direction.CLIENTS, "b");
    private static final long ROUND_TRIP_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final long BITS_PER_SECOND = 400_000_000;
    private static final int SILENCE_MILLIS = 200;

    private final List<AutoCloseable> opened = new ArrayList<>();
    private Path countsFile;
    private Relay relay;

    private record Ends(Socket caller, Socket callee) {}

    private record Route(InetSocketAddress entrance, ServerSocket destination) {}

    @BeforeEach
    void start(@TempDir Path folder) throws IOException {
        countsFile = folder.resolve("counts");
        relay = keep(new Relay(SITES, ROUND_TRIP_NANOS, BITS_PER_SECOND, new ByteCounts(countsFile, SITES)));
    }

    @AfterEach
    void stop() throws Exception {
        for (AutoCloseable each : opened) {
            each.close();
        }
    }

    @Test
    void countsEachDirectionExactlyAndKeepsTheCounts() throws IOException {
        Ends ends = connect(route(A_TO_B));
        pass(ends.caller(), ends.callee(), 70_001);
        pass(ends.callee(), ends.caller(), 13);
        relay.close();

        ByteCounts reopened = new ByteCounts(countsFile, SITES);
        assertThat(reopened.of(A_TO_B)).isEqualTo(70_001);
        assertThat(reopened.of(A_TO_B.reversed())).isEqualTo(13);
        assertThat(reopened.of(CLIENTS_TO_B)).isZero();
    }

    @Test
    void anAnswerTakesARoundTrip() throws IOException {
        Ends ends = connect(route(CLIENTS_TO_B));
        long startNanos = System.nanoTime();
        pass(ends.caller(), ends.callee(), 1);
        pass(ends.callee(), ends.caller(), 1);
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(ROUND_TRIP_NANOS);
    }

    @Test
    void connectionsShareOneBandwidth() throws IOException {
        Route route = route(A_TO_B);
        List<Ends> all = List.of(connect(route), connect(route), connect(route));
        int bytesEach = 5_000_000;
        long startNanos = System.nanoTime();
        all.stream()
                .map(ends -> inBackground(() -> pass(ends.caller(), ends.callee(), bytesEach)))
                .toList()
                .forEach(CompletableFuture::join);
        long leastNanos = TimeUnit.SECONDS.toNanos(3L * bytesEach * Byte.SIZE) / BITS_PER_SECOND;
        assertThat(System.nanoTime() - startNanos).isGreaterThanOrEqualTo(leastNanos);
    }

    @Test
    void aCutHidesBytesAndEvenACloseUntilItIsHealed() throws IOException {
        Ends ends = connect(route(A_TO_B));
        relay.cut(List.of(A_TO_B, A_TO_B.reversed()));
        ends.caller().getOutputStream().write(7);
        ends.caller().close();
        assertSilent(ends.callee());

        relay.heal();
        assertThat(ends.callee().getInputStream().readAllBytes()).containsExactly(7);
    }

    @Test
    void aCallDuringACutHangsAndIsNotRefused() throws IOException {
        Route route = route(A_TO_B);
        relay.cut(List.of(A_TO_B));
        Socket caller =
                keep(new Socket(route.entrance().getAddress(), route.entrance().getPort()));
        assertSilent(caller);
        route.destination().setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(route.destination()::accept).isInstanceOf(SocketTimeoutException.class);

        relay.heal();
        route.destination().setSoTimeout(0);
        pass(caller, keep(route.destination().accept()), 100);
    }

    @Test
    void aSiteThatIsNotHeardStillHears() throws IOException {
        Ends fromB = connect(route(A_TO_B.reversed()));
        Ends fromA = connect(route(A_TO_B));
        Ends client = connect(route(CLIENTS_TO_B));
        relay.cut(List.of(A_TO_B.reversed(), CLIENTS_TO_B.reversed()));

        pass(fromA.caller(), fromA.callee(), 100);
        pass(client.caller(), client.callee(), 100);
        fromB.caller().getOutputStream().write(1);
        client.callee().getOutputStream().write(1);
        assertSilent(fromB.callee());
        assertSilent(client.caller());
    }

    @Test
    void aStreamLargerThanTheWindowIsWholeAfterAnyNumberOfCuts() throws Exception {
        Ends ends = connect(route(A_TO_B));
        relay.cut(List.of(A_TO_B));
        CompletableFuture<Void> passing = inBackground(() -> pass(ends.caller(), ends.callee(), 30_000_000));
        Thread.sleep(400);
        while (!passing.isDone()) {
            relay.heal();
            Thread.sleep(7);
            relay.cut(List.of(A_TO_B));
            Thread.sleep(3);
        }
        passing.join();
    }

    @Test
    void aDeadDestinationEndsTheCall() throws IOException {
        Route route = route(A_TO_B);
        route.destination().close();
        Socket caller =
                keep(new Socket(route.entrance().getAddress(), route.entrance().getPort()));
        assertThat(caller.getInputStream().read()).isEqualTo(-1);
    }

    private Route route(Direction direction) throws IOException {
        InetAddress loopback = InetAddress.getLoopbackAddress();
        ServerSocket destination = keep(new ServerSocket(0, 0, loopback));
        return new Route(
                relay.open(
                        direction,
                        new InetSocketAddress(loopback, 0),
                        new InetSocketAddress(loopback, destination.getLocalPort())),
                destination);
    }

    private Ends connect(Route route) throws IOException {
        Socket caller =
                keep(new Socket(route.entrance().getAddress(), route.entrance().getPort()));
        return new Ends(caller, keep(route.destination().accept()));
    }

    private static void pass(Socket from, Socket to, int length) throws IOException {
        byte[] bytes = new byte[length];
        new Random(length).nextBytes(bytes);
        CompletableFuture<Void> sending =
                inBackground(() -> from.getOutputStream().write(bytes));
        assertThat(Arrays.mismatch(to.getInputStream().readNBytes(length), bytes))
                .isEqualTo(-1);
        sending.join();
    }

    private static void assertSilent(Socket socket) throws IOException {
        socket.setSoTimeout(SILENCE_MILLIS);
        assertThatThrownBy(() -> socket.getInputStream().read()).isInstanceOf(SocketTimeoutException.class);
        socket.setSoTimeout(0);
    }

    private interface Io {
        void run() throws IOException;
    }

    private static CompletableFuture<Void> inBackground(Io io) {
        return CompletableFuture.runAsync(
                () -> {
                    try {
                        io.run();
                    } catch (IOException e) {
                        throw new UncheckedIOException(e);
                    }
                },
                task -> new Thread(task).start());
    }

    private <T extends AutoCloseable> T keep(T resource) {
        opened.add(resource);
        return resource;
    }
}
