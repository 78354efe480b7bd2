package io.quorate.client;

import com.google.common.util.concurrent.Striped;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.concurrent.locks.Lock;

/** Lets one thread of one process write to a folder at a time. It ends with its process, and leaves no file behind. */
public final class FolderLock implements Closeable {
    private static final String NAME = ".quorate-lock";

    // The system's lock belongs to the whole process, so threads take turns here first.
    private static final Striped<Lock> THREADS = Striped.lazyWeakLock(1 << 16);

    private final Path file;
    private final FileChannel channel;
    private final Lock turn;

    private FolderLock(Path file, FileChannel channel, Lock turn) {
        this.file = file;
        this.channel = channel;
        this.turn = turn;
    }

    /** Makes the folder, and waits for whoever has it. */
    public static FolderLock take(Path folder) throws IOException {
        Path file = Files.createDirectories(folder).toRealPath().resolve(NAME);
        Lock turn = THREADS.get(file);
        try {
            turn.lockInterruptibly();
        } catch (InterruptedException e) {
            throw QuorateException.interrupted();
        }
        try {
            return new FolderLock(file, lock(file), turn);
        } catch (IOException | RuntimeException e) {
            turn.unlock();
            throw e;
        }
    }

    private static FileChannel lock(Path file) throws IOException {
        while (true) {
            FileChannel channel = FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
            try {
                channel.lock();
                if (channel.size() == 0) {
                    return channel;
                }
            } catch (IOException e) {
                channel.close();
                throw e;
            }
            channel.close();
        }
    }

    @Override
    public void close() throws IOException {
        try (channel) {
            Files.deleteIfExists(file);
            // Tells those who wait on this file that it no longer has the name, so that they open the name again.
            channel.write(ByteBuffer.allocate(1));
        } finally {
            turn.unlock();
        }
    }
}
