package io.quorate.faults.control;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.File;
import java.io.FileInputStream;
import java.io.FileNotFoundException;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The files through which the lab tells one site's processes to misbehave. Each order is a file, and
 * a process looks at the folder whenever it could obey one, so orders take effect at once and
 * outlast restarts. Safe for any number of threads and processes.
 */
public final class FaultFolder {
    private final Path root;
    private final Map<String, Fault> known = new ConcurrentHashMap<>();
    private final Map<String, AtomicLong> nextTickets = new ConcurrentHashMap<>();

    public record Order<T extends Fault>(String id, T fault) {}

    public FaultFolder(Path root) {
        this.root = root;
    }

    public Path createRoot() {
        try {
            return Files.createDirectories(root);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public String site() {
        return root.getParent().getFileName().toString();
    }

    public void order(Fault fault) throws IOException {
        Files.createDirectories(orders());
        Files.createDirectories(tickets());
        String id = System.currentTimeMillis() + "-" + UUID.randomUUID();
        Path draft = Files.writeString(root.resolve(id), FaultText.of(fault) + "\n");
        Files.move(draft, orders().resolve(id), StandardCopyOption.ATOMIC_MOVE);
    }

    public void heal() throws IOException {
        for (String id : namesIn(orders())) {
            Files.deleteIfExists(orders().resolve(id));
        }
    }

    /** Oldest first. */
    public <T extends Fault> List<Order<T>> standing(Class<T> type) {
        List<Order<T>> found = new ArrayList<>();
        for (String id : namesIn(orders())) {
            Fault fault = known.computeIfAbsent(
                    id,
                    name -> read(orders().resolve(name)).map(FaultText::parse).orElse(null));
            if (type.isInstance(fault)) {
                found.add(new Order<>(id, type.cast(fault)));
            }
        }
        return found;
    }

    /** True for exactly {@code count} callers in all processes together: each ticket is a file that only one can create. */
    public boolean takeTicket(Order<?> order, long count) {
        AtomicLong next = nextTickets.computeIfAbsent(order.id(), id -> new AtomicLong());
        try {
            for (long ticket = next.getAndIncrement(); ticket < count; ticket = next.getAndIncrement()) {
                if (ticket(order, ticket).createNewFile()) {
                    return true;
                }
            }
            return false;
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    public boolean isSpent(Order<?> order) {
        return order.fault() instanceof Fault.Corrupt corrupt
                && ticket(order, corrupt.count() - 1).exists();
    }

    public void log(String by, String kind, String detail) {
        append(
                injectionLog(),
                new Injection(System.currentTimeMillis(), by, kind, detail)
                        .toLine()
                        .getBytes(UTF_8));
    }

    /** Oldest first. */
    public List<Injection> injections() {
        String text = read(injectionLog()).orElse("");
        return text.substring(0, text.lastIndexOf('\n') + 1)
                .lines()
                .map(Injection::parse)
                .toList();
    }

    public Loot loot() {
        return new Loot(root.resolve("loot"));
    }

    /** While this file exists, the coordinator appends to it every message from a peer. */
    public Path tap() {
        return root.resolve("tap");
    }

    /** One write to a file in append mode, which the kernel does not mix with another's. */
    public static void append(Path file, byte[] bytes) {
        try (OutputStream out = new FileOutputStream(file.toFile(), true)) {
            out.write(bytes);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static Optional<String> read(Path file) {
        try (InputStream in = new FileInputStream(file.toFile())) {
            return Optional.of(new String(in.readAllBytes(), UTF_8));
        } catch (FileNotFoundException healedMeanwhile) {
            return Optional.empty();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static List<String> namesIn(Path folder) {
        String[] names = folder.toFile().list();
        return names == null ? List.of() : Arrays.stream(names).sorted().toList();
    }

    private File ticket(Order<?> order, long number) {
        return tickets().resolve(order.id() + "." + number).toFile();
    }

    private Path orders() {
        return root.resolve("orders");
    }

    private Path tickets() {
        return root.resolve("tickets");
    }

    private Path injectionLog() {
        return root.resolve("injections.log");
    }
}
