package io.quorate.kernel;

import static java.util.Objects.checkFromIndexSize;

import io.quorate.api.Bytes;
import io.quorate.api.BytesBuilder;
import io.quorate.api.PairWidth;
import io.quorate.api.Round;
import io.quorate.api.StripeKey;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;

/**
 * The context of a mapper in a job of several stripes. The mapper sees every line, exactly as it does without stripes,
 * and cannot tell which stripes are computed. Each pair goes to the stripe of its key, where it is collected, set aside
 * or dropped. So whatever the mapper remembers, all stripes together get the pairs of the unstriped job.
 */
final class DealingContext extends TaskContext {
    /** The blocks of six stripes stay in the second-level cache. */
    private final int BLOCK_BYTES = Knobs.deal * 1024;

    /** So many are dealt before any block is looked at. */
    private static final int DEALT_PAIRS = 256;

    private final StripeRanges ranges;
    private final StripeKey stripeKey;
    private final BytesBuilder scratch = new BytesBuilder();

    /** The stripe key may move the view that it is given. */
    private final Bytes keyView = new Bytes();

    // By stripe, which has one of the two at most.
    private final Collector[] collectors;
    private final SetAsideWriter[] writers;

    /**
     * By stripe, the pairs of batches that wait to be passed on. Which way a pair goes is then no branch to mispredict. The
     * block of a stripe that is set aside is its writer's next piece.
     */
    private final FrameBuilder[] blocks;

    private final StripeRanges.BatchSearch search;

    /** Has a list for each stripe, with room for {@link #DEALT_PAIRS}: where its pairs start in a batch. */
    private int[] lists = {};

    private final int[] listEnds;

    DealingContext(
            Task task,
            Round round,
            StripeRanges ranges,
            Map<Integer, Collector> mapped,
            Map<Integer, SetAsideWriter> setAside) {
        super(task);
        this.ranges = ranges;
        this.search = ranges.new BatchSearch();
        this.stripeKey = ranges.count() == 1 ? StripeKey.ITSELF : round.stripeKey();
        this.collectors = new Collector[ranges.count()];
        this.writers = new SetAsideWriter[ranges.count()];
        this.listEnds = new int[ranges.count()];
        this.blocks = new FrameBuilder[ranges.count()];
        Arrays.setAll(
                blocks,
                stripe -> setAside.containsKey(stripe) ? setAside.get(stripe).block() : new FrameBuilder(false));
        mapped.forEach((stripe, collector) -> collectors[stripe] = collector);
        setAside.forEach((stripe, writer) -> writers[stripe] = writer);
    }

    @Override
    public void emit(Bytes key, Bytes value) {
        checkSize(key, value);
        task.requireOpen();
        try {
            int stripe = ranges.stripeOf(stripeKey.of(keyView.viewPart(key, 0, key.length()), scratch.clear()));
            if (collectors[stripe] != null) {
                collectors[stripe].emit(key, value);
            } else if (writers[stripe] != null) {
                writers[stripe].add(key, value);
            }
        } catch (RuntimeException e) {
            // Only some scans meet this. A mapper that swallowed it could tell them apart.
            throw task.blame().insistOn(e);
        }
    }

    @Override
    public void emitAll(PairWidth width, long[] words, int pairs) {
        int keyBytes = Long.BYTES * width.keyWords();
        StripeKey place = stripeKey.equals(StripeKey.ITSELF) ? new StripeKey.Within(0, keyBytes) : stripeKey;
        if (!(place instanceof StripeKey.Within within && isOneOrTwoWords(within) && within.end() <= keyBytes)) {
            super.emitAll(width, words, pairs);
            return;
        }
        checkFromIndexSize(0, pairs, words.length / width.words());
        task.requireOpen();
        long[] stripes = search.stripesOf(
                words, within.start() / Long.BYTES, width.words(), pairs, within.end() - within.start());
        lists = lists.length > 0 ? lists : new int[blocks.length * DEALT_PAIRS];
        for (int first = 0; first < pairs; first += DEALT_PAIRS) {
            for (int stripe = 0; stripe < blocks.length; stripe++) {
                listEnds[stripe] = stripe * DEALT_PAIRS;
            }
            list(stripes, first, Math.min(pairs, first + DEALT_PAIRS), width.words(), lists, listEnds);
            for (int stripe = 0; stripe < blocks.length; stripe++) {
                if (collectors[stripe] != null || writers[stripe] != null) {
                    int from = stripe * DEALT_PAIRS;
                    blocks[stripe].addListed(width, words, lists, from, listEnds[stripe] - from);
                }
                if (blocks[stripe].length() >= BLOCK_BYTES) {
                    passOn(stripe);
                }
            }
        }
    }

    private static void list(long[] stripes, int from, int to, int pairWords, int[] lists, int[] ends) {
        for (int pair = from, first = from * pairWords; pair < to; pair++, first += pairWords) {
            lists[ends[(int) stripes[pair]]++] = first;
        }
    }

    private static boolean isOneOrTwoWords(StripeKey.Within within) {
        int bytes = within.end() - within.start();
        return within.start() % Long.BYTES == 0 && (bytes == Long.BYTES || bytes == 2 * Long.BYTES);
    }

    private void passOn(int stripe) {
        FrameBuilder block = blocks[stripe];

        try {
            if (collectors[stripe] != null) {
                collectors[stripe].emitBlock(block);
            } else if (writers[stripe] != null) {
                writers[stripe].sendIfFull();
            }
        } catch (RuntimeException e) {
            throw task.blame().insistOn(e);
        } catch (VirtualMachineError e) {
            throw task.blame().onMachine(e);
        } finally {
            if (writers[stripe] == null) {
                block.truncate(0);
            }
        }
    }

    /** Returns the stripes that were set aside whole. */
    List<Integer> finish() throws IOException, JobFailure {
        task.blame().run(() -> IntStream.range(0, blocks.length).forEach(this::passOn));
        List<Integer> whole = new ArrayList<>();
        for (int stripe = 0; stripe < ranges.count(); stripe++) {
            // Every scan counts the same, so only one stripe may report it. The sites give the last the room.
            SortedMap<String, Long> counters = stripe == ranges.count() - 1 ? counters() : new TreeMap<>();
            if (collectors[stripe] != null) {
                collectors[stripe].count(counters);
            } else if (writers[stripe] != null
                    && writers[stripe].finish(
                            new ScanSummary(counters, Optional.ofNullable(task.lines), task.reusableWith))) {
                whole.add(stripe);
            }
        }
        return whole;
    }
}
