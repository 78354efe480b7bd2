package io.quorate.engine.shuffle;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufInputStream;
import io.quorate.engine.shuffle.BlockStore.Block;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * The small blocks that one machine holds for one partition, from a range of bundles, sent as one. A message
 * costs far more than a few kilobytes do. A holder may leave any block out, and the reader then asks for it alone.
 *
 * <pre>| bundle (8) | length (4) | block | ...</pre>
 *
 * Nothing here needs a checksum: each block's framing covers its name and its end.
 *
 * @param longestBlockBytes a power of two; longer blocks are left out
 */
public record Sheaf(int job, long firstBundle, long lastBundle, int index, int longestBlockBytes) {
    static final int HEADER_BYTES = Long.BYTES + Integer.BYTES;

    // A reader allows for four times the mean block. Above a mean of about 100 KB, the copy costs what a message does.
    private static final long LONGEST_ALLOWANCE_BYTES = 512 * 1024;

    // A sheaf travels under a number that no bundle has: | 0 1 | log2 of the longest (6) | span (20) | first (36) |
    private static final long MARK = 1L << 62;
    private static final int FIRST_BITS = 36;
    private static final int SPAN_BITS = 20;

    /** Empty if these blocks, of one job and partition, are better fetched one by one. */
    public static Optional<Sheaf> of(List<BlockName> names, long allowanceBytes) {
        LongSummaryStatistics bundles =
                names.stream().mapToLong(BlockName::bundle).summaryStatistics();
        if (names.size() < 2
                || allowanceBytes < 1
                || allowanceBytes > LONGEST_ALLOWANCE_BYTES
                || bundles.getMin() >>> FIRST_BITS != 0
                || (bundles.getMax() - bundles.getMin()) >>> SPAN_BITS != 0) {
            return Optional.empty();
        }
        BlockName any = names.get(0);
        int longest = Integer.highestOneBit((int) allowanceBytes);
        return Optional.of(new Sheaf(any.job(), bundles.getMin(), bundles.getMax(), any.index(), longest));
    }

    /** Empty if the name is an ordinary block's. */
    public static Optional<Sheaf> named(BlockName name) {
        long number = name.bundle();
        if (number < MARK) {
            return Optional.empty();
        }
        long first = number & ((1L << FIRST_BITS) - 1);
        long span = (number >>> FIRST_BITS) & ((1L << SPAN_BITS) - 1);
        int longest = 1 << (int) ((number - MARK) >>> (FIRST_BITS + SPAN_BITS));
        return Optional.of(new Sheaf(name.job(), first, first + span, name.index(), longest));
    }

    public BlockName name() {
        long exponent = Integer.numberOfTrailingZeros(longestBlockBytes);
        long number =
                MARK | exponent << (FIRST_BITS + SPAN_BITS) | (lastBundle - firstBundle) << FIRST_BITS | firstBundle;
        return new BlockName(job, number, index);
    }

    /**
     * Those of the wanted blocks that are in what a holder sent, as far as it makes sense. They are views, each of
     * which holds on to the bytes until it is closed.
     */
    public Map<BlockName, Block> untie(ByteBuf rest, Collection<BlockName> wanted) {
        Map<BlockName, Block> blocks = new HashMap<>();
        Set<BlockName> missing = new HashSet<>(wanted);
        while (rest.readableBytes() >= HEADER_BYTES) {
            BlockName name = new BlockName(job, rest.readLong(), index);
            int length = rest.readInt();
            if (length < 0 || length > rest.readableBytes()) {
                break;
            }
            ByteBuf block = rest.readSlice(length);
            if (missing.remove(name)) {
                blocks.put(name, new Block(length, new ByteBufInputStream(block.retain(), true)));
            }
        }
        return blocks;
    }
}
