package io.quorate.store;

import static io.quorate.store.Fixtures.randomBytes;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.ZstdCompressCtx;
import com.google.common.collect.ConcurrentHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.KnownFile;
import io.quorate.protocol.wire.Signed;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.apache.hadoop.fs.BatchListingOperations;
import org.apache.hadoop.fs.FileStatus;
import org.apache.hadoop.fs.LocatedFileStatus;
import org.apache.hadoop.fs.PartialListing;
import org.apache.hadoop.fs.RawLocalFileSystem;
import org.apache.hadoop.fs.RemoteIterator;
import org.apache.hadoop.ipc.RemoteException;
import org.apache.hadoop.util.functional.RemoteIterators;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a night of sealed files costs to list, and that the cheap ways see what the plain ones do. */
class SealedListingTest {
    private static final String ROOT = "quorate-deliveries/night";
    private static final int FILES = 12;

    private final Multiset<String> calls = ConcurrentHashMultiset.create();

    @TempDir
    Path folder;

    private Store writer;
    private Volume volume;

    /** Lists as a NameNode does, or with the setting {@code old} refuses as one before Hadoop 3.3. */
    public static final class Batching extends RawLocalFileSystem implements BatchListingOperations {
        @Override
        public URI getUri() {
            return URI.create("batching:///");
        }

        @Override
        public RemoteIterator<PartialListing<FileStatus>> batchedListStatusIterator(
                List<org.apache.hadoop.fs.Path> paths) {
            throw new AssertionError("that would not show a lost block");
        }

        @Override
        public RemoteIterator<PartialListing<LocatedFileStatus>> batchedListLocatedStatusIterator(
                List<org.apache.hadoop.fs.Path> paths) throws IOException {
            if (getConf().getBoolean("old", false)) {
                throw new RemoteException("org.apache.hadoop.ipc.RpcNoSuchMethodException", "unknown method");
            }
            List<PartialListing<LocatedFileStatus>> pages = new ArrayList<>();
            for (org.apache.hadoop.fs.Path path : paths) {
                try {
                    for (FileStatus file : listStatus(path)) {
                        LocatedFileStatus located = new LocatedFileStatus(
                                new FileStatus(file.getLen(), false, 1, 1, file.getModificationTime(), file.getPath()),
                                null);
                        pages.add(new PartialListing<>(path, List.of(located)));
                    }
                } catch (FileNotFoundException missing) {
                    pages.add(new PartialListing<>(
                            path, new RemoteException(FileNotFoundException.class.getName(), "missing")));
                }
            }
            return RemoteIterators.remoteIteratorFromIterable(pages);
        }
    }

    @BeforeEach
    void open() throws IOException {
        writer = Store.open(folder.toString(), Map.of(), Fixtures.KEY);
        volume = new LocalVolume(folder);
    }

    @AfterEach
    void close() throws IOException {
        writer.close();
        volume.close();
    }

    @Test
    void aListingCallsTheStoreForGroupsOfFiles() throws IOException {
        deliverSmallFiles();
        Store store = countedStoreOnHadoop(false);
        assertThat(store.inputs().listDelivered(ROOT)).hasSize(FILES);
        assertThat(calls.count("read")).isEqualTo(2 * FILES);
        calls.clear();
        assertThat(store.inputs().listDelivered(ROOT)).hasSize(FILES);
        assertThat(calls).containsExactlyInAnyOrder("list", "listTogether", "listTogether", "listTogether");
    }

