package io.quorate.lab.site;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import io.quorate.lab.plan.LabHome;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Keeps two commands from starting or stopping the same processes at once. Each site is one byte of a file. */
public final class LabLock implements AutoCloseable {
    private final FileChannel channel;

    private LabLock(Path file, long position, long size) throws IOException {
        Files.createDirectories(file.getParent());
        channel = FileChannel.open(file, CREATE, WRITE);
        channel.lock(position, size, false);
    }

    public static LabLock onLab(LabHome home) throws IOException {
        return onAll(home.lockFile());
    }

    public static LabLock onAll(Path file) throws IOException {
        return new LabLock(file, 0, Long.MAX_VALUE);
    }

    public static LabLock onSite(LabHome home, String site) throws IOException {
        return new LabLock(home.lockFile(), site.charAt(0), 1);
    }

    @Override
    public void close() throws IOException {
        channel.close();
    }
}
