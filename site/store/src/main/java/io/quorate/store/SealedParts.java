package io.quorate.store;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.primitives.Longs;
import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import java.io.Closeable;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.NoSuchFileException;
import java.security.MessageDigest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The bytes of sealed files, as a receiver takes them in. Any number of machines may work on one file, since the seal says what
 * each part must be. Nothing here uses the store's key. See {@link SealPaths}.
 */
public final class SealedParts {
    /** Several times a self-signed certificate. */
    private static final int MAX_CERTIFICATE_BYTES = 4_096;

    private final Volume volume;

    SealedParts(Volume volume) {
        this.volume = volume;
    }

    public boolean isAdmitted(BankSeal seal) throws IOException {
        return SealPaths.exists(volume, SealPaths.folderOf(seal) + "/" + SealPaths.ADMITTED);
    }

    /** Reads the whole part. */
    public boolean isIntact(BankSeal seal, int index) throws IOException {
        try (FramedPart part = FramedPart.open(volume, seal, index)) {
            byte[] plain = new byte[part.frameBytes()];
            for (int frame = 0; frame < part.frames(); frame++) {
                part.readFrame(frame, plain, /* isProven= */ true);
            }
            return true;
        } catch (FileNotFoundException | NoSuchFileException | Volume.UnreadableException lost) {
            return false;
        }
    }

    /** Stored frames from this one on, until they have so many bytes or the part ends. */
    public List<ByteString> framesOf(BankSeal seal, int index, int firstFrame, int leastBytes) throws IOException {
        try (FramedPart part = FramedPart.open(volume, seal, index)) {
            List<ByteString> frames = new ArrayList<>();
            for (int next = firstFrame, bytes = 0; next >= 0 && next < part.frames() && bytes < leastBytes; next++) {
                ByteString frame = part.storedFrame(next);
                frames.add(frame);
                bytes += frame.size();
            }
            return frames;
        }
    }

    public Intake receive(BankSeal seal, int index) throws IOException {
        return new Intake(seal, index);
    }

    /**
     * Notes that the parts make up the file, once all their names are durable. It reads only their tables.
     *
     * @throws WrongBytesException if the seal contradicts itself
     */
    public void join(BankSeal seal) throws IOException {
        MessageDigest file = Hasher.newSha256();
        ByteBuffer lengths = ByteBuffer.allocate(seal.parts() * Long.BYTES);
        for (int index = 0; index < seal.parts(); index++) {
            try (FramedPart part = FramedPart.open(volume, seal, index)) {
                file.update(part.chunkDigests().asReadOnlyByteBuffer());
            }
            lengths.putLong(volume.lengthBytes(SealPaths.part(seal, index)));
        }
        if (!ByteString.copyFrom(file.digest()).equals(seal.content().getDigest())) {
            throw new WrongBytesException("the parts of " + seal.path() + " do not have the digest in its seal");
        }
        // A part's writer may have died before it synced the name.
        volume.syncNamesIn(SealPaths.folderOf(seal));
        SealPaths.write(
                volume, SealPaths.folderOf(seal) + "/" + SealPaths.JOINED, ByteString.copyFrom(lengths.array()));
    }

    /** Takes and joins files of one frame each. */
    public void receiveWhole(Map<BankSeal, ByteString> frames) throws IOException {
        Map<String, ByteString> files = new ConcurrentHashMap<>();
        SideBySide.map(frames.keySet(), seal -> {
            long lengthBytes = seal.content().getLengthBytes();
            checkArgument(
                    lengthBytes > 0 && lengthBytes <= BankSeal.FRAME_BYTES, "%s is not of one frame", seal.path());
            byte[] frame = frames.get(seal).toByteArray();
            byte[] plain = new byte[(int) lengthBytes];
            if (!FramedPart.decode(frame, frame.length, plain, plain.length)) {
                throw mismatch(seal);
            }
            ByteString digests = BankSeal.chunkDigests(plain, 0, plain.length);
            ByteString digest = Digests.sha256(digests);
            if (!digest.equals(seal.digestOfPart(0))
                    || !digest.equals(seal.content().getDigest())) {
                throw mismatch(seal);
            }
            if (isIntact(seal, 0)) {
                join(seal);
            } else {
                ByteString part = frames.get(seal)
                        .concat(ByteString.copyFrom(FramedPart.tableOf(List.of(frame.length), digests)));
                files.put(SealPaths.part(seal, 0), part);
                files.put(
                        SealPaths.folderOf(seal) + "/" + SealPaths.JOINED,
                        ByteString.copyFrom(Longs.toByteArray(part.size())));
            }
            return seal;
        });
        SealPaths.writeAll(volume, files);
    }

