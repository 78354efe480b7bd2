package io.quorate.powercut;

import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BiPredicate;
import java.util.function.Function;

/**
 * A file system that promises only what POSIX does. A file's bytes are safe once the file is synced, and a name once
 * its folder is. Until then a power cut may keep or lose each.
 */
final class SimulatedDisk {
    /** A file or a folder, as the program sees it and as it was when last synced. */
    private static final class Node {
        final boolean isFolder;
        final Map<String, Node> entries = new TreeMap<>();
        Map<String, Node> syncedEntries = Map.of();
        byte[] bytes = {};
        byte[] syncedBytes = {};

        Node(boolean isFolder) {
            this.isFolder = isFolder;
        }

        void sync() {
            syncedEntries = new TreeMap<>(entries);
            syncedBytes = bytes;
        }

        /** The file has its new length, but only one half of what changed has reached the disk. */
        byte[] torn(boolean keepsFirstHalf) {
            byte[] left = Arrays.copyOf(syncedBytes, bytes.length);
            int first = Arrays.mismatch(left, bytes);
            if (first >= 0) {
                int end = bytes.length;
                while (left[end - 1] == bytes[end - 1]) {
                    end--;
                }
                int middle = first + (end - first) / 2;
                int from = keepsFirstHalf ? first : middle;
                System.arraycopy(bytes, from, left, from, (keepsFirstHalf ? middle : end) - from);
            }
            return left;
        }
    }

    private static final class OpenFile {
        final Node node;
        final boolean syncsEachWrite;
        long position;

        OpenFile(Node node, boolean syncsEachWrite) {
            this.node = node;
            this.syncsEachWrite = syncsEachWrite;
        }
    }

    private final Path rootPath;
    private final Node root = new Node(true);
    private final List<Node> folders = new ArrayList<>(List.of(root));
    private final Map<Long, OpenFile> open = new HashMap<>();

    /** @param rootPath the real folder that this stands for, which is empty at first */
    SimulatedDisk(Path rootPath) {
        this.rootPath = rootPath;
    }

    /** Returns whether the call concerns this disk. */
    boolean apply(SystemCall call) {
        List<Path> paths = call.paths();
        Path path = paths.get(0);
        if (!path.startsWith(rootPath)) {
            return false;
        }
        switch (call.name().replaceFirst("at2?$", "")) {
            case "open" -> open(path, call);
            case "mkdir" -> {
                Node folder = new Node(true);
                folders.add(folder);
                link(path, folder);
            }
            case "rename" -> {
                link(paths.get(1), find(path));
                unlink(path);
            }
            case "unlink", "rmdir" -> unlink(path);
            case "write" -> {
                OpenFile file = open.get(call.descriptor());
                write(file, file.position, call);
                file.position += call.result();
            }
            case "pwrite64" -> write(open.get(call.descriptor()), call.lastNumber(), call);
            case "ftruncate" -> {
                Node file = open.get(call.descriptor()).node;
                file.bytes = Arrays.copyOf(file.bytes, Math.toIntExact(call.lastNumber()));
            }
            default -> open.get(call.descriptor()).node.sync();
        }
        return true;
    }

    /**
     * What a cut could leave now: each path, with a file's bytes. Of the names that are not synced, it keeps none, all,
     * each one alone, or all but one. Of the bytes that are not synced, it keeps none; or, with all names, all or either half.
     */
    List<SortedMap<String, Optional<ByteBuffer>>> statesAfterACut(PowerCuts.Names names) {
        List<SortedMap<String, Optional<ByteBuffer>>> states = new ArrayList<>();
        states.add(state((folder, name) -> true, file -> file.bytes));
        states.add(state((folder, name) -> true, file -> file.torn(true)));
        states.add(state((folder, name) -> true, file -> file.torn(false)));
        states.add(state((folder, name) -> true, file -> file.syncedBytes));
        if (names == PowerCuts.Names.AT_ONCE) {
            return states;
        }
        states.add(state((folder, name) -> false, file -> file.syncedBytes));
        for (Node changed : folders) {
            for (String entry : namesIn(changed)) {
                if (changed.entries.get(entry) != changed.syncedEntries.get(entry)) {
                    BiPredicate<Node, String> one = (folder, name) -> folder == changed && name.equals(entry);
                    states.add(state(one, file -> file.syncedBytes));
                    states.add(state(one.negate(), file -> file.syncedBytes));
                }
            }
        }
        return states;
    }

    /** Whether nothing has that path yet, or only an empty folder, which a rename may replace. */
    boolean isVacant(Path path) {
        if (!path.startsWith(rootPath) || path.equals(rootPath)) {
            return false;
        }
        if (isVacant(path.getParent())) {
            return true;
        }
        Node node = find(path);
        return node == null || (node.isFolder && node.entries.isEmpty());
    }

    static byte[] bytesOf(ByteBuffer buffer) {
        byte[] bytes = new byte[buffer.remaining()];
        buffer.get(0, bytes);
        return bytes;
    }

    private SortedMap<String, Optional<ByteBuffer>> state(
            BiPredicate<Node, String> keepsName, Function<Node, byte[]> keptBytes) {
        SortedMap<String, Optional<ByteBuffer>> state = new TreeMap<>();
        collect(root, "", keepsName, keptBytes, state);
        return state;
    }

    private static void collect(
            Node folder,
            String prefix,
            BiPredicate<Node, String> keepsName,
            Function<Node, byte[]> keptBytes,
            Map<String, Optional<ByteBuffer>> state) {
        for (String name : namesIn(folder)) {
            Node node = (keepsName.test(folder, name) ? folder.entries : folder.syncedEntries).get(name);
            if (node != null && node.isFolder) {
                state.put(prefix + name, Optional.empty());
                collect(node, prefix + name + "/", keepsName, keptBytes, state);
            } else if (node != null) {
                state.put(prefix + name, Optional.of(ByteBuffer.wrap(keptBytes.apply(node))));
            }
        }
    }

    private static Set<String> namesIn(Node folder) {
        Set<String> names = new TreeSet<>(folder.entries.keySet());
        names.addAll(folder.syncedEntries.keySet());
        return names;
    }

    private void open(Path path, SystemCall call) {
        if (call.hasFlag("O_CREAT") && find(path) == null) {
            link(path, new Node(false));
        }
        OpenFile file = new OpenFile(find(path), call.hasFlag("O_SYNC") || call.hasFlag("O_DSYNC"));
        if (call.hasFlag("O_TRUNC")) {
            file.node.bytes = new byte[0];
        }
        file.position = call.hasFlag("O_APPEND") ? file.node.bytes.length : 0;
        open.put(call.result(), file);
    }

    /** Into a new array, since earlier states share the old one. */
    private static void write(OpenFile file, long position, SystemCall call) {
        byte[] bytes = Arrays.copyOf(
                file.node.bytes, Math.toIntExact(Math.max(file.node.bytes.length, position + call.result())));
        System.arraycopy(call.data(), 0, bytes, (int) position, (int) call.result());
        file.node.bytes = bytes;
        if (file.syncsEachWrite) {
            file.node.sync();
        }
    }

    private void link(Path path, Node node) {
        find(path.getParent()).entries.put(path.getFileName().toString(), node);
    }

    private void unlink(Path path) {
        find(path.getParent()).entries.remove(path.getFileName().toString());
    }

    private Node find(Path path) {
        return path.equals(rootPath)
                ? root
                : find(path.getParent()).entries.get(path.getFileName().toString());
    }
}
