package io.quorate.faults.control;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** One of a site's processes, and the orders that concern it. Thread-safe. */
public final class Node {
    /** The site's {@link FaultFolder}. */
    public static final String FOLDER_VARIABLE = "QUORATE_FAULTS";

    /** Set where tasks run, and only there. */
    public static final String MACHINE_VARIABLE = "QUORATE_MACHINE";

    /** The machine's position among all of the lab's, from zero. */
    public static final String ORDINAL_VARIABLE = "QUORATE_MACHINE_ORDINAL";

    private final FaultFolder folder;
    private final Optional<String> machine;
    private final int ordinal;
    private final Set<String> logged = ConcurrentHashMap.newKeySet();

    public Node(FaultFolder folder, Optional<String> machine, int ordinal) {
        this.folder = folder;
        this.machine = machine;
        this.ordinal = ordinal;
    }

    /** Empty in a process that is no node of a lab. */
    public static Optional<Node> ofThisProcess() {
        return variable(FOLDER_VARIABLE)
                .map(folder -> new Node(
                        new FaultFolder(Path.of(folder)),
                        variable(MACHINE_VARIABLE),
                        variable(ORDINAL_VARIABLE).map(Integer::parseInt).orElse(0)));
    }

    public FaultFolder folder() {
        return folder;
    }

    public int ordinal() {
        return ordinal;
    }

    /** Those for the whole site, and those for this machine. */
    public <T extends Fault> List<FaultFolder.Order<T>> orders(Class<T> type) {
        return folder.standing(type).stream()
                .filter(order -> order.fault().machine().isEmpty()
                        || order.fault().machine().equals(machine))
                .toList();
    }

    public Optional<FaultFolder.Order<Fault.Lie>> lie(Fault.Trick trick) {
        return orders(Fault.Lie.class).stream()
                .filter(order -> order.fault().trick() == trick)
                .findFirst();
    }

    public void failIfFull(Fault.Disk disk) throws IOException {
        for (FaultFolder.Order<Fault.Fill> order : orders(Fault.Fill.class)) {
            if (order.fault().disks().contains(disk)) {
                logOnce(order, "fill-" + Spelling.of(disk), "refused a write to the " + Spelling.of(disk));
                throw new IOException("No space left on device");
            }
        }
    }

    public void log(String kind, String detail) {
        folder.log(machine.orElseGet(folder::site), kind, detail);
    }

    /** For what happens without end: the same words are logged once for each order. */
    public void logOnce(FaultFolder.Order<?> order, String kind, String detail) {
        if (logged.add(order.id() + detail)) {
            log(kind, detail);
        }
    }

    private static Optional<String> variable(String name) {
        return Optional.ofNullable(System.getenv(name));
    }
}