    private static WrongBytesException mismatch(BankSeal seal) {
        return new WrongBytesException("the bytes sent for " + seal.path()
                + " are not those that were sealed; if the file has changed meanwhile, deliver it again");
    }

    public enum Presence {
        WHOLE,
        /** Nothing is known to be missing, but some machines that have it do not answer. */
        OUT_OF_REACH,
        LACKING
    }

    /** Whether the parts were joined, and the store still lists each with its length of then. It reads none of them. */
    public boolean isWhole(BankSeal seal) throws IOException {
        return presenceOf(seal) == Presence.WHOLE;
    }

    /** Reads a file that was just listed. */
    interface SmallFiles {
        Optional<ByteString> read(String path, StoredFile listed, int maxBytes) throws IOException;
    }

    Presence presenceOf(BankSeal seal) throws IOException {
        return presenceOf(
                seal,
                volume.list(SealPaths.folderOf(seal)),
                (path, listed, maxBytes) -> SealPaths.read(volume, path, maxBytes));
    }

    static Presence presenceOf(BankSeal seal, List<StoredFile> ofItsFolder, SmallFiles files) throws IOException {
        String folder = SealPaths.folderOf(seal);
        Map<String, StoredFile> listed = new HashMap<>();
        ofItsFolder.forEach(file -> listed.put(file.path(), file));
        StoredFile mark = listed.get(SealPaths.JOINED);
        Optional<ByteString> joined;
        try {
            joined = mark == null
                    ? Optional.empty()
                    : files.read(folder + "/" + SealPaths.JOINED, mark, seal.parts() * Long.BYTES);
        } catch (OutOfReachException silence) {
            return Presence.OUT_OF_REACH;
        }
        if (joined.isEmpty() || joined.get().size() != seal.parts() * Long.BYTES) {
            return Presence.LACKING;
        }
        ByteBuffer lengths = joined.get().asReadOnlyByteBuffer();
        Presence presence = Presence.WHOLE;
        for (int index = 0; index < seal.parts(); index++) {
            StoredFile part = listed.get(SealPaths.nameOfPart(index));
            long lengthBytes = lengths.getLong();
            if (part != null && part.isOutOfReach()) {
                presence = Presence.OUT_OF_REACH;
            } else if (part == null || part.lengthBytes() != lengthBytes) {
                return Presence.LACKING;
            }
        }
        return presence;
    }

    /** How a receiver tells its coordinator which key it has. */
    public void announceReceiver(String address, ByteString certificate) throws IOException {
        if (!certificateOfReceiver(address).equals(Optional.of(certificate))) {
            SealPaths.write(volume, SealPaths.receiver(address), certificate);
        }
    }

    public Optional<ByteString> certificateOfReceiver(String address) throws IOException {
        return SealPaths.read(volume, SealPaths.receiver(address), MAX_CERTIFICATE_BYTES);
    }

    /** A part on its way in. Closing it without {@link #finish} leaves the store as it was. Not thread-safe. */
    public final class Intake implements Closeable {
        private final BankSeal seal;
        private final int index;
        private final Draft draft;
        private final byte[] plain = new byte[BankSeal.FRAME_BYTES];
        private final List<Integer> frameLengths = new ArrayList<>();
        private final ByteString.Output chunkDigests = ByteString.newOutput();
        private int missingBytes;

        private Intake(BankSeal seal, int index) throws IOException {
            this.seal = seal;
            this.index = index;
            this.draft = new Draft(volume, SealPaths.part(seal, index));
            this.missingBytes = seal.lengthOfPart(index);
        }

        /** The frame is stored as it came, so a site never compresses. */
        public void add(byte[] frame) throws IOException {
            int length = Math.min(BankSeal.FRAME_BYTES, missingBytes);
            if (length == 0 || !FramedPart.decode(frame, frame.length, plain, length)) {
                throw mismatch(seal);
            }
            BankSeal.chunkDigests(plain, 0, length).writeTo(chunkDigests);
            draft.write(frame, 0, frame.length);
            frameLengths.add(frame.length);
            missingBytes -= length;
        }

        public void finish() throws IOException {
            ByteString digests = chunkDigests.toByteString();
            if (missingBytes > 0 || !Digests.sha256(digests).equals(seal.digestOfPart(index))) {
                throw mismatch(seal);
            }
            // Not every file system replaces a file in one step, so a good copy is left alone.
            if (!isIntact(seal, index)) {
                byte[] table = FramedPart.tableOf(frameLengths, digests);
                draft.write(table, 0, table.length);
                draft.name(SealPaths.part(seal, index));
            }
        }

        @Override
        public void close() throws IOException {
            draft.close();
        }
    }
}
