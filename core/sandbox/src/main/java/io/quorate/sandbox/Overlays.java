package io.quorate.sandbox;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import com.google.common.collect.Sets;
import com.google.common.io.MoreFiles;
import io.quorate.sandbox.WritablePlaces.Place;
import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;

/**
 * Plans the mounts by which a child may write wherever its user may, and yet changes nothing. Each method returns options of
 * bubblewrap's, and {@link #script} then makes what they need. Linux sets an unprivileged overlay two limits:
 *
 * <ul>
 *   <li>It cannot lie on a folder that has a mount below it. Such a folder is rebuilt in memory, entry by entry.
 *   <li>It cannot copy up what belongs to another user or group, be that only a folder on the way. So those are put into
 *       the upper layer beforehand.
 * </ul>
 */
final class Overlays {
    private static final Path SHARED_MEMORY = Path.of("/dev/shm");

    static final List<Path> TEMPORARY = List.of(Path.of("/tmp"), Path.of("/var/tmp"), SHARED_MEMORY);

    /** Holds the users' session buses, which run any command outside the sandbox. */
    private static final Path SESSIONS = Path.of("/run/user");

    private static final Set<Path> KERNELS = Set.of(Path.of("/dev"), Path.of("/proc"), Path.of("/sys"));

    private static final Integer ROOT = 0;
    private static final Map<String, Object> USER = ownersOf(Path.of("/proc/self"));

    /** Of the files that are copied for each child. A write to one that is not copied fails the task. */
    private static final long ALL_COPIES_BYTES = 32 << 20;

    /** All upper layers and rebuilt folders, each at its own path below this one. */
    static final Path PREPARED = ScratchMemory.CHANGES.resolve("root");

    private final Mounts mounts;
    private final WritablePlaces writable;
    private final Set<Path> folders = new TreeSet<>(Set.of(PREPARED));
    private final Set<Path> tops = new TreeSet<>();
    private final Set<Path> preparedFolders = new TreeSet<>();
    private final Set<Path> rebuiltFolders = new TreeSet<>();
    private final Set<Path> fixedNames = new TreeSet<>();
    private final Set<Path> copies = new TreeSet<>();
    private final Set<Path> ownFolders = new TreeSet<>(Sets.union(KERNELS, Set.of(SESSIONS)));
    private long copiedBytes;

    Overlays(Mounts mounts, WritablePlaces writable) {
        this.mounts = mounts;
        this.writable = writable;
    }

    List<String> of(Path root) throws IOException {
        List<String> options = new ArrayList<>();
        show(root, false, options);
        return options;
    }

    /** For after {@code /dev} has been replaced. */
    List<String> ofSharedMemory() throws IOException {
        return Files.isDirectory(SHARED_MEMORY, NOFOLLOW_LINKS) ? of(SHARED_MEMORY) : List.of();
    }

    List<String> ofSessions() {
        return Files.isDirectory(SESSIONS) ? inMemory(ScratchMemory.CHANGES.resolve("sessions"), SESSIONS) : List.of();
    }

    /** Whether the path lies outside the folders of which a child has its own. */
    static boolean isShown(Path path) {
        return !path.startsWith(SESSIONS) && KERNELS.stream().noneMatch(path::startsWith);
    }

    static boolean isTemporary(String path) {
        return TEMPORARY.stream().anyMatch(top -> path.startsWith(top + "/"));
    }

    /**
     * Whether bubblewrap can get into the folder. This process is asked in vain if it is root's, since the sandbox's
     * namespace leaves root no rights over another user's folder, such as one with the socket of an ssh-agent.
     */
    static boolean mayEnter(Path folder) {
        return folder == null || (Files.isExecutable(folder) && permits(folder, 1) && mayEnter(folder.getParent()));
    }

    /** Root's tasks have no capabilities, so for them only the permissions count. */
    private static boolean permits(Path path, int bit) {
        Map<String, Object> unix = ownersOf(path);
        int shift = ROOT.equals(unix.get("uid")) ? 6 : ROOT.equals(unix.get("gid")) ? 3 : 0;
        return !ROOT.equals(USER.get("uid")) || ((Integer) unix.getOrDefault("mode", 0) >> shift & bit) != 0;
    }

    private static boolean isForeign(Path path) {
        Map<String, Object> unix = ownersOf(path);
        return !USER.get("uid").equals(unix.get("uid")) || !USER.get("gid").equals(unix.get("gid"));
    }

    private static Map<String, Object> ownersOf(Path path) {
        try {
            return Files.readAttributes(path, "unix:uid,gid,mode");
        } catch (IOException goneOrLocked) {
            return Map.of();
        }
    }

    /** The folders on which an overlay has been planned. */
    Set<Path> tops() {
        return tops;
    }

    Set<Path> rebuiltFolders() {
        return rebuiltFolders;
    }

    /** Those that a child is shown as they were at its start. */
    Set<Path> fixedNames() {
        return Sets.union(fixedNames, Sets.union(preparedFolders, copies));
    }

    Set<Path> copies() {
        return copies;
    }

    /** Those that stand for none of the machine's, or are the machine's very own. */
    Set<Path> ownFolders() {
        return ownFolders;
    }

    /** Whether a child finds another inode there than the machine's. */
    boolean replaces(Path path) {
        for (Path above = path; above != null && !ownFolders.contains(above); above = above.getParent()) {
            if (copies.contains(above) || tops.contains(above)) {
                return true;
            }
        }
        return false;
    }

    List<String> ofScratch(Path folder) {
        cover(folder);
        return inMemory(newFolder(), folder);
    }

    List<String> ofShared(Path folder) {
        cover(folder);
        return List.of("--bind", folder.toString(), folder.toString());
    }

