package io.quorate.lab.plan;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;

/** A host and a port. */
public record Address(String host, int port) {
    private static final int CONNECT_TIMEOUT_MILLIS = 1_000;

    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    public boolean isListening() {
        try (Socket socket = new Socket()) {
            socket.connect(resolve(), CONNECT_TIMEOUT_MILLIS);
            return true;
        } catch (IOException refused) {
            return false;
        }
    }

    boolean isFree() {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(resolve());
            return true;
        } catch (IOException taken) {
            return false;
        }
    }

    @Override
    public String toString() {
        return host + ":" + port;
    }
}
