package io.quorate.hadoop.task;

import io.quorate.api.RawSplit;
import java.io.IOException;
import org.apache.hadoop.fs.FSDataInputStream;
import org.apache.hadoop.fs.FSInputStream;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.Path;

/** Shows a map the one file that it reads, so that Hadoop's own record readers and codecs work on checked bytes. */
final class SplitFileSystem extends ReadOnlyFileSystem {
    private final HadoopTask task = HadoopTask.current();

    @Override
    public FSDataInputStream open(Path path, int bufferSize) throws IOException {
        return new FSDataInputStream(new Reader(task.splitAt(path)));
    }

    @Override
    public FileStatus getFileStatus(Path path) throws IOException {
        return fileStatus(path, task.splitAt(path).fileLengthBytes());
    }

    @Override
    public FileStatus[] listStatus(Path path) throws IOException {
        return new FileStatus[] {getFileStatus(path)};
    }

    @Override
    public boolean delete(Path path, boolean recursive) {
        throw task.files.refuseUse(path);
    }

    /** A task may qualify a relative path here, in order to compare it with its split's. */
    @Override
    public Path getWorkingDirectory() {
        return new Path(SCHEME, null, task.driversFolder().map(Object::toString).orElse("/"));
    }

    @Override
    public void setWorkingDirectory(Path directory) {
        throw task.files.refuseUse(directory);
    }

    @Override
    protected IOException unchangeable(Path path) {
        return new IOException(task.files.refuseUse(path));
    }

    private final class Reader extends FSInputStream {
        private final RawSplit split;
        private final byte[] one = new byte[1];
        private long position;

        Reader(RawSplit split) {
            this.split = split;
        }

        @Override
        public int read() {
            return read(one, 0, 1) < 0 ? -1 : one[0] & 0xFF;
        }

        /** Fills the target as a local file does, since some readers count on that. */
        @Override
        public int read(byte[] target, int offset, int length) {
            int wanted = (int) Math.min(length, split.fileLengthBytes() - position);
            if (wanted <= 0) {
                return length == 0 ? 0 : -1;
            }
            synchronized (task) {
                task.requireOpen();
                for (int done = 0; done < wanted; ) {
                    done += split.read(position + done, target, offset + done, wanted - done);
                }
            }
            position += wanted;
            return wanted;
        }

        @Override
        public int available() {
            return (int) Math.max(0, Math.min(Integer.MAX_VALUE, split.fileLengthBytes() - position));
        }

        @Override
        public void seek(long newPosition) {
            position = newPosition;
        }

        @Override
        public long getPos() {
            return position;
        }

        @Override
        public boolean seekToNewSource(long target) {
            return false;
        }
    }
}
