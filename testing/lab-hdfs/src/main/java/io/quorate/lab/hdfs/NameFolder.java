package io.quorate.lab.hdfs;

import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_NAMENODE_CHECKPOINT_PERIOD_KEY;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_NAMENODE_CHECKPOINT_TXNS_KEY;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_NAMENODE_EDITS_DIR_KEY;
import static org.apache.hadoop.hdfs.DFSConfigKeys.DFS_NAMENODE_NAME_DIR_KEY;

import java.io.IOException;
import java.net.URI;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.stream.Stream;
import org.apache.hadoop.conf.Configuration;
import org.apache.hadoop.fs.FileUtil;
import org.apache.hadoop.hdfs.server.common.HdfsServerConstants.StartupOption;
import org.apache.hadoop.hdfs.server.namenode.NameNode;
import org.apache.hadoop.metrics2.lib.DefaultMetricsSystem;

/**
 * A NameNode's folder, made to survive a power cut. Hadoop syncs its edit log but never an image,
 * and refuses to start if the newest image is empty, which loses every file in the store.
 */
final class NameFolder {
    private static final Duration NEVER = Duration.ofDays(365_000);

    private final Configuration configuration;
    private final Path folder;
    private final Path current;

    NameFolder(Configuration configuration) {
        this.configuration = configuration;
        this.folder = Path.of(URI.create(configuration.get(DFS_NAMENODE_NAME_DIR_KEY)));
        this.current = folder.resolve("current");
    }

    /** Leaves one synced image, and keeps the NameNode from saving another: it replays all its edits at each start. */
    void prepare() throws IOException {
        if (!Files.exists(current.resolve("VERSION"))) {
            format();
        }
        configuration.setLong(DFS_NAMENODE_CHECKPOINT_PERIOD_KEY, NEVER.toSeconds());
        configuration.setLong(DFS_NAMENODE_CHECKPOINT_TXNS_KEY, Long.MAX_VALUE);
    }

    /** Also the folders above, and so the name of the edit log that a start has opened. */
    void sync() throws IOException {
        syncFilesOf(current);
        for (Path above = folder; above != null; above = above.getParent()) {
            sync(above);
        }
    }

    /** Aside, so that a power cut in the middle leaves a folder that is formatted again. */
    private void format() throws IOException {
        Path draft = folder.resolve("draft");
        Configuration aside = new Configuration(configuration);
        aside.set(DFS_NAMENODE_NAME_DIR_KEY, draft.toUri().toString());
        aside.set(DFS_NAMENODE_EDITS_DIR_KEY, draft.toUri().toString());
        // DataNodes that outlive their NameNode's disk refuse a cluster of another name.
        StartupOption.FORMAT.setClusterId("quorate");
        NameNode.format(aside);
        // Formatting has registered metrics that the daemon would find taken.
        DefaultMetricsSystem.shutdown();
        syncFilesOf(draft.resolve("current"));
        FileUtil.fullyDelete(current.toFile());
        Files.move(draft.resolve("current"), current, StandardCopyOption.ATOMIC_MOVE);
        FileUtil.fullyDelete(draft.toFile());
        sync();
    }

    private static void syncFilesOf(Path parent) throws IOException {
        try (Stream<Path> files = Files.list(parent)) {
            for (Path file : files.toList()) {
                sync(file);
            }
        }
        sync(parent);
    }

    private static void sync(Path path) throws IOException {
        try (FileChannel channel = FileChannel.open(path)) {
            channel.force(true);
        }
    }
}