    /** An overlay that was planned there ends up beneath another mount, which the keeper must not take for it. */
    private void cover(Path folder) {
        ownFolders.add(folder);
        tops.removeIf(top -> top.startsWith(folder));
    }

    /** @param visible whether a mount above shows it already, to read */
    private void show(Path path, boolean visible, List<String> options) throws IOException {
        boolean open =
                (isShown(path) || path.startsWith(SHARED_MEMORY)) && (!mounts.hasAnyBelow(path) || mayEnter(path));
        Mounts.Kind kind = open ? mounts.kindAt(path) : Mounts.Kind.READ_ONLY;
        boolean mayWrite = kind != Mounts.Kind.READ_ONLY && Files.isWritable(path);
        if (!visible) {
            fixedNames.add(path);
        }
        if (!Files.isDirectory(path, NOFOLLOW_LINKS)) {
            showFile(path, mayWrite, visible, options);
        } else if (open && mounts.hasAnyBelow(path)) {
            boolean rebuilt = mayWrite && Files.isReadable(path);
            if (rebuilt) {
                rebuiltFolders.add(path);
            }
            options.addAll(rebuilt ? inMemory(prepared(path), path) : visible ? List.of() : readOnly(path));
            for (Path entry : entriesOf(path)) {
                show(entry, !rebuilt, options);
            }
        } else if (kind != Mounts.Kind.READ_ONLY
                && mayEnter(path)
                && (kind == Mounts.Kind.LOCAL || OverlayTrial.succeedsOn(path, mounts))) {
            overlay(path, options);
        } else if (!visible) {
            options.addAll(readOnly(path));
        }
    }

    private void showFile(Path file, boolean mayWrite, boolean visible, List<String> options) {
        if (isLinkPipeOrSocket(file)) {
            if (!visible) {
                copies.add(file);
            }
        } else if (mayWrite && copy(file)) {
            if (visible) {
                options.addAll(List.of("--bind-try", prepared(file).toString(), file.toString()));
            }
        } else if (!visible && Files.isRegularFile(file)) {
            options.addAll(readOnly(file));
        }
    }

    private static boolean isLinkPipeOrSocket(Path file) {
        try {
            int type = (Integer) Files.getAttribute(file, "unix:mode", NOFOLLOW_LINKS) & 0170000;
            return type == 0120000 || type == 0010000 || type == 0140000;
        } catch (IOException gone) {
            return false;
        }
    }

    private void overlay(Path top, List<String> options) throws IOException {
        tops.add(top);
        preparedFolders.add(top);
        // The search for places may be a minute old, and other users' entries in /tmp come and go.
        entriesOf(top).stream()
                .filter(entry -> !Files.isSymbolicLink(entry) && isForeign(entry) && Files.isWritable(entry))
                .filter(entry -> Files.isDirectory(entry) ? mayEnter(entry) : permits(entry, 2))
                .limit(WritablePlaces.MOST_PLACES)
                .forEach(this::prepare);
        for (Place place : writable.within(top)) {
            Path above = place.path().getParent();
            for (; above != null && above.startsWith(top); above = above.getParent()) {
                preparedFolders.add(above);
            }
            if (!place.own()) {
                prepare(place.path());
            }
        }
        options.addAll(List.of(
                "--overlay-src", top.toString(), "--overlay", prepared(top).toString()));
        options.addAll(List.of(newFolder().toString(), top.toString()));
    }

    private void prepare(Path foreign) {
        if (Files.isDirectory(foreign)) {
            preparedFolders.add(foreign);
        } else {
            copy(foreign);
        }
    }

    /** Returns whether it can be copied. A large file leaves room for small ones, such as those in a container's /etc. */
    private boolean copy(Path file) {
        long bytes = file.toFile().length();
        boolean fits =
                Files.isRegularFile(file) && Files.isReadable(file) && bytes <= (ALL_COPIES_BYTES - copiedBytes) / 2;
        if (fits && copies.add(file)) {
            copiedBytes += bytes;
        }
        return copies.contains(file);
    }

    static List<Path> entriesOf(Path folder) throws IOException {
        try {
            return MoreFiles.listFiles(folder).stream()
                    .filter(entry -> Mounts.pathOf(entry.toString())
                            .filter(entry::equals)
                            .isPresent())
                    .toList();
        } catch (AccessDeniedException | NoSuchFileException e) {
            return List.of();
        }
    }

    private List<String> inMemory(Path source, Path target) {
        folders.add(source);
        return List.of("--bind", source.toString(), target.toString());
    }

    private static List<String> readOnly(Path path) {
        return List.of("--ro-bind-try", path.toString(), path.toString());
    }

    private Path newFolder() {
        Path folder = ScratchMemory.TOP.resolve(Integer.toString(folders.size()));
        folders.add(folder);
        return folder;
    }

    private static Path prepared(Path path) {
        return PREPARED.resolve(path.getRoot().relativize(path));
    }

    /** For the outer layer. A file may have been deleted since it was listed, which is no error. */
    String script() {
        Set<Path> all = new TreeSet<>(folders);
        copies.forEach(file -> all.add(prepared(file.getParent())));
        preparedFolders.forEach(folder -> all.add(prepared(folder)));
        List<Path> readOnly = preparedFolders.stream()
                .filter(folder -> !Files.isWritable(folder))
                .map(Overlays::prepared)
                .toList();
        return ShellQuoting.line("mkdir -p", all, "")
                + ShellQuoting.line("cp -PR --parents --preserve=timestamps -t " + PREPARED, copies, " || :")
                + ShellQuoting.line("chmod a-w", readOnly, "");
    }
}
