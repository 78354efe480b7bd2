package io.quorate.engine;

import com.google.common.base.Splitter;
import com.google.common.hash.HashCode;
import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import com.google.common.hash.HashingOutputStream;
import com.google.protobuf.CodedInputStream;
import io.quorate.engine.plan.KeptList;
import io.quorate.engine.task.MachineSettings;
import java.io.File;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Hands the {@link KeptList} to the next engine: {@code | context (32) | list | SHA-256 of both (32) |}. That engine reuses
 * only what the file names, so removing the file voids an output even on a machine that is away. Thread-safe.
 */
final class KeptListFile {
    private static final Logger LOG = LoggerFactory.getLogger(KeptListFile.class);

    private static final int DIGEST_BYTES = 32;

    private final Path file;
    private final byte[] context;
    private final Executor background;
    private int voids;
    private boolean writing;

    /** @param context a list is read only under the one that it was written under */
    KeptListFile(Path file, HashCode context, Executor background) {
        this.file = file;
        this.context = context.asBytes();
        this.background = background;
    }

    /** The site, and the jars, whose code decides what a map's output is. Any upgrade changes it. */
    static HashCode contextOf(MachineSettings settings) {
        Hasher hasher = Hashing.sha256()
                .newHasher()
                .putBytes(settings.owner().federationId().toByteArray())
                .putUnencodedChars(settings.owner().site() + "\0" + System.getProperty("quorate.release"));
        for (String entry : Splitter.on(File.pathSeparator).split(System.getProperty("java.class.path"))) {
            File jar = new File(entry);
            hasher.putUnencodedChars("\0" + entry).putLong(jar.length()).putLong(jar.lastModified());
        }
        return hasher.hash();
    }

    /** A list that cannot be used is removed, since it would not hear of what is voided from now on. */
    Optional<KeptList> read() throws IOException {
        try {
            byte[] bytes = Files.readAllBytes(file);
            int end = bytes.length - DIGEST_BYTES;
            if (end >= DIGEST_BYTES
                    && Arrays.equals(bytes, 0, DIGEST_BYTES, context, 0, DIGEST_BYTES)
                    && Arrays.equals(
                            bytes,
                            end,
                            bytes.length,
                            Hashing.sha256().hashBytes(bytes, 0, end).asBytes(),
                            0,
                            DIGEST_BYTES)) {
                return Optional.of(
                        KeptList.readFrom(CodedInputStream.newInstance(bytes, DIGEST_BYTES, end - DIGEST_BYTES)));
            }
            LOG.warn("Prepared maps will run again: their list is damaged, or is another release's");
        } catch (NoSuchFileException none) {
            return Optional.empty();
        }
        remove();
        return Optional.empty();
    }

    /** Returns once no list from before the call can be found, even after a power cut. */
    synchronized void remove() throws IOException {
        voids++;
        if (Files.deleteIfExists(file)) {
            try (FileChannel folder = FileChannel.open(file.getParent())) {
                folder.force(true);
            }
        }
    }

    synchronized boolean isWriting() {
        return writing;
    }

    /** Returns at once. Call it only unless it {@link #isWriting}. */
    synchronized void write(KeptList list) {
        int voidsBefore = voids;
        writing = true;
        background.execute(() -> {
            Path draft = file.resolveSibling(file.getFileName() + ".draft");
            try {
                writeTo(draft, list);
                publish(draft, voidsBefore);
            } catch (IOException e) {
                LOG.warn("If the engine restarts, the latest prepared maps will run again: {}", e.toString());
            } finally {
                draft.toFile().delete();
                synchronized (this) {
                    writing = false;
                }
            }
        });
    }

    private void writeTo(Path draft, KeptList list) throws IOException {
        try (FileOutputStream out = new FileOutputStream(draft.toFile())) {
            HashingOutputStream hashed = new HashingOutputStream(Hashing.sha256(), out);
            hashed.write(context);
            list.writeTo(hashed);
            out.write(hashed.hash().asBytes());
            out.getFD().sync();
        }
    }

    private synchronized void publish(Path draft, int voidsBefore) throws IOException {
        if (voids == voidsBefore) {
            Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
        }
    }
}
