package io.quorate.engine;

import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketTimeoutException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The loopback socket that the coordinator connects to. It sends the token and a line feed, then commands. */
final class ControlServer {
    private static final Logger LOG = LoggerFactory.getLogger(ControlServer.class);

    private static final int TOKEN_BYTES = 32;
    private static final long TOKEN_TIMEOUT_SECONDS = 30;

    /** One thread looks at all unproven connections this often, so that a stranger costs none. */
    private static final int TOKEN_POLL_MILLIS = 5;

    /** Each holds a file. The coordinator sends its token at once, so it is the oldest that makes room. */
    private static final int MAX_UNPROVEN = 64;

    private static final int BACKLOG = 64;
    private static final long ACCEPT_RETRY_MILLIS = 100;

    /** Called from the connection's own thread. */
    interface Listener {
        void connected(Connection connection);

        void received(Connection connection, EngineCommand command);
    }

    private final ServerSocket server =
            new ServerSocket(0, BACKLOG, InetAddress.getByAddress(new byte[] {127, 0, 0, 1}));
    private final Deque<Connection> unproven = new ArrayDeque<>();
    private final String token;
    private final Listener listener;

    ControlServer(Listener listener) throws IOException {
        byte[] random = new byte[TOKEN_BYTES];
        new SecureRandom().nextBytes(random);
        this.token = HexFormat.of().formatHex(random);
        this.listener = listener;
        start("control", this::accept);
    }

    int port() {
        return server.getLocalPort();
    }

    String token() {
        return token;
    }

    private static Thread start(String name, Runnable body) {
        Thread thread = new Thread(body, name);
        thread.setDaemon(true);
        // Without this thread the engine is deaf or dumb; a new engine is the only cure.
        thread.setUncaughtExceptionHandler((dead, cause) -> Main.halt("The thread " + name + " died", cause));
        thread.start();
        return thread;
    }

    private void accept() {
        while (true) {
            try {
                unproven.removeIf(Connection::admitOrClose);
                if (unproven.size() > MAX_UNPROVEN) {
                    unproven.remove().close();
                }
                server.setSoTimeout(unproven.isEmpty() ? 0 : TOKEN_POLL_MILLIS);
                unproven.add(new Connection(server.accept()));
            } catch (SocketTimeoutException nobodyNew) {
                // It is time to look for tokens again.
            } catch (IOException e) {
                LOG.warn("Cannot accept a connection: {}", e.toString());
                LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(ACCEPT_RETRY_MILLIS));
            }
        }
    }

    final class Connection {
        private final Socket socket;
        private final long acceptedNanos = System.nanoTime();
        // Bounded by the tasks asked for, since a coordinator that reads nothing soon asks for nothing.
        private final BlockingQueue<List<EngineEvent>> outbox = new LinkedBlockingQueue<>();

        private Connection(Socket socket) {
            this.socket = socket;
        }

        /** Never blocks. What a closed connection loses, the coordinator asks for again. */
        void send(List<EngineEvent> events) {
            if (!socket.isClosed() && !events.isEmpty()) {
                outbox.add(events);
            }
        }

        void close() {
            try {
                socket.close();
            } catch (IOException e) {
                LOG.debug("Cannot close a connection", e);
            }
        }

        private void read() {
            try (socket) {
                socket.setTcpNoDelay(true);
                Thread writer = start("events", this::write);
                try {
                    serve(new BufferedInputStream(socket.getInputStream()));
                } finally {
                    writer.interrupt();
                }
            } catch (IOException e) {
                LOG.debug("A connection ended: {}", e.getMessage());
            }
        }

        /** Never blocks. Returns false if it has done neither, because the token may still come. */
        private boolean admitOrClose() {
            byte[] expected = (token + "\n").getBytes(StandardCharsets.US_ASCII);
            try {
                InputStream in = socket.getInputStream();
                if (in.available() < expected.length) {
                    if (System.nanoTime() - acceptedNanos < TimeUnit.SECONDS.toNanos(TOKEN_TIMEOUT_SECONDS)) {
                        return false;
                    }
                } else if (MessageDigest.isEqual(expected, in.readNBytes(expected.length))) {
                    start("commands", this::read);
                    return true;
                }
            } catch (IOException e) {
                LOG.debug("A connection ended before its token: {}", e.getMessage());
            }
            close();
            return true;
        }

        private void serve(InputStream in) throws IOException {
            listener.connected(this);
            for (EngineCommand command = EngineCommand.parseDelimitedFrom(in);
                    command != null;
                    command = EngineCommand.parseDelimitedFrom(in)) {
                listener.received(this, command);
            }
        }

        private void write() {
            try {
                OutputStream out = new BufferedOutputStream(socket.getOutputStream());
                while (true) {
                    for (EngineEvent event : outbox.take()) {
                        event.writeDelimitedTo(out);
                    }
                    if (outbox.isEmpty()) {
                        out.flush();
                    }
                }
            } catch (IOException | InterruptedException ended) {
                close();
            }
        }
    }
}