    @Test
    void whatAnotherProcessHasReadIsNotReadAgainUnlessItHasChanged() throws IOException {
        List<BankSeal> seals = deliverSmallFiles();
        List<StoredFile> listing = writer.inputs().listDelivered(ROOT);
        assertThat(writer.heldFiles().knownUnder(ROOT + "-2")).isEmpty();
        List<KnownFile> known = writer.heldFiles().knownUnder(ROOT);
        Store store = countedStoreOnHadoop(false).writtenOnlyIfOwnedBy(Fixtures.sha256(new byte[0]), "a");
        store.heldFiles().learn(known);
        assertThat(store.inputs().listDelivered(ROOT)).hasSameSizeAs(listing);
        assertThat(calls).doesNotContain("read");

        Fixtures.truncate(folder.resolve(SealPaths.held("night", seals.get(0).path())), 10);
        store.heldFiles().learn(known);
        assertThat(store.inputs().list(ROOT).get(0).lengthBytes()).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aListingOfGroupsSeesWhatIsLost(boolean isOld) throws IOException {
        List<BankSeal> seals = deliverSmallFiles();
        Store store = countedStoreOnHadoop(isOld);
        assertThat(store.inputs().list(ROOT)).hasSize(FILES).allMatch(file -> file.lengthBytes() > 0);
        Files.delete(folder.resolve(SealPaths.part(seals.get(1), 0)));
        Fixtures.truncate(folder.resolve(SealPaths.part(seals.get(2), 0)), 10);
        volume.delete(SealPaths.folderOf(seals.get(7)));
        assertThat(store.inputs().list(ROOT))
                .hasSize(FILES)
                .filteredOn(file -> file.lengthBytes() == 0)
                .extracting(StoredFile::path)
                .containsExactly("sealed=AAAADEFF/1", "sealed=AAAADEFF/2", "sealed=AAAADEFF/7");
    }

    @Test
    void aSurveyOfFilesAsTheyCameNeitherListsThemAgainNorWrites() throws IOException {
        deliverSmallFiles();
        Store store = countedStoreOnHadoop(false);
        List<StoredFile> listing = store.inputs().listDelivered(ROOT);
        var known = Manifests.of(store.hashMemory().recall(ROOT, listing).values());
        calls.clear();
        store.hashMemory().remember(ROOT, known, HashMemory.stampsOf(ROOT, listing, 0));
        assertThat(calls).doesNotContain("list", "create");

        store.hashMemory().forget(ROOT, listing.get(0).path());
        assertThat(store.hashMemory().recall(ROOT, listing)).hasSize(FILES - 1);
        writer.hashMemory().remember(ROOT, known, HashMemory.stampsOf(ROOT, listing, 0));
        assertThat(store.hashMemory().recall(ROOT, listing)).hasSize(FILES);
    }

    private Store countedStoreOnHadoop(boolean isOld) throws IOException {
        volume.close();
        volume = new HadoopVolume(
                URI.create("batching://" + folder),
                Map.of("fs.batching.impl", Batching.class.getName(), "old", Boolean.toString(isOld)));
        Volume counted = Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            calls.add(method.getName());
            try {
                return method.invoke(volume, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
        return Store.on(counted, Fixtures.KEY);
    }

    private List<BankSeal> deliverSmallFiles() throws IOException {
        List<BankSeal> seals = new ArrayList<>();
        for (int number = 0; number < FILES; number++) {
            seals.add(deliver(Integer.toString(number), randomBytes(100, number)));
        }
        return seals;
    }

    private BankSeal deliver(String name, byte[] content) throws IOException {
        ByteString digest = Digests.sha256(BankSeal.chunkDigests(content, 0, content.length));
        FileSeal sealed = FileSeal.newBuilder()
                .setBank("AAAADEFF")
                .setNight("night")
                .setName(name)
                .setSerial(1)
                .setLengthBytes(content.length)
                .setDigest(digest)
                .setPartBytes(BankSeal.MAX_PART_BYTES)
                .setPartDigests(digest)
                .build();
        BankSeal seal = BankSeal.read(Signed.newBuilder()
                        .setSigner("bank")
                        .setPayload(sealed.toByteString())
                        .build())
                .orElseThrow();
        writer.seals().admit(seal);
        try (SealedParts.Intake part = writer.sealedParts().receive(seal, 0)) {
            for (int at = 0; at < content.length; at += BankSeal.FRAME_BYTES) {
                part.add(frameOf(content, at));
            }
            part.finish();
        }
        writer.sealedParts().join(seal);
        writer.seals().hold(seal);
        return seal;
    }

    private static byte[] frameOf(byte[] content, int start) {
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            return zstd.setChecksum(true)
                    .compress(
                            Arrays.copyOfRange(content, start, Math.min(content.length, start + BankSeal.FRAME_BYTES)));
        }
    }
}
