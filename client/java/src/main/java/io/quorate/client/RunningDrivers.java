package io.quorate.client;

import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.channels.OverlappingFileLockException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFilePermission;
import java.util.stream.Stream;

/** Tells whether a Hadoop driver is using a folder. {@link WithheldReceipts} then keeps its {@code _SUCCESS} open and locked. */
final class RunningDrivers {
    private RunningDrivers() {}

    static boolean use(Path folder) throws IOException {
        Path success = folder.resolve(ResultFolder.SUCCESS);
        return Files.isRegularFile(success)
                && !Files.exists(folder.resolve(ResultFolder.RECEIPT))
                && (isOpenForWriting(success) || isLocked(success));
    }

    /** Finds a driver that has read the file. Closing it again has dropped the driver's lock. */
    private static boolean isOpenForWriting(Path file) {
        return entries(new File("/proc"))
                .filter(process -> process.getName().matches("\\d+"))
                .flatMap(process -> entries(new File(process, "fd")))
                .anyMatch(descriptor -> writesTo(descriptor.toPath(), file));
    }

    /** Empty for a process that has ended, or is another user's. */
    private static Stream<File> entries(File folder) {
        return Stream.ofNullable(folder.listFiles()).flatMap(Stream::of);
    }

    private static boolean writesTo(Path descriptor, Path file) {
        try {
            return Files.readSymbolicLink(descriptor).endsWith(file.getFileName())
                    && Files.isSameFile(descriptor, file)
                    && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
                            .contains(PosixFilePermission.OWNER_WRITE);
        } catch (IOException closedMeanwhile) {
            return false;
        }
    }

    /** Finds the driver of another user or machine. */
    private static boolean isLocked(Path file) throws IOException {
        try (FileChannel channel = FileChannel.open(file)) {
            return channel.tryLock(0, Long.MAX_VALUE, true) == null;
        } catch (OverlappingFileLockException inThisProcess) {
            return true;
        }
    }
}
