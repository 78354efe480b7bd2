package io.quorate.engine.shuffle;

import io.quorate.engine.work.Machine;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Path;
import java.util.List;

/** This machine's shuffle files, and the way to those of the others. Thread-safe. */
public interface BlockStore {
    record Block(long lengthBytes, InputStream bytes) implements Closeable {
        @Override
        public void close() throws IOException {
            bytes.close();
        }
    }

    /** Called from the network's threads, once for each block. */
    interface Receiver {
        void received(BlockName name, Block block);

        void failed(BlockName name, Throwable cause);
    }

    /** A new name on the disk where the bundle's file will lie. */
    Path draft(int job, long bundle);

    void publish(int job, long bundle, Path draft, long[] blockLengths) throws IOException;

    void delete(int job, long bundle);

    boolean isLocal(Machine holder);

    Block openLocal(BlockName name) throws IOException;

    /** A block that is longer than {@code memoryBytes} is downloaded to a file, which goes when it is closed. */
    void fetch(Machine holder, List<BlockName> names, long memoryBytes, Receiver receiver);
}
