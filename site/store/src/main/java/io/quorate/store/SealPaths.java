package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Nights;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Optional;

/**
 * Where sealed files lie, under {@code quorate-seals}. No night's name starts with a dot.
 *
 * <pre>
 * NIGHT/parts/BANK/SEAL-LENGTH-PARTS/admitted   empty. The coordinator has charged the bank's quota
 *                                   /00000 ...  each a FramedPart, written by a receiver
 *                                   /joined     a receiver has found that they make up the file: each one's stored length (8)
 * NIGHT/held/BANK/NAME[~SERIAL]                 the Signed seal, which the coordinator has acknowledged
 * NIGHT/closing/BANK                            the coordinator has signed for a close: the payments of all such closes (8 each)
 * .sent/BANK/XX/DIGEST                          the text NIGHT/BANK/NAME[~SERIAL], of the file that has these payments
 * .receivers/SHA-256 OF HOST:PORT               that receiver's certificate
 * </pre>
 */
final class SealPaths {
    static final String ADMITTED = "admitted";
    static final String JOINED = "joined";

    /** More than the seal of a file of 16 GiB in 40 currencies. */
    private static final int USUAL_BYTES = 4_096;

    private SealPaths() {}

    static String partsOfBank(String night, String bank) {
        return night(night) + "/parts/" + bank;
    }

    static String folderOf(BankSeal seal) {
        return partsOfBank(seal.content().getNight(), seal.content().getBank()) + "/" + Digests.hex(seal.digest()) + "-"
                + seal.content().getLengthBytes() + "-" + seal.parts();
    }

    static String nameOfPart(int index) {
        return String.format(Locale.ROOT, "%05d", index);
    }

    static String part(BankSeal seal, int index) {
        checkArgument(index >= 0 && index < seal.parts(), "the seal has no part %s", index);
        return folderOf(seal) + "/" + nameOfPart(index);
    }

    static String held(String night) {
        return night(night) + "/held";
    }

    static String held(String night, String path) {
        return held(night) + "/" + StorePaths.checkRelative(path);
    }

    static String closing(String night, String bank) {
        return night(night) + "/closing/" + bank;
    }

    static String sent(BankSeal seal) {
        String digest = Digests.hex(seal.content().getDigest());
        return sentLike(seal.content().getBank(), digest) + "/" + digest;
    }

    /** The folder of the marks whose digests start like this one. */
    static String sentLike(String bank, String digest) {
        return StorePaths.SEALS + "/.sent/" + bank + "/" + digest.substring(0, 2);
    }

    static String receiver(String address) {
        return StorePaths.SEALS + "/.receivers/" + Digests.hex(Digests.sha256(ByteString.copyFromUtf8(address)));
    }

    static boolean exists(Volume volume, String path) throws IOException {
        try {
            return volume.lengthBytes(path) >= 0;
        } catch (FileNotFoundException | NoSuchFileException none) {
            return false;
        }
    }

    /** At most so many bytes of a small file. Empty if there is none, but never because its machines are silent. */
    static Optional<ByteString> read(Volume volume, String path, int maxBytes) throws IOException {
        return unlessLost(() -> volume.read(path, 0, (int) Math.min(maxBytes, volume.lengthBytes(path))));
    }

    /** The same for a file that is known to be there. It usually spares the call for its length. */
    static Optional<ByteString> readListed(Volume volume, String path, int maxBytes) throws IOException {
        Optional<ByteString> start = unlessLost(() -> volume.read(path, 0, Math.min(maxBytes, USUAL_BYTES)));
        return start.isPresent() && start.get().size() == USUAL_BYTES ? read(volume, path, maxBytes) : start;
    }

    private interface Read {
        ByteString get() throws IOException;
    }

    private static Optional<ByteString> unlessLost(Read read) throws IOException {
        try {
            return Optional.of(read.get());
        } catch (Volume.UnreadableException unreadable) {
            unreadable.requireLoss();
            return Optional.empty();
        } catch (FileNotFoundException | NoSuchFileException lost) {
            return Optional.empty();
        }
    }

    /** Returns once the file is durable. An equal one is left in place, but its writer may have died before it synced the name. */
    static void write(Volume volume, String path, ByteString content) throws IOException {
        if (isKnownToHave(volume, path, content)) {
            volume.syncNamesIn(path.substring(0, path.lastIndexOf('/')));
        } else {
            Draft.write(volume, path, content.toByteArray());
        }
    }

    /** As {@link #write}, but each folder is synced once for all. */
    static void writeAll(Volume volume, Map<String, ByteString> files) throws IOException {
        if (files.size() <= 1) {
            for (Map.Entry<String, ByteString> file : files.entrySet()) {
                write(volume, file.getKey(), file.getValue());
            }
            return;
        }
        SideBySide.map(files.keySet(), path -> {
            if (!isKnownToHave(volume, path, files.get(path))) {
                try (Draft draft = Draft.synced(volume, path, files.get(path).toByteArray())) {
                    draft.nameSyncedWithoutSync(path);
                }
            }
            return path;
        });
        volume.sync(List.of(), List.copyOf(files.keySet()));
    }

    private static boolean isKnownToHave(Volume volume, String path, ByteString content) throws IOException {
        try {
            return read(volume, path, content.size() + 1).equals(Optional.of(content));
        } catch (OutOfReachException silence) {
            return false;
        }
    }

    static String night(String night) {
        checkArgument(Nights.isValid(night), "a night's name is %s", Nights.RULE);
        return StorePaths.SEALS + "/" + night;
    }
}
