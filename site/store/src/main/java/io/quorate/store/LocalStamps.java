package io.quorate.store;

import com.google.common.base.Splitter;
import com.google.common.base.Suppliers;
import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.time.Instant;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * The stamps of local files. A delivery may keep the sender's time of modification, as rsync does, but nobody can set the
 * time of change. Only some file systems move that time with every write, so only their files have an identity. Thread-safe.
 */
final class LocalStamps {
    /**
     * On these, a write through a memory map moves the time of change, unless its page has been dirty since the last sync.
     * On tmpfs it never does. NFS and FUSE may answer from a cache, and an overlay can lie on any of those.
     */
    private static final Set<String> TRUSTED_FILE_SYSTEMS = Set.of("ext3", "ext4", "xfs");

    /** Linux moves the clock that it stamps files with every 10 ms at the latest. */
    private static final Duration CLOCK_TICK = Duration.ofMillis(20);

    /** A multiple of any disk's block. */
    private static final int DIRECT_READ_BYTES = 64 << 10;

    /**
     * Given any other buffer, the JDK puts an aligned one of its own into the thread's cache, and cannot free it. The thread's
     * next larger read or write, of any file, then fails.
     */
    private static final ThreadLocal<ByteBuffer> DIRECT_BUFFER = ThreadLocal.withInitial(
            () -> ByteBuffer.allocateDirect(2 * DIRECT_READ_BYTES - 1).alignedSlice(DIRECT_READ_BYTES));

    /** Since Linux 5.5, a direct read takes the file's lock before it looks at its length. So it need not cost the disk a read. */
    private static final boolean LOCKS_PAST_THE_END = isAtLeast(System.getProperty("os.version"), 5, 5);

    private static final long PAST_THE_END_BYTES = 1L << 40;

    /** By device, since finding it reads the table of mounts. */
    private static final Map<Object, Integer> BLOCK_BYTES = new ConcurrentHashMap<>();

    /** A power cut can keep a file's new bytes and lose its new time, so no identity outlasts the running kernel. */
    private static final String BOOT_ID =
            String.join("", linesOf("/proc/sys/kernel/random/boot_id")).strip();

    private final Supplier<Set<Long>> trustedDevices = Suppliers.memoizeWithExpiration(
            () -> BOOT_ID.isEmpty() ? Set.of() : trustedDevicesIn(linesOf("/proc/self/mountinfo")),
            10,
            TimeUnit.SECONDS);

    /** @param changed empty if the file is gone, or has no such time */
    record Look(Stamp stamp, Optional<Instant> changed) {
        /** From then on, no write can be given the time of change that the file had. */
        void awaitNextTick() {
            if (changed.filter(
                            time -> Duration.between(time, Instant.now()).abs().compareTo(CLOCK_TICK) > 0)
                    .isEmpty()) {
                Uninterruptibles.sleepUninterruptibly(CLOCK_TICK);
            }
        }
    }

    /** Of the file that has this path now. */
    Stamp of(Path file) {
        return lookAt(file).stamp();
    }

    Look lookAt(Path file) {
        try {
            Map<String, Object> found = Files.readAttributes(file, "unix:dev,fileKey,ctime,lastModifiedTime");
            FileTime changed = (FileTime) found.get("ctime");
            boolean trusted = trustedDevices.get().contains((Long) found.get("dev"))
                    && !HashMemory.mayRepeat(changed.toInstant(), Instant.now());
            // The version has no inode's number, since each machine that mounts a store by FUSE may give its own.
            Stamp stamp = new Stamp(
                    trusted ? identityOf(found.get("fileKey")) : "", found.get("lastModifiedTime") + " " + changed);
            return new Look(stamp, Optional.of(changed.toInstant()));
        } catch (IOException | UnsupportedOperationException goneOrNotUnix) {
            return new Look(Stamp.NONE, Optional.empty());
        }
    }

    static String identityOf(Object fileKey) {
        return BOOT_ID + fileKey;
    }

    /**
     * A write sets the time of change when it begins, and may go on for long. A direct read waits for the lock that it holds.
     * Returns false if there could be none, as when the path no longer leads to the file with this key.
     */
    static boolean awaitWriteInProgress(Fence fence, Path file, Object fileKey) {
        try {
            Fence.Opened again = fence.openDirect(file);
            try (FileChannel direct = again.channel()) {
                if (LOCKS_PAST_THE_END) {
                    direct.read(DIRECT_BUFFER.get().clear(), PAST_THE_END_BYTES);
                } else {
                    direct.read(DIRECT_BUFFER.get().clear().limit(blockBytes(file)), 0);
                }
            }
            return again.fileKey().equals(fileKey);
        } catch (IOException | UnsupportedOperationException movedOrNoDirectReads) {
            return false;
        }
    }

    /** The least that can be read directly. A wrong answer fails that read, so that nothing is remembered. */
    private static int blockBytes(Path file) throws IOException {
        Object device = Files.getAttribute(file, "unix:dev");
        if (!BLOCK_BYTES.containsKey(device)) {
            BLOCK_BYTES.put(device, (int)
                    Math.min(DIRECT_READ_BYTES, Files.getFileStore(file).getBlockSize()));
        }
        return BLOCK_BYTES.get(device);
    }

    /** A line reads {@code 29 1 254:0 / /data rw,relatime shared:1 - ext4 /dev/vda rw}. */
    static Set<Long> trustedDevicesIn(List<String> mountInfo) {
        Set<Long> devices = new HashSet<>();
        for (String mount : mountInfo) {
            List<String> fields = Splitter.on(' ').splitToList(mount);
            if (TRUSTED_FILE_SYSTEMS.contains(fields.get(fields.indexOf("-") + 1))) {
                List<String> numbers = Splitter.on(':').splitToList(fields.get(2));
                long major = Long.parseLong(numbers.get(0));
                long minor = Long.parseLong(numbers.get(1));
                // As makedev(3) joins them.
                devices.add((minor & 0xff) | (major << 8) | ((minor >> 8) << 20));
            }
        }
        return devices;
    }

    static boolean isAtLeast(String linuxVersion, int major, int minor) {
        Matcher numbers = Pattern.compile("(\\d{1,3})\\.(\\d{1,3})").matcher(linuxVersion);
        return numbers.lookingAt()
                && 1000 * Integer.parseInt(numbers.group(1)) + Integer.parseInt(numbers.group(2))
                        >= 1000 * major + minor;
    }

    private static List<String> linesOf(String path) {
        try {
            return Files.readAllLines(Path.of(path), StandardCharsets.ISO_8859_1);
        } catch (IOException notLinux) {
            return List.of();
        }
    }
}
