package io.quorate.coordinator.store;

import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.URI;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RawLocalFileSystem;

/** A local folder on which a read beyond a file's first mebibyte waits for the test, as if the file were very large. */
public final class EndlessDisk extends RawLocalFileSystem {
    static volatile CountDownLatch rest = new CountDownLatch(0);

    static Store storeAt(java.nio.file.Path folder) throws IOException {
        return Store.open(
                "endless://" + folder,
                Map.of("fs.endless.impl", EndlessDisk.class.getName()),
                StoreKey.of(new byte[32]));
    }

    @Override
    public URI getUri() {
        return URI.create("endless:///");
    }

    @Override
    public FSDataInputStream open(Path path, int bufferBytes) throws IOException {
        return new FSDataInputStream(super.open(path, bufferBytes)) {
            @Override
            public long getPos() throws IOException {
                try {
                    if (super.getPos() >= 1 << 20) {
                        rest.await();
                    }
                } catch (InterruptedException e) {
                    throw new InterruptedIOException();
                }
                return super.getPos();
            }
        };
    }
}
