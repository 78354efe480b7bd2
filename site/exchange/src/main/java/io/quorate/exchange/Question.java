package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** What one exchange asks another. Its first byte says which it is. */
sealed interface Question permits Request, Question.ShareWanted, Question.OffersWanted {
    int LARGEST_BYTES = 16 << 10;

    byte CELLS = 0;
    byte SHARE = 1;
    byte OFFERS = 2;

    int bytes();

    void writeTo(ByteBuffer out);

    /** Answered with a {@link Listing} that counts the segments in these partitions. */
    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    record ShareWanted(long selection, long fingerprint, int[] partitions) implements Question {
        static final int MOST_PARTITIONS = 2048;

        @Override
        public int bytes() {
            return 1 + 2 * Long.BYTES + partitions.length * Integer.BYTES;
        }

        @Override
        public void writeTo(ByteBuffer out) {
            out.put(SHARE).putLong(selection).putLong(fingerprint);
            IntStream.of(partitions).forEach(out::putInt);
        }
    }

    /**
     * Answered with a {@link Offers.Lot} of a feed's outputs.
     *
     * @param after where the reader's last lot ended
     * @param fromDisk whether outputs that have left the memory are wanted too
     */
    record OffersWanted(long feed, long after, long enoughBytes, boolean fromDisk) implements Question {
        @Override
        public int bytes() {
            return 2 + 3 * Long.BYTES;
        }

        @Override
        public void writeTo(ByteBuffer out) {
            out.put(OFFERS).putLong(feed).putLong(after).putLong(enoughBytes).put((byte) (fromDisk ? 1 : 0));
        }
    }

    static Question readFrom(ByteBuffer in) {
        byte kind = in.get();
        if (kind == SHARE) {
            return new ShareWanted(in.getLong(), in.getLong(), Listing.readInts(in));
        }
        if (kind == OFFERS) {
            return new OffersWanted(in.getLong(), in.getLong(), in.getLong(), in.get() != 0);
        }
        checkArgument(kind == CELLS, "a question is of no known kind");
        return Request.readFrom(in);
    }
}
