package io.quorate.sandbox.linux;

import static io.quorate.sandbox.linux.Linux.AT_FDCWD;
import static io.quorate.sandbox.linux.Linux.AT_SYMLINK_NOFOLLOW;
import static io.quorate.sandbox.linux.Linux.O_CLOEXEC;
import static io.quorate.sandbox.linux.Linux.O_NONBLOCK;
import static io.quorate.sandbox.linux.Linux.O_PATH;
import static io.quorate.sandbox.linux.Linux.O_RDONLY;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The files below a root, by their absolute paths. Any other path names nothing. */
public final class FileView implements AutoCloseable {
    public static final FileView MACHINE =
            new FileView(new Descriptor(Linux.call("openat", AT_FDCWD, "/", O_PATH | O_CLOEXEC)), 0);

    private static final int AT_NO_AUTOMOUNT = 0x800;
    private static final int RESOLVE_IN_ROOT = 0x10;
    private static final int W_OK = 2;
    private static final int AT_EACCESS = 0x200;
    private static final int SHORT_PATH_BYTES = 256;
    private static final int PATH_BYTES = 4096;
    private static final int LISTING_BYTES = 8192;

    private final Descriptor root;
    private final int resolution;

    private FileView(Descriptor root, int resolution) {
        this.root = root;
        this.resolution = resolution;
    }

    /** As that process sees them. {@link #status} and {@link #readLink} need paths with no link before their last name. */
    public static FileView of(long pid) {
        return new FileView(
                MACHINE.open("/proc/" + pid + "/root", O_PATH).required("a look at a process's root"), RESOLVE_IN_ROOT);
    }

    private static String relative(String path) {
        return !path.startsWith("/") ? "" : path.length() == 1 ? "." : path.substring(1);
    }

    /** Of a link itself. */
    public FileStatus status(String path) {
        return FileStatus.of(root, relative(path), AT_SYMLINK_NOFOLLOW | AT_NO_AUTOMOUNT);
    }

    /** Of what a link leads to. */
    public FileStatus target(String path) {
        try (Descriptor file = open(path, O_PATH)) {
            return file.status();
        }
    }

    public boolean exists(String path) {
        return target(path).exists();
    }

    public boolean isWritable(String path) {
        return root.call("faccessat2", relative(path), W_OK, AT_EACCESS) == 0;
    }

    public Optional<String> readLink(String path) {
        for (int room = SHORT_PATH_BYTES; ; room = PATH_BYTES) {
            ByteBuffer target = Linux.struct(room);
            long length = root.call("readlinkat", relative(path), target, room);
            if (length < room || room == PATH_BYTES) {
                return length < 0 ? Optional.empty() : Optional.of(Linux.text(target, length));
            }
        }
    }

    public Descriptor open(String path, int flags) {
        ByteBuffer how = Linux.struct(24).putLong(0, flags | O_CLOEXEC).putLong(16, resolution);
        long result;
        do {
            result = root.call("openat2", relative(path), how, how.capacity());
            // Linux asks for another try if a rename has raced with its way up from a folder.
        } while (result == Errno.EINTR || (result == Errno.EAGAIN && (flags & O_NONBLOCK) == 0));
        return new Descriptor(result);
    }

    /** Empty if it cannot be read. */
    public String content(String path) {
        StringBuilder content = new StringBuilder();
        try (Descriptor file = open(path, O_RDONLY)) {
            for (String piece = file.readSome(); !piece.isEmpty(); piece = file.readSome()) {
                content.append(piece);
            }
        }
        return content.toString();
    }

    /** Empty unless it is a folder that can be read. */
    public List<String> entries(String path) {
        List<String> names = new ArrayList<>();
        ByteBuffer listing = Linux.struct(LISTING_BYTES);
        // The dot keeps it from opening anything but a folder.
        try (Descriptor folder = open(path + "/.", O_RDONLY)) {
            for (long end; (end = folder.call("getdents64", listing, LISTING_BYTES)) > 0; ) {
                String bytes = Linux.text(listing, end);
                for (int entry = 0; entry < end; entry += listing.getChar(entry + 16)) {
                    names.add(bytes.substring(entry + 19, bytes.indexOf('\0', entry + 19)));
                }
            }
        }
        names.removeAll(List.of(".", ".."));
        return names;
    }

    @Override
    public void close() {
        root.close();
    }
}
