package io.quorate.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.URI;
import java.util.EnumSet;
import java.util.Map;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.hadoop.fs.CreateFlag;
import org.apache.hadoop.fs.FSDataOutputStream;
import org.junit.jupiter.api.Test;

/** Blocks are synced by DataNodes, whose power no unit test can cut. So this checks that they are asked to. */
class HdfsBlocksTest {
    private static final AtomicReference<EnumSet<CreateFlag>> FLAGS = new AtomicReference<>();

    @Test
    void everyBlockOfAFileIsToBeSyncedAndNotOnlyTheLast() throws Exception {
        Map<String, String> settings = Map.of("fs.hdfs.impl", RecordingHdfs.class.getName());
        try (Volume volume = new HadoopVolume(URI.create("hdfs://127.0.0.1:1/store"), settings)) {
            assertThatThrownBy(() -> volume.create("draft")).hasMessage("there is no NameNode");
        }
        assertThat(FLAGS.get()).contains(CreateFlag.SYNC_BLOCK);
    }

    /** Keeps the request for the file, and fails before it would be sent. */
    public static final class RecordingHdfs extends FitHdfs {
        @Override
        protected FSDataOutputStream create(EnumSet<CreateFlag> flags) {
            FLAGS.set(flags);
            throw new IllegalStateException("there is no NameNode");
        }
    }
}
