package io.quorate.lab.links;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.lab.plan.Json;
import io.quorate.lab.plan.LabPlan;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Socket;
import java.util.List;

/** Commands for a lab's relay: one line of JSON each way on a loopback connection. */
public record LinkControl(LabPlan plan) {
    static final int TIMEOUT_MILLIS = 30_000;

    /** The token keeps a command from reaching another lab that has since taken this one's port. */
    record Order(String token, boolean heal, List<Direction> cut) {}

    record Reply(List<Direction> cuts) {}

    public void cut(List<Direction> directions) throws IOException {
        exchange(new Order(plan.token(), false, directions));
    }

    public void heal() throws IOException {
        exchange(new Order(plan.token(), true, List.of()));
    }

    public List<Direction> cuts() throws IOException {
        return exchange(new Order(plan.token(), false, List.of())).cuts();
    }

    private Reply exchange(Order order) throws IOException {
        try (Socket socket = new Socket()) {
            socket.connect(plan.addresses().control().resolve(), TIMEOUT_MILLIS);
            writeLine(socket, order);
            return readLine(socket, Reply.class);
        }
    }

    static void writeLine(Socket socket, Object value) throws IOException {
        socket.getOutputStream().write((Json.line(value) + "\n").getBytes(UTF_8));
    }

    static <T> T readLine(Socket socket, Class<T> type) throws IOException {
        socket.setSoTimeout(TIMEOUT_MILLIS);
        String line = new BufferedReader(new InputStreamReader(socket.getInputStream(), UTF_8)).readLine();
        if (line == null) {
            throw new IOException("the lab's links closed the control connection");
        }
        return Json.parse(line, type);
    }
}
