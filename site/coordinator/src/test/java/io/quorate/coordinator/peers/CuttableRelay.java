package io.quorate.coordinator.peers;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;

/** The worst kind of cut: connections that lived through it stay open, and never carry a byte again. */
final class CuttableRelay implements AutoCloseable {
    private final ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress());
    private final List<Socket> sockets = new CopyOnWriteArrayList<>();

    /** Odd while the link is cut. */
    private final AtomicInteger era = new AtomicInteger();

    private final AtomicInteger swallowedConnections = new AtomicInteger();

    CuttableRelay(int targetPort) throws IOException {
        inBackground(() -> {
            while (true) {
                Socket from = listener.accept();
                sockets.add(from);
                int born = era.get();
                if (born % 2 == 1) {
                    swallowedConnections.incrementAndGet();
                    continue;
                }
                Socket to = new Socket(InetAddress.getLoopbackAddress(), targetPort);
                sockets.add(to);
                inBackground(() -> copy(from, to, born));
                inBackground(() -> copy(to, from, born));
            }
        });
    }

    int port() {
        return listener.getLocalPort();
    }

    int swallowedConnections() {
        return swallowedConnections.get();
    }

    void cutOrHeal() {
        era.incrementAndGet();
    }

    @Override
    public void close() throws IOException {
        listener.close();
        for (Socket socket : sockets) {
            socket.close();
        }
    }

    private void copy(Socket from, Socket to, int born) throws IOException {
        byte[] buffer = new byte[65_536];
        for (int read; (read = from.getInputStream().read(buffer)) >= 0 && era.get() == born; ) {
            to.getOutputStream().write(buffer, 0, read);
        }
    }

    private interface UntilClosed {
        void run() throws IOException;
    }

    private static void inBackground(UntilClosed work) {
        Thread thread = new Thread(() -> {
            try {
                work.run();
            } catch (IOException closed) {
                // Closing its socket is how each of these threads is ended.
            }
        });
        thread.setDaemon(true);
        thread.start();
    }
}
