package io.quorate.store;

import com.google.common.base.Splitter;
import com.google.common.reflect.Reflection;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Nights;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.store.SealedParts.Presence;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.lang.reflect.InvocationTargetException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.BinaryOperator;

/**
 * Shows the sealed files of a night as the plain, read-only files {@code quorate-deliveries/NIGHT/sealed=BANK/NAME}, so that nothing
 * which hashes, maps or repairs input has to know of frames. A file that was replaced is not listed, but still opens, for the
 * datasets that have it. One that lacks a part is listed as empty.
 */
final class DeliveredNights implements Volume {
    private static final String PREFIX = Nights.ROOTS;

    /** For the seals of one name. */
    private static final Comparator<StoredFile> BY_SERIAL =
            Comparator.comparing((StoredFile file) -> file.path().length()).thenComparing(StoredFile::path);

    private final Volume stored;
    private final HeldFiles held;
    private final SealedParts parts;

    private DeliveredNights(Volume stored, HeldFiles held) {
        this.stored = stored;
        this.held = held;
        this.parts = new SealedParts(stored);
    }

    /** The volume with the nights in it. A proxy routes even a method that is added later, by the path that it takes first. */
    static Volume over(Volume stored, HeldFiles held) {
        Volume nights = new DeliveredNights(stored, held);
        return Reflection.newProxy(Volume.class, (proxy, method, arguments) -> {
            boolean isOfNight = arguments != null && arguments[0] instanceof String path && path.startsWith(PREFIX);
            try {
                return method.invoke(isOfNight ? nights : stored, arguments);
            } catch (InvocationTargetException e) {
                throw e.getCause();
            }
        });
    }

    @Override
    public Source open(String path) throws IOException {
        BankSeal seal = sealAt(path);
        return new SealedSource(stored, seal, stampOf(seal), /* isProven= */ false);
    }

    @Override
    public Source openToHash(String path) throws IOException {
        BankSeal seal = sealAt(path);
        return new SealedSource(stored, seal, stampOf(seal), /* isProven= */ true);
    }

    /** It reads only the parts' tables, which are a two-thousandth of the file. */
    @Override
    public void storedChunkDigests(String path, DigestAction action) throws IOException {
        BankSeal seal = sealAt(path);
        for (int index = 0; index < seal.parts(); index++) {
            try (FramedPart part = FramedPart.open(stored, seal, index)) {
                action.accept(part.chunkDigests());
            }
        }
    }

    /** The digest that a receiver has found for a file of this listing, if the file is sealed and the store still has all of it. */
    static Optional<ManifestFile> asReceived(String root, StoredFile listed) {
        List<String> words =
                Splitter.on(' ').splitToList(Stamp.parse(listed.stamp()).version());
        return Nights.isRoot(root) && words.size() == 2 && words.get(0).equals(Long.toString(listed.lengthBytes()))
                ? Optional.of(ManifestFile.newBuilder()
                        .setPath(listed.path())
                        .setLengthBytes(listed.lengthBytes())
                        .setDigest(ByteString.fromHex(words.get(1)))
                        .build())
                : Optional.empty();
    }

    @Override
    public long lengthBytes(String path) throws IOException {
        return sealAt(path).content().getLengthBytes();
    }

    @Override
    public long presentBytes(String path) throws IOException {
        return lookUp(path, path).lengthBytes();
    }

    @Override
    public StoredFile lookUp(String path, String name) throws IOException {
        BankSeal seal = sealAt(path);
        return describe(name, seal, parts.presenceOf(seal), 0);
    }

    @Override
    public boolean lacksABlock(String path) throws IOException {
        return parts.presenceOf(sealAt(path)) == Presence.LACKING;
    }

    @Override
    public String originOf(String path) throws IOException {
        return stored.originOf(heldPathOf(sealAt(path)));
    }

    @Override
    public long modifiedEpochMillis(String path) throws IOException {
        return stored.modifiedEpochMillis(heldPathOf(sealAt(path)));
    }

