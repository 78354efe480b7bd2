package io.quorate.engine.spark;

import io.netty.buffer.CompositeByteBuf;
import io.netty.buffer.Unpooled;
import java.io.BufferedInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.function.Supplier;
import org.apache.spark.network.buffer.ManagedBuffer;
import org.apache.spark.network.buffer.NettyManagedBuffer;
import org.apache.spark.network.shuffle.DownloadFile;
import org.apache.spark.network.shuffle.DownloadFileManager;
import org.apache.spark.network.shuffle.DownloadFileWritableChannel;
import org.apache.spark.network.util.TransportConf;

/**
 * Where Spark puts the blocks that it streams in. Spark's own reader chooses between memory and disk
 * from sizes that the driver keeps for every block; this one chooses as the bytes arrive.
 */
final class Downloads implements DownloadFileManager {
    private final long memoryBytes;
    private final Supplier<Path> temporaryFiles;

    Downloads(long memoryBytes, Supplier<Path> temporaryFiles) {
        this.memoryBytes = memoryBytes;
        this.temporaryFiles = temporaryFiles;
    }

    @Override
    public DownloadFile createTempFile(TransportConf configuration) {
        return new Download();
    }

    /** True tells Spark not to delete it: the reader does. */
    @Override
    public boolean registerTempFileToClean(DownloadFile file) {
        return true;
    }

    private final class Download implements DownloadFile, DownloadFileWritableChannel {
        private final CompositeByteBuf inMemory = Unpooled.compositeBuffer(Integer.MAX_VALUE);
        private Path path;
        private FileChannel file;
        private long lengthBytes;
        private boolean open = true;

        @Override
        public DownloadFileWritableChannel openForWriting() {
            return this;
        }

        @Override
        public int write(ByteBuffer bytes) throws IOException {
            int length = bytes.remaining();
            lengthBytes += length;
            if (lengthBytes <= memoryBytes) {
                byte[] copy = new byte[length];
                bytes.get(copy);
                inMemory.addComponent(true, Unpooled.wrappedBuffer(copy));
                return length;
            }
            if (file == null) {
                path = temporaryFiles.get();
                file = FileChannel.open(path, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
                while (inMemory.isReadable()) {
                    inMemory.readBytes(file, inMemory.readableBytes());
                }
                inMemory.discardReadComponents();
            }
            while (bytes.hasRemaining()) {
                file.write(bytes);
            }
            return length;
        }

        @Override
        public ManagedBuffer closeAndRead() throws IOException {
            close();
            return file == null ? new NettyManagedBuffer(inMemory) : new OnDisk(path, lengthBytes);
        }

        @Override
        public boolean isOpen() {
            return open;
        }

        @Override
        public void close() throws IOException {
            open = false;
            if (file != null) {
                file.close();
            }
        }

        @Override
        public boolean delete() {
            return path == null || path.toFile().delete();
        }

        @Override
        public String path() {
            return path == null ? "memory" : path.toString();
        }
    }

    private static final class OnDisk extends NettyManagedBuffer {
        private final Path path;
        private final long lengthBytes;

        OnDisk(Path path, long lengthBytes) {
            super(Unpooled.EMPTY_BUFFER);
            this.path = path;
            this.lengthBytes = lengthBytes;
        }

        @Override
        public long size() {
            return lengthBytes;
        }

        @Override
        public InputStream createInputStream() throws IOException {
            return new BufferedInputStream(Files.newInputStream(path, StandardOpenOption.DELETE_ON_CLOSE));
        }
    }
}
