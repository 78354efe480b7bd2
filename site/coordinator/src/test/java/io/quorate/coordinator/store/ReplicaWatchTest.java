package io.quorate.coordinator.store;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.admission.HeapBudget;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Part;
import io.quorate.protocol.wire.Scrub;
import io.quorate.protocol.wire.StoreCommand;
import io.quorate.protocol.wire.StoreEvent;
import io.quorate.store.Store;
import io.quorate.store.StoreKey;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import org.apache.hadoop.fs.BlockLocation;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.Path;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.hdfs.DistributedFileSystem;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A store on HDFS says when a part has one replica, and when it has two again. */
@Timeout(60)
class ReplicaWatchTest {
    private static final Part PART = Part.newBuilder()
            .setSha256(Digests.sha256(ByteString.copyFromUtf8("x")))
            .setLengthBytes(1)
            .build();

    private final BlockingQueue<StoreEvent> events = new LinkedBlockingQueue<>();
    private Store store;
    private StoreWorker worker;

    @AfterEach
    void close() throws IOException {
        worker.close();
        store.close();
    }

    @Test
    void aPartOnOneDiskIsReportedBeforeTheSiteCanSignForIt() throws Exception {
        start("a1");
        check(true);
        assertThat(events.take().getJobOnOneDisk()).isEqualTo("job");
        assertThat(events.take().getIntactParts().toByteArray()).containsExactly(1);

        OnePart.hosts = new String[] {"a1", "a2"};
        assertThat(events.take())
                .isEqualTo(StoreEvent.newBuilder().setJobOnOneDisk("").build());
    }

    @Test
    void aReplicaThatIsLostLaterIsFoundWithoutAScrub() throws Exception {
        start("a1", "a2");
        check(true);
        assertThat(events.take().hasIntactParts()).isTrue();

        OnePart.hosts = new String[] {"a2"};
        assertThat(events.take().getJobOnOneDisk()).isEqualTo("job");
    }

    @Test
    void aPartWithoutAReplicaIsFoundLostWithoutBeingRead() throws Exception {
        start();
        check(false);
        assertThat(events.take())
                .isEqualTo(
                        StoreEvent.newBuilder().setIntactParts(ByteString.EMPTY).build());
    }

    @Test
    void theLossOfAPartsLastReplicaIsNotTakenForItsRepair() throws Exception {
        start("a1");
        check(true);
        assertThat(events.take().getJobOnOneDisk()).isEqualTo("job");
        assertThat(events.take().hasIntactParts()).isTrue();

        OnePart.hosts = new String[] {};
        assertThat(events.take().getBadCopy()).isEqualTo("job");
    }

    private void start(String... hosts) throws IOException {
        OnePart.hosts = hosts;
        store = Store.open(
                "hdfs://127.0.0.1:1/store", Map.of("fs.hdfs.impl", OnePart.class.getName()), StoreKey.of(new byte[32]));
        worker = new StoreWorker(store, HeapBudget.STANDARD, events::add);
    }

    private void check(boolean trusted) {
        worker.perform(StoreCommand.newBuilder()
                .setFederationId(ByteString.fromHex("01".repeat(32)))
                .setSite("a")
                .setCheckParts(Scrub.newBuilder()
                        .setJobId("job")
                        .addParts(PART)
                        .setTrustedParts(ByteString.copyFrom(new byte[] {(byte) (trusted ? 1 : 0)})))
                .build());
    }

    /** Answers as a NameNode would for a store with one part. There are no DataNodes, so nothing can be read. */
    public static final class OnePart extends DistributedFileSystem {
        static volatile String[] hosts;

        @Override
        public FileStatus getFileStatus(Path path) {
            return new FileStatus(0, true, 0, 0, 0, path);
        }

        @Override
        public RemoteIterator<LocatedFileStatus> listLocatedStatus(Path folder) {
            List<LocatedFileStatus> entries = switch (folder.getName()) {
                case "outputs" -> List.of(new LocatedFileStatus(getFileStatus(new Path(folder, "job")), null));
                case "job" -> {
                    Path file = new Path(folder, "0-" + Digests.hex(PART.getSha256()) + "-0");
                    yield List.of(new LocatedFileStatus(
                            new FileStatus(1, false, 2, 1, 0, file), getFileBlockLocations(file, 0, 1)));
                }
                default -> List.of();
            };
            return RemoteIterators.remoteIteratorFromIterable(entries);
        }

        /** Only the store's owner is looked up in this way. */
        @Override
        public RemoteIterator<FileStatus> listStatusIterator(Path folder) {
            return RemoteIterators.remoteIteratorFromSingleton(getFileStatus(new Path(folder, "01".repeat(32) + "-a")));
        }

        @Override
        public BlockLocation[] getFileBlockLocations(Path file, long start, long length) {
            return new BlockLocation[] {new BlockLocation(hosts, hosts, 0, 1)};
        }
    }
}
