package io.quorate.kernel;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.Format;
import io.quorate.api.Plan;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.security.MessageDigest;
import java.util.Objects;
import java.util.Optional;
import java.util.SortedMap;

/** The context of a task of the last round: formats pairs into the part, and hashes it on the way. */
final class PartWriter extends TaskContext {
    private static final int BUFFER_BYTES = 64 * 1024;

    private final Format format;
    private final PartSink part;
    /** Null unless the job is in folders. */
    private final FolderBuffers folders;

    private final Buffer buffer = new Buffer();
    private final MessageDigest hash = CanonicalDigests.sha256();
    /** Covers each change of folder, and where among the bytes it came. */
    private final MessageDigest changes = CanonicalDigests.sha256();

    private String folder = PartSink.TOP;
    private long lengthBytes;
    private boolean acceptsPairs = true;

    PartWriter(Task task, Plan plan, PartSink sink) {
        super(task);
        this.format = plan.format();
        this.folders = plan.hasFolders() ? new FolderBuffers(sink) : null;
        this.part = plan.hasFolders() ? folders : sink;
    }

    /** See {@link ReducerPerKey}. */
    void acceptPairs(boolean accepts) {
        acceptsPairs = accepts;
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        if (!folder.isEmpty()) {
            turnTo(PartSink.TOP);
        }
        write(key, value);
    }

    @Override
    public void emitTo(String name, Bytes key, Bytes value) {
        if (folders == null) {
            super.emitTo(name, key, value);
        }
        if (!name.equals(folder)) {
            turnTo(name);
        }
        write(key, value);
    }

    private void turnTo(String name) {
        try {
            folders.admit(name);
        } catch (IllegalArgumentException e) {
            throw task.blame().insistOn(e);
        }
        buffer.makeRoom();
        changes.update(
                new BytesBuilder().appendLong(lengthBytes).appendText(name).toArray());
        folder = name;
    }

    private void write(Bytes key, Bytes value) {
        if (!acceptsPairs) {
            throw task.blame()
                    .insistOn(
                            new IllegalStateException(
                                    "the last round of a striped job cannot emit from start or finish, since no reducer sees all keys: emit from reduce, or leave out Plan.stripedBy"));
        }
        try {
            format.write(key, value, buffer);
        } catch (IOException e) {
            // The format's own, since the buffer throws no IOException.
            throw new UncheckedIOException(e);
        }
    }

    TaskOutcome finish() throws IOException {
        buffer.drain();
        if (folders != null) {
            folders.flush();
            hash.update(changes.digest());
        }
        Digest sha256 = Digest.of(hash.digest(), 0);
        SortedMap<String, Long> counters = counters();
        return new TaskOutcome(
                CanonicalDigests.ofPart(lengthBytes, sha256, counters),
                lengthBytes,
                counters,
                SegmentDigests.NONE,
                Optional.of(sha256));
    }

    private final class Buffer extends OutputStream {
        private final byte[] bytes = new byte[BUFFER_BYTES];
        private int length;

        @Override
        public void write(int value) {
            if (length == bytes.length) {
                makeRoom();
            }
            bytes[length++] = (byte) value;
        }

        @Override
        public void write(byte[] source, int offset, int count) {
            Objects.checkFromIndexSize(offset, count, source.length);
            for (int done = 0; done < count; ) {
                if (length == bytes.length) {
                    makeRoom();
                }
                int step = Math.min(count - done, bytes.length - length);
                System.arraycopy(source, offset + done, bytes, length, step);
                length += step;
                done += step;
            }
        }

        private void makeRoom() {
            try {
                drain();
                task.resources().progress().run();
            } catch (Throwable thrown) {
                throw task.blame().onMachine(thrown);
            }
        }

        void drain() throws IOException {
            task.tampering().offerBytes(FaultHook.Point.REDUCE_OUTPUT, bytes, length);
            hash.update(bytes, 0, length);
            if (length > 0) {
                part.write(folder, bytes, 0, length);
            }
            lengthBytes += length;
            length = 0;
        }
    }
}
