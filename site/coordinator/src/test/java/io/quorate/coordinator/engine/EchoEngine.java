package io.quorate.coordinator.engine;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;

import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.Machines;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;

/** Speaks the engine's side of the connection, and reports one machine, named after its process ID. */
final class EchoEngine {
    private EchoEngine() {}

    public static void main(String[] arguments) throws IOException {
        long pid = ProcessHandle.current().pid();
        try (ServerSocket listener = new ServerSocket(0, 50, InetAddress.getLoopbackAddress())) {
            // Ends an engine that a failed test left behind.
            listener.setSoTimeout(120_000);
            Files.writeString(Path.of("draft"), "port=" + listener.getLocalPort() + "\npid=" + pid + "\ntoken=5e\n");
            Files.move(Path.of("draft"), Path.of("scratch", "control"), ATOMIC_MOVE);
            while (true) {
                serve(listener.accept(), pid);
            }
        }
    }

    private static void serve(Socket socket, long pid) {
        try (socket) {
            if (!new String(socket.getInputStream().readNBytes(3), US_ASCII).equals("5e\n")) {
                return;
            }
            EngineEvent.newBuilder()
                    .setMachines(Machines.newBuilder().addNames(String.valueOf(pid)))
                    .build()
                    .writeDelimitedTo(socket.getOutputStream());
            for (EngineCommand command;
                    (command = EngineCommand.parseDelimitedFrom(socket.getInputStream())) != null; ) {
                EngineEvent.newBuilder().setPong(command.getPing()).build().writeDelimitedTo(socket.getOutputStream());
            }
        } catch (IOException detached) {
            // The coordinator will connect again.
        }
    }
}
