package io.quorate.acceptance.harness;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.SocketException;
import java.nio.ByteBuffer;

/** Someone at a port of Spark's who does not have the secret. */
public record SparkStranger(InetSocketAddress port) {
    private static final byte CALL = 3;
    private static final int TYPES_OF_MESSAGE = 13;

    /** Below the time that the port allows a handshake, after which it would hang up anyway. */
    private static final int PATIENCE_MILLIS = 30_000;

    public void expectHangUpOnAnythingButAHandshake() throws IOException {
        for (byte type = 0; type < TYPES_OF_MESSAGE; type++) {
            if (type != CALL) {
                // Zeros are a number, an empty name or an empty body, whichever the type expects.
                expectHangUp(ByteBuffer.allocate(64).putLong(64).put(type).array());
            }
        }
        expectHangUp(ByteBuffer.allocate(20_000).putLong(1 << 30).put(CALL).array());
    }

    /** Without a byte of an answer. */
    public void expectHangUp(byte[] bytes) throws IOException {
        Socket socket = connect();
        try (socket) {
            socket.getOutputStream().write(bytes);
            assertThat(socket.getInputStream().read())
                    .as("the answer of %s to type %s", port, bytes[8])
                    .isEqualTo(-1);
        } catch (SocketException reset) {
            // Also a way to hang up.
        }
    }

    /** Does each thing once that makes Spark log a stack trace. */
    public void provoke() throws IOException {
        try (Socket socket = connect()) {
            SparkRequest.call("no handshake").ask(socket);
        }
        // A frame of no length, and a call that is cut short.
        expectHangUp(new byte[9]);
        expectHangUp(ByteBuffer.allocate(9).putLong(9).put(CALL).array());
        try (Socket socket = connect()) {
            // Resets the connection, and takes no answer.
            socket.setSoLinger(true, 0);
            SparkRequest.call("no handshake").send(socket);
        }
    }

    private Socket connect() throws IOException {
        Socket socket = new Socket();
        socket.connect(port, PATIENCE_MILLIS);
        socket.setSoTimeout(PATIENCE_MILLIS);
        return socket;
    }
}
