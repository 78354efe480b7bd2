package io.quorate.sandbox;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.sandbox.keeper.Keeper;
import io.quorate.sandbox.keeper.Layout;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Optional;

/**
 * Confines a JVM and all that it starts. It sees the machine as its user does, and may write what that user may, but its
 * writes stay in {@link ScratchMemory}. It has a network of its own, and sees no other process.
 *
 * <p>There are two layers of namespaces. In the outer one a shell mounts the memory and sets the network up, and then starts
 * bubblewrap, which makes the inner one. The JVM has no rights in the outer one, where it is watched.
 */
public enum ChildSandbox {
    WHOLE,
    /**
     * The same, but a task fails if it writes to {@code /proc}. Linux makes a new one no more open than one that it already shows
     * in full, and the sandbox of an engine that runs as root has only a read-only one. The {@link Keeper} mounts it, since
     * bubblewrap cannot.
     */
    READ_ONLY_PROC,
    NONE;

    public static final String NEEDS = "bubblewrap 0.11 or newer, unshare, mount and ip, and Linux 5.11 or newer with"
            + " seccomp, ptrace, and user, mount, PID and network namespaces allowed, and no mount over a part of /proc";

    /** Only what the child is told. Its rights to the host's files are those of the user who starts it. */
    private static final String NOBODY = "65534";

    /** A socket's path may have 107 bytes. This one is short, and hides nothing, since a child has its own {@code /dev}. */
    private static final Path TEMPORARY = Path.of("/dev/tmp");

    /** A sandbox, and why the host makes no better one, unless it is the whole. */
    public record Best(ChildSandbox sandbox, String obstacle) {}

    private static Best best = new Best(NONE, "");

    /** The best that this host has ever made. A better one is tried at each call, since a failure may have passed. */
    public static synchronized Best ofThisHost() {
        String obstacle = "";
        for (ChildSandbox better : EnumSet.complementOf(EnumSet.range(best.sandbox(), NONE))) {
            Optional<String> trouble = better.trouble();
            if (trouble.isEmpty()) {
                best = new Best(better, obstacle);
                return best;
            }
            obstacle = trouble.get();
        }
        best = new Best(best.sandbox(), obstacle);
        return best;
    }

    private Optional<String> trouble() {
        try {
            List<String> command = namespaces(ScratchMemory.MOUNT + new PrivateNetwork(List.of(1)).script());
            command.addAll(List.of("--ro-bind", "/", "/", "--overlay-src", System.getProperty("java.home")));
            command.addAll(List.of("--tmp-overlay", "/tmp"));
            command.addAll(kernelFolders());
            command.add("true");
            try (Keeper keeper = new Keeper(Layout.EMPTY, this == READ_ONLY_PROC)) {
                Process trial = keeper.start(new ProcessBuilder(command).redirectErrorStream(true));
                String said = new String(trial.getInputStream().readAllBytes(), UTF_8).strip();
                keeper.check();
                return trial.onExit().join().exitValue() == 0 ? ScratchMemory.obstacle() : Optional.of(said);
            }
        } catch (IOException e) {
            return Optional.of(e.toString());
        }
    }

    /** @param script what the outer layer runs. It must leave stdin and stdout alone */
    private List<String> namespaces(String script) {
        List<String> words = new ArrayList<>(List.of("unshare", "--user", "--map-root-user", "--mount", "--net"));
        words.addAll(List.of("sh", "-ec", script + Keeper.END_OF_SCRIPT, "sandbox"));
        // Without a session of its own it could signal its parent's process group, or type into a terminal.
        words.addAll(List.of("bwrap", "--unshare-user", "--unshare-ipc", "--new-session", "--cap-drop", "ALL"));
        // A program that takes itself for root tries what the sandbox refuses: tar would fail, at some sites only.
        words.addAll(List.of("--uid", NOBODY, "--gid", NOBODY));
        // Libraries look their host's name up, and only this one needs no network for that.
        words.addAll(List.of("--unshare-uts", "--hostname", "localhost"));
        words.addAll(List.of("--unshare-pid", "--die-with-parent"));
        words.addAll(Keeper.OPTIONS);
        return words;
    }

    /** Root needs no capability to write the kernel's settings, and bubblewrap leaves them open. */
    private List<String> kernelFolders() {
        return this == READ_ONLY_PROC
                ? List.of("--dev", "/dev", "--ro-bind", "/proc", "/proc")
                : List.of("--dev", "/dev", "--proc", "/proc", "--ro-bind", "/proc/sys", "/proc/sys");
    }

    /** Where a command should keep temporary files: in a scratch folder of the sandbox's, or without one in this folder. */
    public Path temporaryFolder(Path unconfined) throws IOException {
        return this == NONE ? Files.createDirectories(unconfined) : TEMPORARY;
    }

    /**
     * Starts a command in this sandbox.
     *
     * @param builder the command, with its working directory
     * @param control a folder for the sandbox's own files, in none of the following
     * @param shared folders in which the command's writes reach the disk
     * @param scratch folders that start empty, and whose content is not among {@link ConfinedProcess#hasChangedItsView}
     */
    public ConfinedProcess start(ProcessBuilder builder, Path control, List<Path> shared, List<Path> scratch)
            throws IOException {
        return start(builder, control, shared, scratch, List.of());
    }

    /** The same, with files that the command cannot open. */
    public ConfinedProcess start(
            ProcessBuilder builder, Path control, List<Path> shared, List<Path> scratch, List<Path> secrets)
            throws IOException {
        if (this == NONE) {
            return new ConfinedProcess(builder.start(), Optional.empty());
        }
        PrivateNetwork network = PrivateNetwork.besideThisHost();
        Overlays overlays = new Overlays(Mounts.read(), WritablePlaces.recent());
        List<String> mounts = mounts(overlays, shared, scratch);
        SiteSockets sockets = new SiteSockets();
        mounts.addAll(sockets.mounts(overlays));
        mounts.addAll(HostNames.mounts(control));
        for (Path secret : secrets) {
            mounts.addAll(List.of("--ro-bind", "/dev/null", secret.toRealPath().toString()));
        }
        Path script = control.resolve("prepare");
        List<String> command = namespaces(". " + ShellQuoting.quoted(script) + "\n");
        command.addAll(mounts);
        command.addAll(
                List.of("--remount-ro", "/dev", "--chdir", builder.directory().toString()));
        command.addAll(builder.command());
        Layout layout = new Layout(
                overlays.tops(),
                overlays.ownFolders(),
                overlays.rebuiltFolders(),
                overlays.fixedNames(),
                overlays.copies(),
                Overlays.PREPARED,
                sockets.reachable(),
                network.servicesAtRandomPorts());
        Keeper keeper = new Keeper(layout, this == READ_ONLY_PROC);
        Files.writeString(script, ScratchMemory.MOUNT + overlays.script() + network.script());
        return new ConfinedProcess(
                keeper.start(builder.command(command)), Optional.of(new ConfinedProcess.Services(network, keeper)));
    }

    private List<String> mounts(Overlays overlays, List<Path> shared, List<Path> scratch) throws IOException {
        List<String> mounts = new ArrayList<>(overlays.of(Path.of("/")));
        mounts.addAll(kernelFolders());
        mounts.addAll(overlays.ofSharedMemory());
        mounts.addAll(overlays.ofSessions());
        mounts.addAll(overlays.ofScratch(TEMPORARY));
        for (Path folder : shared) {
            mounts.addAll(overlays.ofShared(folder.toRealPath()));
        }
        for (Path folder : scratch) {
            mounts.addAll(overlays.ofScratch(folder.toRealPath()));
        }
        return mounts;
    }
}
