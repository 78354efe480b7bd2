package io.quorate.client;

import static io.quorate.client.ResultFolder.RECEIPT;
import static io.quorate.client.ResultFolder.TEMPORARY;

import io.quorate.protocol.wire.Receipt;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.channels.FileLock;
import java.nio.channels.OverlappingFileLockException;
import java.nio.channels.SeekableByteChannel;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.SecureDirectoryStream;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;

/**
 * Keeps receipts out of their folders while a Hadoop driver runs, since it may take every file there for data. Each folder is
 * held open, so its receipt finds it again after the driver has renamed it. Of several drivers that use one folder, the last to end
 * puts it there: each locks one byte of {@code _SUCCESS} meanwhile. Thread-safe.
 */
public final class WithheldReceipts {
    private record Withheld(Path path, SecureDirectoryStream<Path> folder, ByteBuffer receipt, FileLock claim) {}

    /** By the folder's inode, which is not used again while the folder is open. */
    private final Map<Object, Withheld> withheld = new HashMap<>();

    private boolean ended;

    /** Call with the folder complete and locked. A receipt that lies there is taken out. */
    synchronized void withhold(Path folder, Receipt receipt) throws IOException {
        FileChannel success = FileChannel.open(folder.resolve(ResultFolder.SUCCESS), StandardOpenOption.WRITE);
        try {
            FileLock claim = success.lock(ThreadLocalRandom.current().nextLong(1L << 62), 1, false);
            withheld.put(
                    inodeOf(folder), new Withheld(folder, open(folder), ByteBuffer.wrap(receipt.toByteArray()), claim));
        } catch (IOException | RuntimeException e) {
            success.close();
            throw e;
        }
        Files.deleteIfExists(folder.resolve(RECEIPT));
        if (ended) {
            restore(folder);
        }
    }

    /** Call before a job writes to this folder, which must see whose result lies there. */
    public synchronized void restore(Path folder) throws IOException {
        Withheld earlier = Files.isDirectory(folder) ? withheld.remove(inodeOf(folder)) : null;
        if (earlier != null) {
            restore(earlier);
        }
    }

    /** Call when the driver has ended. Nothing is withheld afterwards. */
    public synchronized void restoreAll(Consumer<String> warn) {
        ended = true;
        for (Withheld each : withheld.values()) {
            try {
                restore(each);
            } catch (IOException e) {
                warn.accept(
                        "cannot put the receipt into " + each.path() + ": " + e + ". `quorate get` fetches it again");
            }
        }
        withheld.clear();
    }

    private static void restore(Withheld withheld) throws IOException {
        Path temporary = Path.of(TEMPORARY + RECEIPT);
        try (SecureDirectoryStream<Path> folder = withheld.folder();
                FileChannel success = withheld.claim().channel()) {
            withheld.claim().release();
            if (!isLastDriver(success) || !hasFiles(folder)) {
                return;
            }
            try (SeekableByteChannel file =
                    folder.newByteChannel(temporary, Set.of(StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE))) {
                while (withheld.receipt().hasRemaining()) {
                    file.write(withheld.receipt());
                }
                ((FileChannel) file).force(true);
            }
            folder.move(temporary, folder, Path.of(RECEIPT));
            try (SeekableByteChannel itself = folder.newByteChannel(Path.of("."), Set.of(StandardOpenOption.READ))) {
                ((FileChannel) itself).force(true);
            }
        }
    }

    /** If so, the next driver waits until the file is closed. */
    private static boolean isLastDriver(FileChannel success) throws IOException {
        try {
            return success.tryLock() != null;
        } catch (OverlappingFileLockException anotherInThisProcess) {
            return false;
        }
    }

    /** False if the driver has deleted or emptied the folder. */
    private static boolean hasFiles(SecureDirectoryStream<Path> folder) throws IOException {
        try {
            return folder.iterator().hasNext();
        } catch (DirectoryIteratorException e) {
            throw e.getCause();
        }
    }

    @SuppressWarnings("StreamResourceLeak") // It stays open until the receipt is restored.
    private static SecureDirectoryStream<Path> open(Path folder) throws IOException {
        DirectoryStream<Path> stream = Files.newDirectoryStream(folder);
        if (stream instanceof SecureDirectoryStream<Path> secure) {
            return secure;
        }
        stream.close();
        throw new IOException("this system cannot hold " + folder + " open; run Hadoop drivers on Linux");
    }

    private static Object inodeOf(Path folder) throws IOException {
        return Files.readAttributes(folder, BasicFileAttributes.class).fileKey();
    }
}
