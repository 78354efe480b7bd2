package io.quorate.coordinator.store;

import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.net.URI;
import java.util.Map;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.hdfs.BlockMissingException;

/** A local folder that lists its files and can read none, as HDFS does when its DataNodes have lost their disks. */
public final class LostBlocks extends RawLocalFileSystem {
    static Store storeAt(java.nio.file.Path folder) throws IOException {
        return Store.open(
                "lost://" + folder, Map.of("fs.lost.impl", LostBlocks.class.getName()), StoreKey.of(new byte[32]));
    }

    @Override
    public URI getUri() {
        return URI.create("lost:///");
    }

    @Override
    public FSDataInputStream open(Path path, int bufferBytes) throws IOException {
        return new FSDataInputStream(super.open(path, bufferBytes)) {
            @Override
            public long getPos() throws IOException {
                throw new BlockMissingException(path.toString(), "no DataNode has the block", 0);
            }
        };
    }
}
