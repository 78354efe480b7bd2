package io.quorate.coordinator.engine;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.collect.Iterables;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.coordinator.store.FileIdentity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Has bubblewrap show the engine only the files that it needs. The engine keeps the site's user, so both can write one
 * store, but has a user namespace of its own, from which Linux lets nobody trace the coordinator or read its memory.
 *
 * @param readable shown at their own paths, beside the system's folders
 * @param writable the same; they are created if they are missing
 * @param hidden folders that stay out of sight even inside one that is shown
 * @param temporary what the engine sees as {@code /tmp}. The host's has the sockets by which one attaches to a JVM
 */
public record Sandbox(List<Path> readable, List<Path> writable, List<Path> hidden, Path temporary) {
    public static final String REMEDY = "install bubblewrap, and let this user make user namespaces; or set"
            + " engine.sandbox to \"none\", which lets jobs read the site's keys";

    private static final Path TMP = Path.of("/tmp");

    private static final String LAST_PID = "/proc/sys/kernel/ns_last_pid";

    /** The last is where {@code /etc/resolv.conf} often leads. */
    private static final List<String> SYSTEM =
            List.of("/usr", "/bin", "/sbin", "/lib", "/lib64", "/etc", "/sys", "/run/systemd/resolve");

    /** A failure is no fault of the sandbox: a disk may not be mounted yet. */
    public void makeFolders() throws IOException {
        for (Path path : writable) {
            if (!Files.exists(path)) {
                Files.createDirectories(path);
            }
        }
    }

    /** Why this host makes no such sandbox, if it does not. */
    public Optional<String> trouble() throws InterruptedException {
        try {
            Process trial = new ProcessBuilder(around(List.of("true")))
                    .redirectErrorStream(true)
                    .start();
            String said = new String(trial.getInputStream().readAllBytes(), UTF_8).strip();
            return trial.waitFor() == 0 ? Optional.empty() : Optional.of(said);
        } catch (IOException e) {
            return Optional.of(e.toString());
        }
    }

    /**
     * The folders that an engine would write to if it were started now. It keeps those for as long as it runs, whatever their
     * paths lead to later.
     */
    List<FileIdentity> writableFolders() {
        return Stream.concat(writable.stream(), Stream.of(temporary))
                .map(FileIdentity::ofFolder)
                .toList();
    }

    /** Only while no engine runs. */
    void emptyTemporary() throws IOException {
        if (Files.exists(temporary)) {
            MoreFiles.deleteDirectoryContents(temporary, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    /** The command runs as the only child of the process that this starts, which passes on its exit code. */
    List<String> around(List<String> command) throws IOException {
        // Without a session of its own it could type into the operator's terminal.
        List<String> words = new ArrayList<>(List.of("bwrap", "--unshare-user", "--unshare-ipc", "--new-session"));
        boolean isRoot = Files.getAttribute(Path.of("/proc/self"), "unix:uid").equals(0);
        if (isRoot) {
            // Linux gives a task's PID namespace a /proc only if one is mounted with no part covered, and makes it
            // read-only
            // if that one is. This one serves no other purpose, and /dev is laid over it.
            words.addAll(List.of("--ro-bind", "/proc", "/dev/proc"));
        }
        words.addAll(List.of("--cap-drop", "ALL", "--proc", "/proc", "--dev", "/dev", "--chdir", TMP.toString()));
        if (isRoot) {
            // Root needs no capability to write the kernel's settings, and bubblewrap leaves them open.
            words.addAll(List.of("--ro-bind", "/proc/sys", "/proc/sys"));
            // This setting does need a capability, which the engine has only in its tasks' namespaces.
            words.addAll(List.of("--bind-try", LAST_PID, LAST_PID));
            // Without this one, root cannot make the sandbox of a child JVM inside this one.
            words.addAll(List.of("--cap-add", "CAP_SETFCAP"));
        }
        mounts().forEach((place, how) -> {
            words.addAll(how);
            words.add(place.toString());
        });
        words.addAll(command);
        return words;
    }

    /** A folder sorts before what is in it, so the inner mount is laid over the outer. */
    private SortedMap<Path, List<String>> mounts() throws IOException {
        SortedMap<Path, List<String>> mounts = new TreeMap<>();
        Stream.concat(SYSTEM.stream().map(Path::of), readable.stream())
                .filter(Files::exists)
                .forEach(path -> mounts.put(path, List.of("--ro-bind", path.toString())));
        makeFolders();
        for (Path path : writable) {
            requireNothingInside(path);
            mounts.put(path, List.of("--bind", path.toString()));
        }
        for (Path shown : List.copyOf(mounts.keySet())) {
            Path source = shown.toRealPath();
            for (Path folder : hidden) {
                if (Files.exists(folder) && folder.toRealPath().startsWith(source)) {
                    mounts.put(shown.resolve(source.relativize(folder.toRealPath())), List.of("--tmpfs"));
                }
            }
        }
        mounts.put(TMP, List.of("--bind", Files.createDirectories(temporary).toString()));
        return mounts;
    }

    /** A job could rename what leads there, or leave a link in its place, and so choose what the next engine sees. */
    private void requireNothingInside(Path folder) throws IOException {
        for (Path other : Iterables.concat(hidden, readable, writable, List.of(temporary))) {
            if (isInside(other.normalize(), folder.normalize())
                    || (Files.exists(other) && isInside(other.toRealPath(), folder.toRealPath()))) {
                throw new IOException(other + " lies in " + folder + ", which jobs can write; move it out");
            }
        }
    }

    private static boolean isInside(Path path, Path folder) {
        return path.startsWith(folder) && !path.equals(folder);
    }
}
