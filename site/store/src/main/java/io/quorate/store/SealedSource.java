package io.quorate.store;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.BankSeal;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Optional;

/** The uncompressed bytes of a sealed file. It keeps one part open, and one frame decoded. */
final class SealedSource implements Volume.Source {
    private final Volume volume;
    private final BankSeal seal;
    private final Stamp stamp;
    private final boolean isProven;
    private Optional<FramedPart> part = Optional.empty();
    private int partIndex;
    private byte[] frame = {};
    private long frameStart;
    private int frameLength;

    /** @param isProven whether every byte is checked against the seal, for a reader that has no digest of its own yet */
    SealedSource(Volume volume, BankSeal seal, Stamp stamp, boolean isProven) {
        this.volume = volume;
        this.seal = seal;
        this.stamp = stamp;
        this.isProven = isProven;
    }

    @Override
    public int read(long position, byte[] buffer, int offset, int length) throws IOException {
        int wanted = (int) Math.max(0, Math.min(length, seal.content().getLengthBytes() - position));
        for (int done = 0; done < wanted; ) {
            long next = position + done;
            if (next < frameStart || next >= frameStart + frameLength) {
                decodeFrameAt(next);
            }
            int skipped = (int) (next - frameStart);
            int step = Math.min(frameLength - skipped, wanted - done);
            System.arraycopy(frame, skipped, buffer, offset + done, step);
            done += step;
        }
        return wanted;
    }

    @Override
    public Optional<ByteString> chunkDigestsAtHand() throws IOException {
        return seal.parts() == 1 ? Optional.of(partAt(0).chunkDigests()) : Optional.empty();
    }

    private void decodeFrameAt(long position) throws IOException {
        frameLength = 0;
        int index = (int) (position / seal.content().getPartBytes());
        FramedPart open = partAt(index);
        if (frame.length < open.frameBytes()) {
            frame = new byte[open.frameBytes()];
        }
        int number = (int) ((position - seal.offsetOfPart(index)) / open.frameBytes());
        frameStart = seal.offsetOfPart(index) + (long) number * open.frameBytes();
        frameLength = open.readFrame(number, frame, isProven);
    }

    private FramedPart partAt(int index) throws IOException {
        if (part.isEmpty() || partIndex != index) {
            close();
            try {
                part = Optional.of(FramedPart.open(volume, seal, index));
            } catch (FileNotFoundException | NoSuchFileException missing) {
                throw new Volume.UnreadableException(missing);
            }
            partIndex = index;
        }
        return part.get();
    }

    /** Its parts were synced before the seal was held. */
    @Override
    public void sync() {}

    @Override
    public Stamp stamp() {
        return stamp;
    }

    @Override
    public void close() throws IOException {
        Optional<FramedPart> open = part;
        part = Optional.empty();
        if (open.isPresent()) {
            open.get().close();
        }
    }
}
