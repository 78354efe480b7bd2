package io.quorate.sandbox.linux;

import java.nio.ByteBuffer;

/**
 * What {@code statx} says of a file. All is zero if there is none.
 *
 * @param names how many hard links it has
 * @param driver the major number of a device
 */
public record FileStatus(
        Inode inode,
        Rights rights,
        Version version,
        long birthNanos,
        long writtenNanos,
        int names,
        int driver,
        long mount,
        boolean isMounted) {
    private static final int BYTES = 256;
    private static final int ALL_AND_MOUNT = 0x1fff;
    private static final int MOUNT_ROOT = 0x2000;

    public static final FileStatus NONE = parse(Linux.struct(BYTES));

    public enum FileType {
        PIPE(1),
        CHARACTER_DEVICE(2),
        FOLDER(4),
        REGULAR(8),
        LINK(10),
        SOCKET(12);

        private final int code;

        FileType(int code) {
            this.code = code;
        }
    }

    public record Inode(long device, long number) {}

    public record Rights(int mode, int user, int group) {}

    /** Differs after any change to the file, unless that came within a tick of the clock. */
    public record Version(long changedNanos, long bytes) {}

    static FileStatus of(Descriptor folder, String name, int flags) {
        ByteBuffer status = Linux.struct(BYTES);
        return folder.call("statx", name, flags, ALL_AND_MOUNT, status) == 0 ? parse(status) : NONE;
    }

    private static FileStatus parse(ByteBuffer status) {
        return new FileStatus(
                new Inode(status.getLong(136), status.getLong(32)),
                new Rights(status.getChar(28), status.getInt(20), status.getInt(24)),
                new Version(nanosAt(status, 96), status.getLong(40)),
                nanosAt(status, 80),
                nanosAt(status, 112),
                status.getInt(16),
                status.getInt(128),
                status.getLong(144),
                (status.getLong(8) & MOUNT_ROOT) != 0);
    }

    private static long nanosAt(ByteBuffer status, int place) {
        return status.getLong(place) * 1_000_000_000 + status.getInt(place + Long.BYTES);
    }

    public boolean exists() {
        return !inode.equals(NONE.inode);
    }

    public boolean is(FileType type) {
        return rights.mode() >> 12 == type.code;
    }
}
