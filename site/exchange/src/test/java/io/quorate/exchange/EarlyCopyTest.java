package io.quorate.exchange;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Lists;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.quorate.exchange.Site.Written;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.Future;
import net.jqwik.api.ForAll;
import net.jqwik.api.Property;
import net.jqwik.api.ShrinkingMode;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EarlyCopyTest {
    private static final long FEED = 7;

    private Site site;

    @BeforeEach
    void start(@TempDir Path folder) {
        site = new Site(folder);
    }

    @AfterEach
    void stop() {
        site.close();
    }

    private static List<Written> offer(Exchange holder, long feed, int firstTask, int count, int frameBytes)
            throws IOException {
        List<Written> outputs = new ArrayList<>();
        for (int task = firstTask; task < firstTask + count; task++) {
            outputs.add(Written.even(task, 4, frameBytes).to(holder, Kind.LIVE));
            holder.offer(feed, outputs.get(outputs.size() - 1).id());
        }
        return outputs;
    }

    private static CopyPlan.Feed feed(long id, int first, int end) {
        BitSet partitions = new BitSet();
        partitions.set(first, end);
        return new CopyPlan.Feed(id, partitions, false);
    }

    private static void copy(Exchange reader, Holder holder, int outputs) throws Exception {
        reader.copyEarly(new CopyPlan(List.of(holder), List.of(feed(FEED, 0, 4))));
        Site.await(() -> reader.copied().get(FEED) == outputs);
    }

    private static Pull.Taken pull(Exchange reader, Holding holding, List<Written> outputs, int partition)
            throws IOException {
        Pull pull = reader.pull(List.of(holding), partition, partition + 1);
        Site.assertGives(pull, outputs, partition, partition + 1);
        return pull.taken();
    }

    /** The shares name some of the copied outputs, some under other numbers, and others that came later. Other attempts have the same tasks. */
    @Property(tries = 40, shrinking = ShrinkingMode.OFF)
    void aPullGivesTheSameWithCopiesAsWithout(@ForAll long seed) throws Exception {
        Random random = new Random(seed);
        Path folder = Files.createTempDirectory("exchange");
        try (Site own = new Site(folder)) {
            own.budgetBytes = 256 << 20;
            own.limits = new Gather.Limits(4096 << random.nextInt(9), 1 << random.nextInt(25));
            int partitions = 1 + random.nextInt(6);
            Exchange plain = own.start("plain");
            List<Exchange> holders = List.of(own.start("a"), own.start("b"), own.start("c"));
            Exchange reader = holders.get(0);
            List<Map<OutputId, Integer>> shares = List.of(new HashMap<>(), new HashMap<>(), new HashMap<>());
            boolean renumbers = random.nextBoolean();
            int namedIn4 = 1 + random.nextInt(4);
            int offered = 0;
            for (int task = 0, tasks = 1 + random.nextInt(20); task < tasks; task++) {
                for (int attempt = random.nextInt(4) / 3; attempt >= 0; attempt--) {
                    Written shape = Written.random(random, task, partitions, random.nextInt(8) == 0 ? 300_000 : 600);
                    int holder = random.nextInt(3);
                    Written output = new Written(new OutputId(attempt, task), task, shape.slices(), shape.pieces())
                            .to(holders.get(holder), Kind.LIVE);
                    if (random.nextInt(4) < namedIn4 && holder > 0) {
                        holders.get(holder).offer(FEED, output.id());
                        offered++;
                    }
                    if (attempt == 0 && random.nextInt(4) < namedIn4) {
                        shares.get(holder).put(output.id(), renumbers ? 100 - task : task);
                    }
                }
            }
            BitSet home = BitSet.valueOf(new long[] {1 + random.nextInt((1 << partitions) - 1)});
            reader.copyEarly(new CopyPlan(
                    Lists.transform(holders, Exchange::holder), List.of(new CopyPlan.Feed(FEED, home, false))));
            int all = offered;
            Site.await(() -> reader.copied().get(FEED) == all);

            List<Holding> holdings = new ArrayList<>();
            for (int holder = 0; holder < 3; holder++) {
                holdings.add(own.holding(holders.get(holder).holder(), new Share(shares.get(holder))));
            }
            for (int partition = 0; partition < partitions; partition++) {
                try (Pull with = reader.pull(holdings, partition, partition + 1);
                        Pull without = plain.pull(holdings, partition, partition + 1)) {
                    assertThat(Site.read(with, partition)).isEqualTo(Site.read(without, partition));
                }
            }
        } finally {
            MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
        }
    }

    @Test
    void aHolderIsAskedOnceForItsShareAndThenOnlyForWhatWasNotCopied() throws Exception {
        Exchange holder = site.start("holder");
        Exchange reader = site.start("reader");
        List<Written> outputs = offer(holder, FEED, 0, 10, 1000);
        copy(reader, holder.holder(), 10);
        long requests = holder.usage().servedRequests();

        Holding copied = site.holding(holder.holder(), outputs);
        for (int partition = 0; partition < 4; partition++) {
            assertThat(pull(reader, copied, outputs, partition)).isEqualTo(new Pull.Taken(10_000, 0, 0, 0));
        }
        assertThat(holder.usage().servedRequests()).isEqualTo(requests + 1);

        // The third map has run again, and its first attempt is still in the copy.
        outputs.set(
                2, new Written(new OutputId(2, 2), 2, 1, Written.even(2, 4, 900).pieces()).to(holder, Kind.LIVE));
        Pull.Taken taken = pull(reader, site.holding(holder.holder(), outputs), outputs, 0);
        assertThat(taken.copyBytes()).isEqualTo(9_000);
        assertThat(taken.remoteBytes()).isBetween(900L, 1000L);
    }

    @Test
    void aFeedIsFollowedWhileItGrowsAndItsCopiesGoWithIt() throws Exception {
        Exchange holder = site.start("holder");
        Exchange reader = site.start("reader");
        reader.copyEarly(new CopyPlan(
                List.of(holder.holder()),
                List.of(new CopyPlan.Feed(FEED, feed(FEED, 1, 3).partitions(), true))));
        for (int task = 0; task < 2; task++) {
            offer(holder, FEED, task, 1, 1000);
            int offered = task + 1;
            Site.await(() -> reader.copied().get(FEED) == offered);
        }
        assertThat(reader.usage().memoryBytes()).isPositive();

        reader.copyEarly(CopyPlan.NONE);

        assertThat(reader.usage().memoryBytes()).isZero();
    }

    @Test
    void copiesThatAPullReadsOutlastTheirFeed() throws Exception {
        Exchange holder = site.start("holder");
        Exchange reader = site.start("reader");
        List<Written> outputs = offer(holder, FEED, 0, 10, 1000);
        copy(reader, holder.holder(), 10);
        Pull pull = reader.pull(List.of(site.holding(holder.holder(), outputs)), 0, 1);

        reader.copyEarly(CopyPlan.NONE);
        offer(reader, FEED, 20, 10, 1000);

        Site.assertGives(pull, outputs, 0, 1);
        reader.delete(any -> true);
        assertThat(reader.usage().memoryBytes()).isZero();
    }

    @Test
    void aFlippedBitInACopyEndsOnePullAndTheNextAsksTheHolder() throws Exception {
        Exchange holder = site.start("holder");
        List<Written> outputs = offer(holder, FEED, 0, 2, 3);
        Holding holding = site.holding(holder.holder(), outputs);
        MachineExchange reader = (MachineExchange) site.start("reader");
        for (int bit = 0; bit < 8 * (2 * (EarlyCopy.FRAME_HEADER_BYTES + 3) + Integer.BYTES); bit += 3) {
            copy(reader, holder.holder(), 2);
            byte[] one = new byte[1];
            int[] firstPage = {0};
            reader.store.arena.read(firstPage, bit / 8, one, 0, 1);
            one[0] ^= (byte) (1 << (bit % 8));
            reader.store.arena.write(firstPage, bit / 8, one, 0, 1);

            assertThatThrownBy(() -> pull(reader, holding, outputs, 0)).isInstanceOf(Pull.Incomplete.class);
            assertThat(pull(reader, holding, outputs, 0).copyBytes()).isZero();
            reader.copyEarly(CopyPlan.NONE);
        }
    }

    /** An index that is sound, but lacks a place, stands for any mistake that all sites would make alike. */
    @Test
    void aSegmentThatVanishesOnAnyPathIsMissed() throws Exception {
        MachineExchange holder = (MachineExchange) site.start("holder");
        Exchange reader = site.start("reader");
        List<Written> outputs = offer(holder, FEED, 0, 3, 10);
        Output victim = holder.store.find(outputs.get(1).id());
        PlaceIndex.Builder lacking = new PlaceIndex.Builder();
        for (int partition = 1; partition < 4; partition++) {
            lacking.add(Places.first(partition), partition * 14L);
        }
        victim.memory = new Body.InMemory(victim.memory.pages(), lacking.build(victim.bytes));
        Holding holding = site.holding(holder.holder(), outputs);
        Site.Step remote = () -> pull(reader, holding, outputs, 0);

        assertThatThrownBy(remote::run).hasMessage("2 segments came, but 3 were written");
        assertThatThrownBy(() -> pull(holder, holding, outputs, 0)).hasMessage("2 segments came, but 3 were written");
        copy(reader, holder.holder(), 3);
        assertThat(pull(reader, holding, outputs, 1).copyBytes()).isEqualTo(30);
        assertThatThrownBy(remote::run).hasMessage("2 segments came, but 3 were written");
    }

    @Test
    void copiedOutputsLeaveTheMemoryBeforeSetAsideRecords() throws Exception {
        MachineExchange holder = (MachineExchange) site.start("holder");
        Written records = Written.even(100, 4, 500_000).to(holder, Kind.SET_ASIDE);
        List<Written> outputs = offer(holder, FEED, 0, 4, 250_000);
        copy(site.start("reader"), holder.holder(), 4);

        offer(holder, FEED + 1, 10, 3, 250_000);

        Site.await(() -> holder.store.find(outputs.get(0).id()).disk != null);
        assertThat(holder.store.find(records.id()).disk).isNull();
    }

    @Test
    void copiesTakeOnlySpareMemoryAndGiveItToAnotherFeedsOutputs() throws Exception {
        site.budgetBytes = 64 << 20;
        Exchange holder = site.start("holder");
        List<Written> outputs = offer(holder, FEED, 0, 20, 250_000);
        site.budgetBytes = 8 << 20;
        Exchange reader = site.start("reader");
        reader.copyEarly(new CopyPlan(List.of(holder.holder()), List.of(feed(FEED, 0, 4))));
        Site.await(() -> reader.copied().get(FEED) == 6);
        assertThat(pull(reader, site.holding(holder.holder(), outputs), outputs, 0)
                        .copyBytes())
                .isEqualTo(6 * 250_000);

        // It is not asked again, as if it were slow.
        reader.copyEarly(new CopyPlan(List.of(), List.of(feed(FEED, 0, 4))));
        List<Written> own = offer(reader, FEED + 1, 30, 6, 250_000);

        assertThat(reader.copied().get(FEED)).isZero();
        assertThat(reader.usage().spilledBytes()).isZero();
        Site.assertHolds(reader, own, 4);
    }

    @Test
    void copiesThatHaveBeenReadGoBeforeAnythingIsSpilled() throws Exception {
        Exchange holder = site.start("holder");
        Exchange reader = site.start("reader");
        List<Written> outputs = offer(holder, FEED, 0, 3, 250_000);
        copy(reader, holder.holder(), 3);
        for (int partition = 0; partition < 4; partition++) {
            assertThat(pull(reader, site.holding(holder.holder(), outputs), outputs, partition)
                            .remoteBytes())
                    .isZero();
        }

        for (int task = 10; task < 16; task++) {
            Written.even(task, 4, 250_000).to(reader, Kind.KEPT);
        }

        assertThat(reader.copied().get(FEED)).isZero();
        assertThat(reader.usage().spilledBytes()).isZero();
    }

    @Test
    void aSilentHolderHoldsNoOtherUpAndAPullNamesIt() throws Exception {
        Exchange silent = site.start("silent");
        Exchange sound = site.start("sound");
        Exchange reader = site.start("reader");
        try (Relay relay = new Relay(silent.holder())) {
            List<Written> outputs = offer(silent, FEED, 0, 2, 1000);
            copy(reader, relay.holder(), 2);
            relay.stallAfterBytes = 0;
            offer(sound, FEED + 2, 10, 3, 1000);

            reader.copyEarly(new CopyPlan(
                    List.of(relay.holder(), sound.holder()), List.of(feed(FEED, 0, 4), feed(FEED + 2, 0, 4))));
            Site.await(() -> reader.copied().get(FEED + 2) == 3);

            Pull pull = reader.pull(List.of(site.holding(relay.holder(), outputs)), 0, 1);
            Future<?> reading = Site.inBackground(() -> pull.next(0));
            Site.await(() -> !pull.waits().isEmpty());
            assertThat(pull.waits()).map(Pull.Wait::holder).containsExactly(relay.holder());
            pull.close();
            assertThatThrownBy(reading::get).hasCauseInstanceOf(InterruptedIOException.class);
        }
    }
}
