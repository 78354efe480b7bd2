package io.quorate.coordinator;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.common.primitives.Ints;
import com.google.protobuf.UnknownFieldSet;
import io.quorate.transport.ConfigurationException;
import io.quorate.transport.DurableFiles;
import java.io.ByteArrayOutputStream;
import java.io.DataOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.attribute.FileOwnerAttributeView;
import java.util.List;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Properties;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Lets an HDFS NameNode start again after a power cut has torn its newest image.
 *
 * <p>Hadoop syncs its edit log but never an image, and it tries only the newest image. Yet it keeps the image before that,
 * and all edits since. So the NameNode loses nothing if the torn image is set aside. The very first image has none before
 * it, but it holds only an empty namespace, and is written anew. The NameNode itself refuses to start if an edit is missing.
 */
final class NameNodeRecovery {
    private static final Pattern IMAGE = Pattern.compile("fsimage_(0[0-9]{18})");

    private final Path folder;
    private final Path current;
    private final PrintStream out;

    /** @param folder is one of those in the NameNode's {@code dfs.namenode.name.dir} */
    NameNodeRecovery(Path folder, PrintStream out) {
        this.folder = folder;
        this.current = folder.resolve("current");
        this.out = out;
    }

    /** Deletes nothing, changes nothing in a sound folder, and may be repeated if it is cut short. */
    void run() throws IOException {
        if (isNewDisk()) {
            out.println(
                    folder + " is empty, so there is nothing to recover; a NameNode fills it from its other folders");
            return;
        }
        if (!Files.isRegularFile(current.resolve("VERSION"))) {
            throw new ConfigurationException(folder + " has no current/VERSION that this user can see;"
                    + " give a folder of dfs.namenode.name.dir, as the NameNode's user");
        }
        try (FileChannel lock = FileChannel.open(folder.resolve("in_use.lock"), CREATE, WRITE)) {
            if (lock.tryLock() == null) {
                throw new ConfigurationException("a NameNode is running in " + folder + "; stop it first");
            }
            giveToNameNode(folder.resolve("in_use.lock"));
            recover(imagesByTransaction());
        }
    }

    private boolean isNewDisk() {
        String[] names = folder.toFile().list();
        return names != null && Set.of("lost+found", "in_use.lock").containsAll(List.of(names));
    }

    private void recover(NavigableMap<Long, Path> images) throws IOException {
        OptionalLong intact = newestIntact(images);
        if (intact.isEmpty() && !images.containsKey(0L)) {
            throw new ConfigurationException(current + " has no intact image, and nothing was changed;"
                    + " copy one with its .md5 file from the secondary or standby NameNode, and repeat this");
        }
        long usable = intact.orElse(0);
        if (intact.isEmpty()) {
            rewriteFirstImage(images.get(usable));
        }
        for (Path torn : images.tailMap(usable, false).values()) {
            Files.move(torn, asideOf(torn), REPLACE_EXISTING);
            out.println("set the torn image aside, as " + asideOf(torn));
        }
        DurableFiles.sync(current);
        out.println("the NameNode will start from " + images.get(usable) + ", and replay the edits since");
    }

    private NavigableMap<Long, Path> imagesByTransaction() throws IOException {
        NavigableMap<Long, Path> images = new TreeMap<>();
        try (DirectoryStream<Path> files = Files.newDirectoryStream(current)) {
            for (Path file : files) {
                Matcher name = IMAGE.matcher(file.getFileName().toString());
                if (name.matches()) {
                    images.put(Long.parseLong(name.group(1)), file);
                }
            }
        }
        return images;
    }

    private static OptionalLong newestIntact(NavigableMap<Long, Path> images) throws IOException {
        for (var image : images.descendingMap().entrySet()) {
            Path checksum = checksumOf(image.getValue());
            if (Files.exists(checksum)
                    && Files.readString(checksum, ISO_8859_1).matches(md5(image.getValue()) + " [ *].+\\s*")) {
                return OptionalLong.of(image.getKey());
            }
        }
        return OptionalLong.empty();
    }

    /** An image without sections leaves a NameNode as empty as formatting does. It is a magic word, a summary and its length. */
    private void rewriteFirstImage(Path image) throws IOException {
        // The fields ondiskVersion and layoutVersion of FileSummary, in Hadoop's fsimage.proto.
        ByteArrayOutputStream summary = new ByteArrayOutputStream();
        UnknownFieldSet.newBuilder()
                .addField(1, uint32(1))
                .addField(2, uint32(layoutVersion()))
                .build()
                .writeDelimitedTo(summary);
        Files.copy(image, asideOf(image), REPLACE_EXISTING);
        try (DataOutputStream bytes = new DataOutputStream(Files.newOutputStream(image))) {
            bytes.writeBytes("HDFSIMG1");
            summary.writeTo(bytes);
            bytes.writeInt(summary.size());
        }
        Path checksum = Files.writeString(checksumOf(image), md5(image) + " *" + image.getFileName() + "\n");
        giveToNameNode(checksum);
        DurableFiles.sync(image);
        DurableFiles.sync(checksum);
        out.println("wrote the first image anew; the torn one is " + asideOf(image));
    }

    private int layoutVersion() throws IOException {
        Properties version = new Properties();
        try (InputStream in = Files.newInputStream(current.resolve("VERSION"))) {
            version.load(in);
        }
        Integer layout = Ints.tryParse(version.getProperty("layoutVersion", ""));
        if (layout == null) {
            throw new ConfigurationException(
                    current.resolve("VERSION") + " has no layoutVersion, and nothing was changed");
        }
        return layout;
    }

    /** The NameNode could not open a file that the superuser has made here. */
    private void giveToNameNode(Path file) throws IOException {
        Files.getFileAttributeView(file, FileOwnerAttributeView.class, LinkOption.NOFOLLOW_LINKS)
                .setOwner(Files.getOwner(current));
    }

    private static UnknownFieldSet.Field uint32(int value) {
        return UnknownFieldSet.Field.newBuilder()
                .addVarint(Integer.toUnsignedLong(value))
                .build();
    }

    @SuppressWarnings("deprecation") // Hadoop chose MD5.
    private static String md5(Path image) throws IOException {
        return MoreFiles.asByteSource(image).hash(Hashing.md5()).toString();
    }

    private static Path checksumOf(Path image) {
        return image.resolveSibling(image.getFileName() + ".md5");
    }

    private static Path asideOf(Path image) {
        return image.resolveSibling("torn-" + image.getFileName());
    }
}