    /** Those of the part in the middle of the range. */
    @Override
    public List<String> hosts(String path, long offsetBytes, long lengthBytes) throws IOException {
        BankSeal seal = sealAt(path);
        long index = (offsetBytes + lengthBytes / 2) / seal.content().getPartBytes();
        return index >= seal.parts()
                ? List.of()
                : stored.hosts(SealPaths.part(seal, (int) index), 0, seal.lengthOfPart((int) index));
    }

    @Override
    public List<StoredFile> list(String folder, FileListLimit limit) throws IOException {
        return list(folder, limit, /* allowsGaps= */ true);
    }

    @Override
    public List<StoredFile> listWithoutGaps(String folder, FileListLimit limit) throws IOException {
        return list(folder, limit, /* allowsGaps= */ false);
    }

    private List<StoredFile> list(String folder, FileListLimit limit, boolean allowsGaps) throws IOException {
        List<String> names = namesOf(folder);
        if (names.size() != 1) {
            return List.of();
        }
        String night = names.get(0);
        Map<String, StoredFile> latest = new TreeMap<>();
        for (StoredFile file : stored.list(SealPaths.held(night), limit)) {
            latest.merge(BankSeal.withoutSerial(file.path()), file, BinaryOperator.maxBy(BY_SERIAL));
        }
        List<StoredFile> files = new ArrayList<>();
        for (HeldFiles.Held found : held.examine(night, List.copyOf(latest.values()))) {
            StoredFile file = found.listed();
            String name = Nights.SEALED_BY + file.path();
            Optional<BankSeal> seal = found.seal();
            Presence presence = found.presence();
            if (!allowsGaps && presence == Presence.OUT_OF_REACH) {
                throw new OutOfReachException("no machine answers for some of " + file.path());
            }
            if (!allowsGaps && presence == Presence.LACKING) {
                throw new IllegalArgumentException(
                        "this site has lost some of " + file.path() + "; its bank mends that by delivering it again");
            }
            files.add(
                    seal.isEmpty()
                            ? new StoredFile(name, 0, file.modifiedEpochMillis(), "")
                            : describe(name, seal.get(), presence, file.modifiedEpochMillis()));
        }
        return files;
    }

    @Override
    public void forEachName(String folder, NameAction action) throws IOException {
        throw new IOException(folder + " is among the sealed deliveries, which are listed only as whole nights");
    }

    @Override
    public Sink create(String path) throws IOException {
        throw readOnly(path);
    }

    @Override
    public void move(String from, String to) throws IOException {
        throw readOnly(from);
    }

    @Override
    public void delete(String path) throws IOException {
        throw readOnly(path);
    }

    @Override
    public void close() {}

    /** Whatever is hashed is checked against the seal, so one seal always means the same bytes. */
    private static Stamp stampOf(BankSeal seal) {
        return new Stamp(
                Digests.hex(seal.digest()),
                seal.content().getLengthBytes() + " "
                        + Digests.hex(seal.content().getDigest()));
    }

    private static StoredFile describe(String name, BankSeal seal, Presence presence, long modifiedEpochMillis) {
        return new StoredFile(
                name,
                presence == Presence.WHOLE ? seal.content().getLengthBytes() : 0,
                modifiedEpochMillis,
                stampOf(seal).text(),
                /* isOpen= */ false,
                presence == Presence.OUT_OF_REACH);
    }

    private BankSeal sealAt(String path) throws IOException {
        List<String> names = namesOf(path);
        Optional<BankSeal> seal = names.size() == 3 && names.get(1).startsWith(Nights.SEALED_BY)
                ? held.sealAt(names.get(0), names.get(1).substring(Nights.SEALED_BY.length()) + "/" + names.get(2))
                : Optional.empty();
        return seal.orElseThrow(() -> new FileNotFoundException(path + " has not been delivered"));
    }

    /** The night, and what follows it. Empty if no night has such a name. */
    private static List<String> namesOf(String path) {
        List<String> names = Splitter.on('/').splitToList(path.substring(PREFIX.length()));
        return Nights.isValid(names.get(0)) ? names : List.of();
    }

    private static String heldPathOf(BankSeal seal) {
        return SealPaths.held(seal.content().getNight(), seal.path());
    }

    private static IOException readOnly(String path) {
        return new IOException(path + " is a sealed delivery, which only its bank can replace");
    }
}
