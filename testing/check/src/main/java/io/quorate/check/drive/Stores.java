package io.quorate.check.drive;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.FileSystem;

/** Reaches into a site's store behind its back. Parts lie at outputs/JOB/PART-SHA256-NONCE. */
final class Stores {
    private Stores() {}

    /** Each as "PART-SHA256". A file whose bytes belie its name is no copy. */
    static Set<String> goodCopies(URI store, String id) throws IOException {
        Set<String> copies = new TreeSet<>();
        try {
            if (isLocal(store)) {
                try (Stream<Path> files =
                        Files.list(Path.of(store).resolve("outputs").resolve(id))) {
                    for (Path file : files.toList()) {
                        addIfGood(file.getFileName().toString(), Files.readAllBytes(file), copies);
                    }
                }
            } else {
                FileSystem hdfs = FileSystem.get(store, Impatient.CONFIGURATION);
                for (FileStatus file : hdfs.listStatus(new org.apache.hadoop.fs.Path(store + "/outputs/" + id))) {
                    try (InputStream in = hdfs.open(file.getPath())) {
                        addIfGood(file.getPath().getName(), in.readAllBytes(), copies);
                    }
                }
            }
        } catch (NoSuchFileException | FileNotFoundException absent) {
            // The site holds nothing of this job, or is tidying up and will be looked at again.
        }
        return copies;
    }

    /** Keeps the time of modification, as {@code cp -p} does, and on a local disk the inode too. */
    static void overwriteQuietly(URI store, String path, byte[] bytes) throws IOException {
        if (isLocal(store)) {
            Path file = Path.of(store).resolve(path);
            FileTime modified = Files.getLastModifiedTime(file);
            Files.write(file, bytes, StandardOpenOption.WRITE);
            Files.setLastModifiedTime(file, modified);
        } else {
            FileSystem hdfs = FileSystem.get(store, Impatient.CONFIGURATION);
            FileStatus before = hdfs.getFileStatus(new org.apache.hadoop.fs.Path(store + "/" + path));
            try (OutputStream out =
                    hdfs.create(before.getPath(), true, 4096, before.getReplication(), before.getBlockSize())) {
                out.write(bytes);
            }
            hdfs.setTimes(before.getPath(), before.getModificationTime(), -1);
        }
    }

    static boolean isLocal(URI store) {
        return store.getScheme().equals("file");
    }

    private static void addIfGood(String fileName, byte[] bytes, Set<String> copies) {
        List<String> name = Splitter.on('-').splitToList(fileName);
        String sha256 = Hashing.sha256().hashBytes(bytes).toString();
        if (name.size() == 3 && name.get(1).equals(sha256)) {
            copies.add(name.get(0) + "-" + sha256);
        }
    }

    /** Hadoop's own settings would wait minutes for a site that the checker has just killed. */
    private static final class Impatient {
        static final Configuration CONFIGURATION = new Configuration();

        static {
            CONFIGURATION.setInt("ipc.client.connect.max.retries", 0);
            CONFIGURATION.setInt("ipc.client.rpc-timeout.ms", 10_000);
            CONFIGURATION.setInt("dfs.client.socket-timeout", 10_000);
            CONFIGURATION.setInt("dfs.client.retry.window.base", 100);
        }
    }
}
