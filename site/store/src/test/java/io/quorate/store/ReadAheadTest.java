package io.quorate.store;

import static io.quorate.protocol.model.Manifests.CHUNK_BYTES;
import static io.quorate.store.ReadAhead.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.reflect.Reflection;
import com.google.common.util.concurrent.Uninterruptibles;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.ReadAhead.Range;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class ReadAheadTest {
    private static final int BLOCKS = 16;
    private static final byte[] BYTES = Fixtures.randomBytes(BLOCKS * BLOCK_BYTES - 123, 1);
    private static final long LIMIT_BYTES = 4 * BLOCK_BYTES;

    /** What the store does to the reads of any thread but the task's. */
    private enum Trouble {
        NONE,
        FLIPS_A_BIT,
        THROWS
    }

    private final Semaphore blocksReadAhead = new Semaphore(0);
    private final AtomicLong bytesReadByTask = new AtomicLong();
    private final AtomicReference<byte[]> firstBuffer = new AtomicReference<>();
    private final Semaphore opened = new Semaphore(0);
    private volatile CountDownLatch storeAnswers = new CountDownLatch(0);
    private volatile Trouble trouble = Trouble.NONE;

    @TempDir
    Path folder;

    private Store store;
    private ManifestFile first;
    private ManifestFile second;

    @BeforeEach
    void deliver() throws IOException {
        Volume local = new LocalVolume(folder);
        store = new Store(
                Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
                    try {
                        Object result = method.invoke(local, arguments);
                        return result instanceof Volume.Source source && ((String) arguments[0]).startsWith("in/")
                                ? new WatchedSource(source)
                                : result;
                    } catch (InvocationTargetException e) {
                        throw e.getCause();
                    }
                }),
                Fixtures.KEY);
        first = deliver("first");
        second = deliver("second");
        bytesReadByTask.set(0);
    }

    @Test
    void aFastStoreIsReadByTheTaskAlone() throws IOException {
        store.readAheads().record(0, -Long.MAX_VALUE);

        runTask(first, second);

        assertThat(bytesReadByTask).hasValue(BYTES.length);
        assertThat(blocksReadAhead.availablePermits()).isZero();
    }

    @Test
    void aSlowStoreIsReadOnceAndTheNextTasksStartBeforeItRuns() throws Exception {
        makeSlow();

        runTask(first, second);
        blocksReadAhead.acquire(BLOCKS + 2);
        runTask(second);

        assertThat(bytesReadByTask).hasValue(0);
        assertThat(blocksReadAhead.availablePermits()).isEqualTo(BLOCKS - 2);
    }

    @Test
    void theNextFileIsOpenedWhileTheOneBeforeIsRead() throws InterruptedException {
        makeSlow();
        storeAnswers = new CountDownLatch(1);
        opened.drainPermits();

        store.readAheads().take(whole(first)).expect(List.of(whole(first), whole(second)), 3L * BYTES.length);

        assertThat(opened.tryAcquire(2, 1, TimeUnit.MINUTES)).isTrue();
        storeAnswers.countDown();
        blocksReadAhead.acquire(2 * BLOCKS);
        assertThat(opened.availablePermits()).isZero();
    }

    @Test
    void noMoreThanTheLimitIsReadAhead() throws Exception {
        makeSlow();

        store.readAheads().take(whole(first)).expect(List.of(whole(first)), LIMIT_BYTES);
        blocksReadAhead.acquire(4);
        // This gives the first read-ahead the time to go too far.
        runTask(second);

        assertThat(blocksReadAhead.availablePermits()).isEqualTo(BLOCKS);
    }

    @Test
    void whatGoesWrongInReadingAheadNeverReachesTheTask() throws IOException {
        makeSlow();
        for (Trouble each : List.of(Trouble.FLIPS_A_BIT, Trouble.THROWS)) {
            trouble = each;
            runTask(first, second);
            runTask(second);
        }
        assertThat(bytesReadByTask.get()).isPositive();
    }

    @Test
    void damageInTheStoreIsStillFound() throws IOException {
        makeSlow();
        Fixtures.flipBit(folder.resolve("in/first"), 9L * CHUNK_BYTES + 5);

        assertThatThrownBy(() -> runTask(first))
                .isInstanceOfSatisfying(
                        DamagedInputException.class,
                        damage -> assertThat(damage.chunk()).isEqualTo(9));
    }

    /** The old bytes are in the buffer, and the thread has the old file open. */
    @Test
    void aJobIsNeverGivenWhatAnEarlierJobReadAhead() throws Exception {
        makeSlow();
        ReadAhead ahead = store.readAheads().take(whole(first));
        ahead.expect(List.of(whole(first)), LIMIT_BYTES);
        blocksReadAhead.acquire(4);
        byte[] corrected = Fixtures.randomBytes(BYTES.length, 2);
        Files.delete(folder.resolve("in/first"));
        Files.write(folder.resolve("in/first"), corrected);

        ahead.expect(List.of(new Range(2, "in", first, 0, BYTES.length)), LIMIT_BYTES);
        byte[] found = new byte[BYTES.length];
        // Unchecked, since a check would hide the old bytes by reading the store again.
        try (Volume.Source own = new LocalVolume(folder).open("in/first")) {
            for (int at = 0; at < found.length; at += CHUNK_BYTES) {
                assertThat(ahead.read("in/first", at, found, at, Math.min(CHUNK_BYTES, found.length - at), own))
                        .isTrue();
            }
        }

        assertThat(Arrays.mismatch(found, corrected)).isEqualTo(-1);
    }

    @Test
    void aFileWithoutADigestIsReadAheadAndHashedAsItIs() throws IOException {
        makeSlow();
        ChunksRead read = new ChunksRead();

        assertThat(readUnhashed(read, () -> {})).isEqualTo(BYTES);

        assertThat(bytesReadByTask).hasValue(0);
        assertThat(store.inputs()
                        .spool()
                        .join(BYTES.length, List.of(read))
                        .orElseThrow()
                        .fileDigest())
                .isEqualTo(first.getDigest());
        assertThat(read.stamps()).hasSize(1);
    }

    /** No digest would show the change, so the task reads such a chunk itself. */
    @Test
    void aChunkWithoutADigestThatChangesInTheBufferIsNotUsed() throws IOException {
        makeSlow();

        byte[] found = readUnhashed(new ChunksRead(), () -> {
            blocksReadAhead.acquireUninterruptibly(2);
            firstBuffer.get()[CHUNK_BYTES + 5] ^= 1;
        });

        assertThat(found).isEqualTo(BYTES);
        assertThat(bytesReadByTask).hasValue(CHUNK_BYTES);
    }

    /** Otherwise the old file's digest would be remembered under the new one's stamp. */
    @Test
    void whatWasReadAheadOfAReplacedFileHasTheOldStamp() throws IOException {
        makeSlow();
        Stamp old = Stamp.parse(store.inputs().list("in").get(0).stamp());
        ChunksRead read = new ChunksRead();

        var unused = readUnhashed(read, () -> {
            blocksReadAhead.acquireUninterruptibly(2);
            Files.move(folder.resolve("in/second"), folder.resolve("in/first"), StandardCopyOption.REPLACE_EXISTING);
        });

        assertThat(read.stamps()).extracting(Stamp::identity).contains(old.identity());
    }

    private interface Meanwhile {
        void run() throws IOException;
    }

    /** Something happens after the reading ahead has begun, and before the task opens the file. */
    private byte[] readUnhashed(ChunksRead read, Meanwhile meanwhile) throws IOException {
        ManifestFile unhashed =
                first.toBuilder().setDigest(UnhashedFile.NO_DIGEST).build();
        byte[] found = new byte[BYTES.length];
        try (ReadAhead ahead = store.readAheads().take(whole(unhashed))) {
            ahead.expect(List.of(whole(unhashed)), LIMIT_BYTES);
            meanwhile.run();
            try (UnhashedFile file =
                    store.inputs().openUnhashed("in", unhashed, store.readAheads(), Optional.of(ahead))) {
                file.read(0, found, 0, found.length, Optional.of(read));
            }
        }
        read.finish();
        return found;
    }

    /** Otherwise a preparation on slow disks would not compress its output. */
    @Test
    void aFileWithoutADigestShowsThatTheStoreIsSlow() throws IOException {
        store.readAheads().record(0, 5 * (64L << 20));
        assertThat(store.readAheads().isSlow()).isFalse();
        Files.write(folder.resolve("in/byte"), new byte[1]);
        ManifestFile oneByte =
                ManifestFile.newBuilder().setPath("byte").setLengthBytes(1).build();

        // No system call is as quick as 5 ns, so this tips the average.
        try (UnhashedFile file = store.inputs().openUnhashed("in", oneByte, store.readAheads())) {
            file.read(0, new byte[1], 0, 1, Optional.empty());
        }

        assertThat(store.readAheads().isSlow()).isTrue();
    }

    @Test
    void aTaskMayReadInAnyOrder() throws IOException {
        makeSlow();
        Random random = new Random(1);
        try (ReadAhead ahead = store.readAheads().take(whole(first));
                InputFile file = store.inputs().open("in", first, Optional.of(ahead))) {
            for (int read = 0; read < 500; read++) {
                int at = random.nextInt(BYTES.length - 100);
                if (read % 20 == 0) {
                    ahead.expect(List.of(new Range(1, "in", first, at, random.nextInt(BYTES.length))), LIMIT_BYTES);
                }
                byte[] found = new byte[100];
                file.read(at, found, 0, found.length);
                assertThat(found).isEqualTo(Arrays.copyOfRange(BYTES, at, at + found.length));
            }
        }
    }

    /** A task and its thread that wait for each other do so for 30 s, so a few such waits pass the time limit. */
    @Test
    void aTaskGoesOnWhileOtherTasksFindTheStoreFastAndSlowInTurn() throws IOException {
        Thread others = new Thread(() -> {
            while (!Thread.interrupted()) {
                store.readAheads().record(64 << 20, 0);
                store.readAheads().record(64 << 20, 1L << 40);
            }
        });
        others.start();
        try {
            for (int task = 0; task < 30; task++) {
                runTask(task % 2 == 0 ? first : second);
            }
        } finally {
            others.interrupt();
        }
    }

    /** So slow that the test's own reads cannot bring the average down. */
    private void makeSlow() {
        store.readAheads().record(0, Long.MAX_VALUE);
    }

    /** Reads the first of the files, and expects all. */
    private void runTask(ManifestFile... files) throws IOException {
        try (ReadAhead ahead = store.readAheads().take(whole(files[0]));
                InputFile file = store.inputs().open("in", files[0], Optional.of(ahead))) {
            ahead.expect(Arrays.stream(files).map(ReadAheadTest::whole).toList(), LIMIT_BYTES);
            byte[] found = new byte[BYTES.length];
            file.read(0, found, 0, found.length);
            assertThat(Arrays.mismatch(found, BYTES)).isEqualTo(-1);
        }
    }

    private static Range whole(ManifestFile file) {
        return new Range(1, "in", file, 0, file.getLengthBytes());
    }

    private ManifestFile deliver(String name) throws IOException {
        Files.write(Files.createDirectories(folder.resolve("in")).resolve(name), BYTES);
        return store.inputs().index(name, BYTES.length, List.of(store.inputs().hash("in", name, 0, BYTES.length)));
    }

    private final class WatchedSource implements Volume.Source {
        private final Volume.Source source;

        WatchedSource(Volume.Source source) {
            this.source = source;
            opened.release();
        }

        @Override
        public int read(long position, byte[] buffer, int offset, int length) throws IOException {
            int count = source.read(position, buffer, offset, length);
            if (!Thread.currentThread().getName().equals("read-ahead")) {
                bytesReadByTask.addAndGet(count);
                return count;
            }
            Uninterruptibles.awaitUninterruptibly(storeAnswers);
            firstBuffer.compareAndSet(null, buffer);
            if (trouble == Trouble.THROWS) {
                throw new IOException("the connection was reset");
            }
            if (trouble == Trouble.FLIPS_A_BIT) {
                buffer[offset] ^= 1;
            }
            blocksReadAhead.release();
            return count;
        }

        @Override
        public Stamp stamp() {
            return source.stamp();
        }

        @Override
        public void sync() {}

        @Override
        public void close() throws IOException {
            source.close();
        }
    }
}
