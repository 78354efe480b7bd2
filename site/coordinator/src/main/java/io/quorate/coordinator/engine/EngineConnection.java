package io.quorate.coordinator.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.LinkOption.NOFOLLOW_LINKS;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import java.io.BufferedInputStream;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.StringReader;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.util.Optional;
import java.util.Properties;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Function;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One connection to the engine, with a thread for each direction. The core is told that the engine
 * is attached when it first speaks, since the kernel accepts connections for a paused process too.
 */
final class EngineConnection {
    private static final Logger LOG = LoggerFactory.getLogger(EngineConnection.class);
    private static final int CONNECT_MILLIS = 500;
    // Many times a port, a process ID and a token.
    private static final int MAX_CONTROL_BYTES = 4096;

    // A command can name any number of tasks, so an engine this far behind has stopped reading.
    private static final int MAX_WAITING_COMMANDS = 100_000;

    private final Socket socket;
    private final Function<Event, CompletableFuture<Void>> core;
    private final BlockingQueue<EngineCommand> commands = new LinkedBlockingQueue<>(MAX_WAITING_COMMANDS);
    private final AtomicBoolean heard = new AtomicBoolean();
    private final AtomicReference<String> closedBecause = new AtomicReference<>();
    private final Thread reader = new Thread(this::read, "engine-reader");
    private final Thread writer = new Thread(this::write, "engine-writer");
    private volatile boolean attached;
    private volatile boolean waitingForCore;

    private EngineConnection(Socket socket, Function<Event, CompletableFuture<Void>> core) {
        this.socket = socket;
        this.core = core;
    }

    /** Empty if the process does not listen yet. The control file may be that of an earlier one. */
    static Optional<EngineConnection> open(Path controlFile, long pid, Function<Event, CompletableFuture<Void>> core) {
        Properties control = new Properties();
        Socket socket = new Socket();
        EngineConnection connection = new EngineConnection(socket, core);
        try {
            control.load(new StringReader(readWithoutWaiting(controlFile)));
            if (!String.valueOf(pid).equals(control.getProperty("pid"))) {
                return Optional.empty();
            }
            int port = Integer.parseInt(control.getProperty("port"));
            socket.setTcpNoDelay(true);
            socket.connect(new InetSocketAddress(InetAddress.getLoopbackAddress(), port), CONNECT_MILLIS);
            socket.getOutputStream().write((control.getProperty("token") + "\n").getBytes(US_ASCII));
            return Optional.of(connection);
        } catch (IOException | IllegalArgumentException notListening) {
            connection.close("the engine does not listen");
            return Optional.empty();
        }
    }

    /** Anything may lie there. A named pipe opens at once if it is opened for writing too, and then has no length. */
    private static String readWithoutWaiting(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file, READ, WRITE, NOFOLLOW_LINKS)) {
            int length = (int) Math.min(channel.size(), MAX_CONTROL_BYTES);
            return new String(Channels.newInputStream(channel).readNBytes(length), US_ASCII);
        }
    }

    void start() {
        writer.setDaemon(true);
        reader.setDaemon(true);
        writer.start();
        reader.start();
    }

    /** Never blocks. Losing one command of many would hang a job, so it is all or the connection. */
    void send(EngineCommand command) {
        if (!commands.offer(command)) {
            close("the engine does not read its commands");
        }
    }

    boolean isAttached() {
        return attached && closedBecause.get() == null;
    }

    /** Whether the engine has said anything since this was last asked, or could not be listened to. */
    boolean wasHeard() {
        return heard.getAndSet(false) || waitingForCore;
    }

    /** True once the core has dealt with all that came of this connection, its end included. */
    boolean isOver() {
        return !reader.isAlive();
    }

    void close(String reason) {
        closedBecause.compareAndSet(null, reason);
        writer.interrupt();
        try {
            socket.close();
        } catch (IOException e) {
            LOG.debug("closing the connection to the engine", e);
        }
    }

    private void read() {
        try {
            InputStream in = new BufferedInputStream(socket.getInputStream());
            for (EngineEvent event; (event = EngineEvent.parseDelimitedFrom(in)) != null; ) {
                heard.set(true);
                if (!attached) {
                    attached = true;
                    LOG.info("the engine is attached");
                    tell(new Event.EngineAttached());
                }
                if (!event.hasPong()) {
                    tell(new Event.FromEngine(event));
                }
            }
            close("the engine closed its connection");
        } catch (IOException e) {
            close("the connection to the engine broke: " + e.getMessage());
        }
        if (attached) {
            LOG.warn("the engine is detached: {}", closedBecause.get());
            tell(new Event.EngineDetached(closedBecause.get()));
        }
    }

    private void tell(Event event) {
        waitingForCore = true;
        core.apply(event).join();
        waitingForCore = false;
    }

    private void write() {
        try {
            OutputStream out = new BufferedOutputStream(socket.getOutputStream());
            while (!socket.isClosed()) {
                commands.take().writeDelimitedTo(out);
                if (commands.isEmpty()) {
                    out.flush();
                }
            }
        } catch (IOException e) {
            close("the connection to the engine broke: " + e.getMessage());
        } catch (InterruptedException closed) {
            Thread.currentThread().interrupt();
        }
    }
}
