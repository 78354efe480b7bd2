package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.lang.reflect.Method;
import java.net.URI;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStreamBuilder;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.junit.jupiter.api.Test;

/** Blocks are synced by DataNodes, whose power no unit test can cut. So this checks that they are asked to. */
class HdfsBlocksTest {
    private static final AtomicReference<Object> BUILDER = new AtomicReference<>();

    @Test
    void everyBlockOfAFileIsToBeSyncedAndNotOnlyTheLast() throws Exception {
        Map<String, String> settings = Map.of("fs.hdfs.impl", RecordingHdfs.class.getName());
        try (Volume volume = new HadoopVolume(URI.create("hdfs://127.0.0.1:1/store"), settings)) {
            assertThatThrownBy(() -> volume.create("draft")).hasMessage("there is no NameNode");
        }
        Method flags = FSDataOutputStreamBuilder.class.getDeclaredMethod("getFlags");
        flags.setAccessible(true);
        assertThat(((Set<?>) flags.invoke(BUILDER.get())).contains(CreateFlag.SYNC_BLOCK))
                .isTrue();
    }

    /** Keeps the request for a new file, and fails before it would be sent. */
    public static final class RecordingHdfs extends DistributedFileSystem {
        @Override
        public HdfsDataOutputStreamBuilder createFile(Path path) {
            HdfsDataOutputStreamBuilder builder = super.createFile(path);
            BUILDER.set(builder);
            return builder;
        }

        @Override
        protected Path fixRelativePart(Path path) {
            throw new IllegalStateException("there is no NameNode");
        }
    }
}
