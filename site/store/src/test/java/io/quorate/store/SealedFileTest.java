package io.quorate.store;

import static io.quorate.store.Fixtures.randomBytes;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.tuple;

import com.github.luben.zstd.Zstd;
import com.github.luben.zstd.ZstdCompressCtx;
import com.github.luben.zstd.ZstdInputStream;
import com.google.common.collect.Maps;
import com.google.common.primitives.Bytes;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.quorate.powercut.PowerCuts;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.Signed;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class SealedFileTest {
    private static final String ROOT = "quorate-deliveries/night";
    private static final String PATH = "sealed=AAAADEFF/day.csv";
    private static final int PART_BYTES = 2 * BankSeal.FRAME_BYTES;
    private static final byte[] CONTENT = randomBytes(2 * PART_BYTES + 70_000, 1);
    private static final BankSeal SEAL = sealOf(CONTENT, 1);

    /** As stores have it. Another program wrote these bytes, from the drawing, and they must never be changed. */
    private static final List<String> KEPT_PART = List.of(
            "28b52ffd04585400001061610100fbff39c0020300106142571ceb",
            "28b52ffd0458210000656e640ae443c01c",
            "512a4d18b00000001b00000011000000",
            "bf718b6f653bebc184e1479f1935b8da974d701b893afcf49e701f3e2f9f9c5a",
            "bf718b6f653bebc184e1479f1935b8da974d701b893afcf49e701f3e2f9f9c5a",
            "bf718b6f653bebc184e1479f1935b8da974d701b893afcf49e701f3e2f9f9c5a",
            "bf718b6f653bebc184e1479f1935b8da974d701b893afcf49e701f3e2f9f9c5a",
            "48332fe667bc51ac4a51ba0efe734441c90def55c60a26d7db275ecbbcf42f15",
            "0000040001000000");

    @TempDir
    Path folder;

    private Store store;

    @BeforeEach
    void open() throws IOException {
        store = Store.open(folder.toString(), Map.of(), Fixtures.KEY);
    }

    @AfterEach
    void close() throws IOException {
        store.close();
    }

    @Test
    void aPartHasItsKnownBytesAndIsAZstdFile() throws IOException {
        byte[] content = ("a".repeat(BankSeal.FRAME_BYTES) + "end\n").getBytes(UTF_8);
        BankSeal seal = sealOf(content, 1);
        try (SealedParts.Intake part = store.sealedParts().receive(seal, 0)) {
            part.add(HexFormat.of().parseHex(KEPT_PART.get(0)));
            part.add(HexFormat.of().parseHex(KEPT_PART.get(1)));
            part.finish();
        }
        Path file =
                folder.resolve("quorate-seals/night/parts/AAAADEFF/" + Digests.hex(seal.digest()) + "-262148-1/00000");
        assertThat(HexFormat.of().formatHex(Files.readAllBytes(file))).isEqualTo(String.join("", KEPT_PART));
        assertThat(store.sealedParts().isIntact(seal, 0)).isTrue();
        try (InputStream plain = new ZstdInputStream(Files.newInputStream(file))) {
            assertThat(plain.readAllBytes()).isEqualTo(content);
        }
    }

    @Test
    void everyRangeReadsAsThePlainFile() throws IOException {
        deliver(store, SEAL, CONTENT);
        assertThat(store.inputs().listDelivered(ROOT))
                .extracting(StoredFile::path, StoredFile::lengthBytes)
                .containsExactly(tuple(PATH, (long) CONTENT.length));
        assertThat(store.inputs().hash(ROOT, PATH, 0, CONTENT.length).fileDigest())
                .isEqualTo(SEAL.content().getDigest());
        Random random = new Random(2);
        try (InputFile file = store.inputs().open(ROOT, lineOf(SEAL))) {
            for (int count = 0; count < 200; count++) {
                int start = random.nextInt(CONTENT.length);
                byte[] read = new byte[1 + random.nextInt(Math.min(PART_BYTES, CONTENT.length - start))];
                assertThat(file.read(start, read, 0, read.length)).isEqualTo(read.length);
                assertThat(read).isEqualTo(Arrays.copyOfRange(CONTENT, start, start + read.length));
            }
        }
    }

    @Test
    void aFileIsKnownAsItCameAndItsIndexIsMadeWithoutItsFrames() throws IOException {
        deliver(store, SEAL, CONTENT);
        Fixtures.flipBit(folder.resolve(SealPaths.part(SEAL, 0)), 1_000);
        assertThat(store.inputs().recallAndSync(ROOT, store.inputs().listDelivered(ROOT)))
                .isEqualTo(Map.of(PATH, lineOf(SEAL)));
        try (InputFile file = store.inputs().open(ROOT, lineOf(SEAL))) {
            assertThat(file.isIntact(file.chunks() - 1)).isTrue();
            assertThat(file.isIntact(0)).isFalse();
        }

        store.hashMemory().forget(ROOT, PATH);
        assertThat(store.inputs().recallAndSync(ROOT, store.inputs().listDelivered(ROOT)))
                .isEmpty();
    }

    @Test
    void aSealInTheStoreThatClaimsTheDigestOfOtherBytesGivesNoIndex() throws IOException {
        byte[] other = randomBytes(CONTENT.length, 4);
        BankSeal honest = sealOf(other, 1);
        deliver(store, honest, other);
        BankSeal forged =
                sealOf(honest.content().toBuilder().setDigest(SEAL.content().getDigest()));
        Files.move(folder.resolve(SealPaths.folderOf(honest)), folder.resolve(SealPaths.folderOf(forged)));
        store.seals().hold(forged);
        try (InputFile file = store.inputs().open(ROOT, lineOf(SEAL))) {
            assertThat(file.isIntact(0)).isFalse();
        }
    }

    @Test
    void aFileOfOnePartIsCheckedAgainstItsManifestWithoutAnIndex() throws IOException {
        byte[] content = Arrays.copyOf(CONTENT, PART_BYTES);
        BankSeal seal = sealOf(content, 1);
        deliver(store, seal, content);
        try (InputStream in = store.inputs().stream(ROOT, lineOf(seal))) {
            assertThat(in.readAllBytes()).isEqualTo(content);
        }
        assertThat(folder.resolve(StorePaths.index(seal.content().getDigest()))).doesNotExist();
        try (InputFile other = store.inputs().open(ROOT, lineOf(sealOf(randomBytes(PART_BYTES, 4), 1)))) {
            assertThat(other.isIntact(0)).isFalse();
        }
    }

    @Test
    void aListingSeesWhatHasHappenedSinceTheLast() throws IOException {
        deliver(store, SEAL, CONTENT);
        assertThat(store.inputs().list(ROOT))
                .extracting(StoredFile::lengthBytes)
                .containsExactly((long) CONTENT.length);
        Files.delete(folder.resolve(SealPaths.part(SEAL, 1)));
        assertThat(store.inputs().list(ROOT))
                .extracting(StoredFile::lengthBytes)
                .containsExactly(0L);
        store.seals().deleteNight("night", seal -> false);
        byte[] rival = randomBytes(10, 5);
        deliver(store, sealOf(rival, 1), rival);
        assertThat(store.inputs().list(ROOT))
                .extracting(StoredFile::lengthBytes)
                .containsExactly(10L);
    }

    @Test
    void aReplacementIsListedAloneAndTheFormerFileStillOpens() throws IOException {
        deliver(store, SEAL, CONTENT);
        for (int serial : List.of(10, 9)) {
            deliver(store, sealOf(new byte[serial], serial), new byte[serial]);
        }
        assertThat(store.inputs().list(ROOT)).extracting(StoredFile::path).containsExactly(PATH + "~10");
        assertThat(store.inputs().listBound(ROOT, List.of(lineOf(SEAL)), Long.MAX_VALUE, false))
                .extracting(StoredFile::path)
                .contains(PATH);
        assertThat(read(store)).isEqualTo(CONTENT);
    }

    @Test
    void framesThatAreNotTheSealedBytesLeaveNothing() throws IOException {
        byte[] first = frameOf(CONTENT, 0);
        byte[] second = frameOf(CONTENT, BankSeal.FRAME_BYTES);
        byte[] plain = Arrays.copyOf(CONTENT, BankSeal.FRAME_BYTES);
        List<List<byte[]>> wrong = List.of(
                List.of(first),
                List.of(second, first),
                List.of(first, second, second),
                List.of(Zstd.compress(plain), second),
                List.of(Bytes.concat(first, new byte[] {0x50, 0x2A, 0x4D, 0x18, 0, 0, 0, 0}), second),
                List.of(Arrays.copyOf(first, first.length - 1), second),
                List.of(checksummed(new byte[64 << 20]), second),
                List.of(plain, second),
                List.of(new byte[0], first, second));
        for (List<byte[]> frames : wrong) {
            assertThatThrownBy(() -> {
                        try (SealedParts.Intake part = store.sealedParts().receive(SEAL, 0)) {
                            for (byte[] frame : frames) {
                                part.add(frame);
                            }
                            part.finish();
                        }
                    })
                    .isInstanceOf(WrongBytesException.class);
        }
        assertThat(Fixtures.filesUnder(folder)).isEmpty();
    }

    @Test
    void aSealWhosePartsGiveAnotherDigestIsNeverWhole() throws IOException {
        BankSeal seal = sealOf(SEAL.content().toBuilder().setDigest(Fixtures.sha256(new byte[1])));
        assertThatThrownBy(() -> deliver(store, seal, CONTENT)).isInstanceOf(WrongBytesException.class);
        assertThat(store.sealedParts().isWhole(seal)).isFalse();
    }

    @Test
    void damageAnywhereInAPartIsFoundAndAnotherDeliveryMendsIt() throws IOException {
        deliver(store, SEAL, CONTENT);
        Path part = folder.resolve(SealPaths.part(SEAL, 1));
        long length = Files.size(part);
        for (long position = 0;
                position < length;
                position += position < length - 12_000 ? 11_003 : position < length - 300 ? 97 : 1) {
            Fixtures.flipBit(part, position);
            assertThat(store.sealedParts().isIntact(SEAL, 1))
                    .as("byte %s", position)
                    .isFalse();
            Fixtures.flipBit(part, position);
        }
        Fixtures.flipBit(part, 1_000);
        assertThatThrownBy(() -> read(store)).isInstanceOf(DamagedInputException.class);
        deliver(store, SEAL, CONTENT);
        assertThat(read(store)).isEqualTo(CONTENT);
    }

    /** Or all sites could bind, as the bank's, what someone who writes to every store has put there. */
    @Test
    void soundFramesOfOtherBytesAreNeverHashed() throws IOException {
        deliver(store, SEAL, CONTENT);
        Path part = folder.resolve(SealPaths.part(SEAL, 0));
        byte[] stored = Files.readAllBytes(part);
        byte[] other = frameOf(randomBytes(BankSeal.FRAME_BYTES, 3), 0);
        assertThat(other).hasSameSizeAs(frameOf(CONTENT, 0));
        System.arraycopy(other, 0, stored, 0, other.length);
        Files.write(part, stored);
        assertThatThrownBy(() -> store.inputs().hash(ROOT, PATH, 0, CONTENT.length))
                .hasMessageContaining("damaged");
    }

    @Test
    void aFileThatHasLostAPartIsNoCopy() throws IOException {
        deliver(store, SEAL, CONTENT);
        Fixtures.truncate(folder.resolve(SealPaths.part(SEAL, 2)), 10);
        assertThat(store.sealedParts().isWhole(SEAL)).isFalse();
        assertThat(store.inputs().list(ROOT))
                .extracting(StoredFile::lengthBytes)
                .containsExactly(0L);
        assertThat(store.hashMemory().recall(ROOT, store.inputs().list(ROOT))).isEmpty();
        assertThatThrownBy(() -> store.inputs().listDelivered(ROOT)).hasMessageContaining("lost some of");
    }

    /** A site that took a silent seal for none would sign for another under its path, or for a close without it. */
    @Test
    void silentMachinesProveNeitherThatASealIsMissingNorThatAFileIsLost() throws IOException {
        deliver(store, SEAL, CONTENT);
        assertThatThrownBy(() -> silentUnder("/held/").seals().held("night", SEAL.path()))
                .isInstanceOf(OutOfReachException.class);
        assertThat(silentUnder("/parts/").inputs().list(ROOT))
                .extracting(StoredFile::lengthBytes, StoredFile::isOutOfReach)
                .containsExactly(tuple(0L, true));
        assertThatThrownBy(() -> silentUnder("/parts/").inputs().listDelivered(ROOT))
                .isInstanceOf(OutOfReachException.class);
    }

    private Store silentUnder(String someFolder) {
        Volume local = new LocalVolume(folder);
        Volume silent = Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            if (method.getName().equals("read") && ((String) arguments[0]).contains(someFolder)) {
                throw new Volume.UnreadableException(new OutOfReachException("no DataNode answers"));
            }
            return method.invoke(local, arguments);
        });
        return new Store(DeliveredNights.over(silent, new HeldFiles(silent)), Fixtures.KEY);
    }

    @Test
    void whatWasHeldOutlivesAPowerCut(@TempDir Path scratch) throws Exception {
        PowerCuts.Check check = (disk, acknowledged) -> {
            try (Store after = Store.open(disk.resolve("store").toString(), Map.of(), Fixtures.KEY)) {
                if (acknowledged.contains("held")) {
                    assertThat(after.sealedParts().isAdmitted(Bank.SMALL)).isTrue();
                    assertThat(after.sealedParts().isWhole(Bank.SMALL)).isTrue();
                    assertThat(after.sealedParts().isIntact(Bank.SMALL, 0)).isTrue();
                    assertThat(after.seals().held("night", Bank.SMALL.path())).isPresent();
                }
                if (acknowledged.contains("closing")) {
                    assertThat(after.seals().isClosing("night", "AAAADEFF")).isTrue();
                }
            }
        };
        PowerCuts.check(scratch, PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED, check, Bank.class);
    }

    @Test
    void soDoFilesThatCameTogether(@TempDir Path scratch) throws Exception {
        PowerCuts.Check check = (disk, acknowledged) -> {
            try (Store after = Store.open(disk.resolve("store").toString(), Map.of(), Fixtures.KEY)) {
                for (BankSeal seal : acknowledged.contains("held") ? Batch.SEALS : List.<BankSeal>of()) {
                    assertThat(after.sealedParts().isAdmitted(seal)).isTrue();
                    assertThat(after.sealedParts().isWhole(seal)).isTrue();
                    assertThat(after.sealedParts().isIntact(seal, 0)).isTrue();
                    assertThat(after.seals().held("night", seal.path())).isPresent();
                }
            }
        };
        PowerCuts.check(scratch, PowerCuts.Names.WHEN_THEIR_FOLDER_IS_SYNCED, check, Batch.class);
    }

    static final class Batch {
        static final List<BankSeal> SEALS =
                List.of(Bank.SMALL, sealOf(Bank.SMALL.content().toBuilder().setName("more.csv")));

        private Batch() {}

        public static void main(String[] arguments) throws IOException {
            Store store = Store.open(Path.of(arguments[0], "store").toString(), Map.of(), Fixtures.KEY);
            for (BankSeal seal : SEALS) {
                store.seals().admit(seal);
            }
            store.sealedParts()
                    .receiveWhole(Maps.toMap(SEALS, seal -> ByteString.copyFrom(checksummed(new byte[100]))));
            store.seals().holdAll(SEALS);
            PowerCuts.acknowledge("held");
        }
    }

    static final class Bank {
        static final BankSeal SMALL = sealOf(new byte[100], 1);

        private Bank() {}

        public static void main(String[] arguments) throws IOException {
            Store store = Store.open(Path.of(arguments[0], "store").toString(), Map.of(), Fixtures.KEY);
            deliver(store, SMALL, new byte[100]);
            PowerCuts.acknowledge("held");
            store.seals().markClosing("night", "AAAADEFF", Set.of(1L));
            PowerCuts.acknowledge("closing");
        }
    }

    private static byte[] read(Store store) throws IOException {
        try (InputStream in = store.inputs().stream(ROOT, lineOf(SEAL))) {
            return in.readAllBytes();
        }
    }

    private static void deliver(Store store, BankSeal seal, byte[] content) throws IOException {
        store.seals().admit(seal);
        for (int index = 0; index < seal.parts(); index++) {
            try (SealedParts.Intake part = store.sealedParts().receive(seal, index)) {
                for (int done = 0; done < seal.lengthOfPart(index); done += BankSeal.FRAME_BYTES) {
                    part.add(frameOf(content, index * PART_BYTES + done));
                }
                part.finish();
            }
        }
        store.sealedParts().join(seal);
        store.seals().hold(seal);
    }

    private static byte[] frameOf(byte[] content, int start) {
        return checksummed(Arrays.copyOfRange(content, start, Math.min(content.length, start + BankSeal.FRAME_BYTES)));
    }

    private static byte[] checksummed(byte[] plain) {
        try (ZstdCompressCtx zstd = new ZstdCompressCtx()) {
            return zstd.setChecksum(true).compress(plain);
        }
    }

    private static ManifestFile lineOf(BankSeal seal) {
        return ManifestFile.newBuilder()
                .setPath("sealed=" + seal.path())
                .setLengthBytes(seal.content().getLengthBytes())
                .setDigest(seal.content().getDigest())
                .build();
    }

    private static BankSeal sealOf(byte[] content, int serial) {
        ByteString parts = ByteString.EMPTY;
        for (int at = 0; at < content.length; at += PART_BYTES) {
            parts = parts.concat(
                    Digests.sha256(BankSeal.chunkDigests(content, at, Math.min(PART_BYTES, content.length - at))));
        }
        return sealOf(FileSeal.newBuilder()
                .setBank("AAAADEFF")
                .setNight("night")
                .setName("day.csv")
                .setSerial(serial)
                .setReplaces(serial == 1 ? ByteString.EMPTY : Fixtures.sha256(new byte[0]))
                .setLengthBytes(content.length)
                .setDigest(Digests.sha256(BankSeal.chunkDigests(content, 0, content.length)))
                .setPartBytes(PART_BYTES)
                .setPartDigests(parts));
    }

    private static BankSeal sealOf(FileSeal.Builder content) {
        return BankSeal.read(Signed.newBuilder()
                        .setSigner("bank")
                        .setPayload(content.build().toByteString())
                        .build())
                .orElseThrow();
    }
}
