package io.quorate.client;

import io.grpc.Deadline;
import io.quorate.transport.DurableFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Gives verified files their names, and can tell later whether those names still have them. A folder's path may come to
 * mean another folder at any time. So each file is made under a name that nobody else uses, and is renamed only if the folder is
 * still ours after that. If the path changes later still, the rename finds nothing. Thread-safe.
 */
final class PlacedFiles {
    private static final SecureRandom NAMES = new SecureRandom();

    interface Ownership {
        void require() throws IOException;
    }

    private record Seen(Object inode, long lengthBytes, FileTime modified) {
        static Seen at(Path file) throws IOException {
            BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
            return new Seen(attributes.fileKey(), attributes.size(), attributes.lastModifiedTime());
        }
    }

    private final Ownership ownership;
    private final Optional<Deadline> deadline;
    private final Map<Path, Seen> verified = new ConcurrentHashMap<>();

    /** @param deadline ends the hashing of files that are there already */
    PlacedFiles(Ownership ownership, Optional<Deadline> deadline) {
        this.deadline = deadline;
        this.ownership = ownership;
    }

    /** For temporary files whose paths nobody else knows. */
    static PlacedFiles unshared() {
        return new PlacedFiles(() -> {}, Optional.empty());
    }

    static Path temporaryFor(Path target) {
        return target.resolveSibling(
                ResultFolder.TEMPORARY + HexFormat.of().toHexDigits(NAMES.nextLong()) + "-" + target.getFileName());
    }

    void place(Path temporary, Path target) throws IOException {
        ownership.require();
        Seen seen = Seen.at(temporary);
        Files.move(temporary, target, StandardCopyOption.ATOMIC_MOVE);
        verified.put(target, seen);
    }

    /** The bytes are synced, but not yet the name. */
    void write(Path target, byte[] bytes) throws IOException {
        ownership.require();
        Path temporary = temporaryFor(target);
        try {
            DurableFiles.sync(Files.write(temporary, bytes, StandardOpenOption.CREATE_NEW));
            place(temporary, target);
        } finally {
            Files.deleteIfExists(temporary);
        }
    }

    void delete(Path file) throws IOException {
        ownership.require();
        Files.deleteIfExists(file);
    }

    /** A file is read unless it was verified here and has not changed since. Each path is asked for one content only. */
    boolean holds(Path file, Content content) throws IOException {
        if (!Files.isRegularFile(file)) {
            return false;
        }
        Seen seen = Seen.at(file);
        if (!seen.equals(verified.get(file)) && !Content.of(file, deadline).equals(content)) {
            return false;
        }
        verified.put(file, seen);
        return true;
    }
}
