package io.quorate.sandbox.keeper;

import static io.quorate.sandbox.linux.FileView.MACHINE;

import io.quorate.sandbox.linux.Descriptor;
import io.quorate.sandbox.linux.FileStatus;
import io.quorate.sandbox.linux.FileView;
import io.quorate.sandbox.linux.Linux;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;

/** The task's view of the files, and how it relates to the machine's. It outlasts the task's processes, until it is closed. */
final class Views implements AutoCloseable {
    private static final int FSCONFIG_CMD_RECONFIGURE = 7;

    private final Layout layout;
    private final Set<String> ownFolders;
    /** By their tops. */
    private final Map<String, Descriptor> overlays = new HashMap<>();

    /** These are null until it is open. */
    private FileView task;

    private Descriptor namespace;
    private String upperLayers;
    private Optional<String> network;

    Views(Layout layout) {
        this.layout = layout;
        this.ownFolders = Paths.of(layout.ownFolders());
    }

    /** @param command a process in the finished sandbox */
    void open(long outerPid, Tracee command, Inside inside) {
        namespace = MACHINE.open(command.file("ns/mnt"), Linux.O_RDONLY).required("a look at a namespace");
        task = FileView.of(command.id);
        upperLayers = "/proc/" + outerPid + "/root" + Paths.of(layout.upperLayers());
        network = MACHINE.readLink(command.file("ns/net"));
        for (String top : Paths.of(layout.tops())) {
            Descriptor overlay = inside.pick(top);
            // The site may have deleted the folder since.
            if (overlay.isOpen() || task.exists(top)) {
                overlays.put(top, overlay.required("fspick of " + top));
            }
        }
    }

    boolean isOpen() {
        return task != null;
    }

    FileView task() {
        return task;
    }

    boolean isOwn(String folder) {
        return ownFolders.contains(folder);
    }

    boolean hasOverlay(String folder) {
        return overlays.containsKey(folder);
    }

    String topOf(String path) {
        return Paths.nearest(path, folder -> isOwn(folder) || hasOverlay(folder));
    }

    /** Whether the path stands for the machine's. */
    boolean isShown(String path) {
        return path.startsWith("/") && !isOwn(topOf(path));
    }

    /** Whether the machine has a file of such a type there, and the task another inode or none. */
    boolean isCutOff(String path, FileStatus.FileType... types) {
        FileStatus original = MACHINE.status(path);
        return Stream.of(types).anyMatch(original::is)
                && isShown(path)
                && !task.status(path).inode().equals(original.inode());
    }

    /** Whether an overlay holds a change under this name. */
    boolean hasChanged(String path) {
        return MACHINE.status(upperLayers + path).exists();
    }

    /** Linux drops a file system's unused names whenever it is reconfigured, be that with no change. */
    void dropNames(String top) {
        if (hasOverlay(top)) {
            Linux.checked("fsconfig of " + top, overlays.get(top).call("fsconfig", FSCONFIG_CMD_RECONFIGURE, 0, 0, 0));
        }
    }

    void dropAllNames() {
        overlays.keySet().forEach(this::dropNames);
    }

    /** The folders of the task's living processes, in its own {@code /proc}. */
    List<String> processes() {
        return task.entries("/proc").stream()
                .filter(name -> Character.isDigit(name.charAt(0)))
                .map(number -> "/proc/" + number)
                .filter(folder -> task.readLink(folder + "/ns/net").equals(network))
                .toList();
    }

    /** What those have open, have mapped, or work in. */
    Stream<String> heldPaths() {
        return processes().stream().flatMap(process -> {
            Stream<String> open = task.entries(process + "/fd").stream().map(number -> "/fd/" + number);
            Stream<String> mapped = task.content(process + "/maps")
                    .lines()
                    .filter(line -> line.contains(" /"))
                    .map(line -> line.substring(line.indexOf(" /") + 1));
            return Stream.concat(
                    Stream.concat(Stream.of("/cwd"), open).flatMap(link -> task.readLink(process + link).stream()),
                    mapped);
        });
    }

    @Override
    public void close() {
        overlays.values().forEach(Descriptor::close);
        Optional.ofNullable(task).ifPresent(FileView::close);
        Optional.ofNullable(namespace).ifPresent(Descriptor::close);
    }
}
