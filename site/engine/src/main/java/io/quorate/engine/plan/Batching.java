package io.quorate.engine.plan;

import static com.google.common.math.IntMath.divide;
import static java.math.RoundingMode.CEILING;
import static java.util.Comparator.comparingInt;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Lists;
import com.google.common.collect.Multiset;
import com.google.common.primitives.Ints;
import io.quorate.engine.model.MachineInfo;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.IntFunction;
import java.util.stream.Collectors;

/**
 * Cuts one job's maps into batches. Every batch costs messages, so there should be few. But a batch runs on
 * one machine, so its splits should lie on one host, and the last batches should be short, so that all cores finish together.
 */
public final class Batching {
    /** Keeps an assignment small. */
    private static final int MOST_MAPS = 1024;

    /** Blocks that come from so much input are large enough. Longer batches would only hold more output in memory. */
    private static final long INPUT_BYTES_FOR_EACH_BLOCK = 512 * 1024;

    /** Sites run their maps in orders that differ by one batch's time. That must stay well under a peer's allowance. */
    private static final int LEAST_BATCHES_FOR_EACH_CORE = 8;

    /** A stage's first batches are at most so many times as large as its last. */
    private static final int FIRST_TO_LAST = 8;

    /** Two to three seconds. No small task waits longer behind the others of its batch. */
    private static final int LEAST_SLOW_TICKS = 6;

    /** Half of what a core gets from a disk of 1 GB/s that sixteen share, if it also writes a third as much. */
    private static final long SLOW_BYTES_PER_TICK = 12 << 20;

    private static final long LEAST_LARGE_MAP_BYTES = 32 << 20;

    /** A larger batch of small maps would often count as slow on a sound machine, and its whole stage be withdrawn. */
    private static final long MOST_BYTES_OF_SMALL_MAPS = 128 << 20;

    /** Sites whose splits lie on different hosts run their maps in different orders. Short batches keep those orders close. */
    private static final int MOST_LOCATED_MAPS = 12;

    private static final int FEW_MAPS = 4;

    /** A core makes the maps of so much input in about a second, from one stripe's set-aside records. */
    private static final long INPUT_BYTES_OF_A_TIED_BATCH = 1L << 30;

    /** A third of a second of a slow disk. */
    private static final long INPUT_BYTES_OF_A_SHORT_BATCH = 20 << 20;

    /** HDFS's default. */
    private static final long USUAL_BLOCK_BYTES = 128 << 20;

    /** A few blocks of small splits. */
    private static final int FIRST_MAPS_FOR_EACH_CORE = 64;

    private final boolean followsBlocks;
    private final long mapBytes;
    private final long wantedBytes;
    private final Map<Integer, List<String>> hostsByMap = new HashMap<>();
    private final BitSet lookedUp = new BitSet();
    private final BitSet awaited = new BitSet();

    /** Those that were not expected to read their input, and so have not been looked up. */
    private final BitSet postponed = new BitSet();

    /** By host, the maps that have their home there, of those that were looked up together. */
    private final Multiset<String> shares = HashMultiset.create();

    private boolean sharesAreComplete;

    private final List<Integer> due = new ArrayList<>();
    private int mostMaps;
    private boolean hadFirstWave;

    Batching(Specification job) {
        this(job, false);
    }

    /** @param preparing no peer compares the order of its maps, so a batch may be a whole block, which each of its hosts can then run */
    Batching(Specification job, boolean preparing) {
        followsBlocks = preparing;
        mapBytes =
                job.getMapBytes() != 0 ? job.getMapBytes() : job.getSplitBytes() * Math.max(1, job.getSplitsPerMap());
        wantedBytes = INPUT_BYTES_FOR_EACH_BLOCK * job.getPartitions(0) * Math.max(1, job.getStripes());
        sizeFor(mapBytes);
    }

    /** Call it before any batch is cut. The maps of small files are far smaller than a split. */
    void sizeFor(long meanMapBytes) {
        long bytes =
                meanMapBytes < LEAST_LARGE_MAP_BYTES ? Math.min(wantedBytes, MOST_BYTES_OF_SMALL_MAPS) : wantedBytes;
        mostMaps = (int) Math.min(MOST_MAPS, 1 + bytes / Math.max(1, meanMapBytes));
    }

    /**
     * After so many ticks a run is slow. Large maps take seconds each where a disk sets the pace, and shrinking their
     * batches would only give that disk smaller blocks. So their runs may take twice as long as the maps so far suggest,
     * unless even a busy disk would be faster.
     */
    long slowTicks(OptionalLong meanMapTicks) {
        long byDisk = mapBytes < LEAST_LARGE_MAP_BYTES ? 0 : mapBytes / SLOW_BYTES_PER_TICK;
        return Math.max(LEAST_SLOW_TICKS, mostMaps * Math.min(byDisk, 2 * meanMapTicks.orElse(byDisk)));
    }

    /** Returns those of the maps whose hosts have not been looked up yet. Each waits until {@link #located} names it. */
    public List<Integer> startLocating(List<Integer> maps) {
        List<Integer> unknown = maps.stream().filter(map -> !lookedUp.get(map)).toList();
        unknown.forEach(lookedUp::set);
        unknown.forEach(awaited::set);
        return unknown;
    }

    /** These may have a kept output or set-aside records. They are looked up only if they must read their input after all. */
    public void postponeLocating(List<Integer> maps) {
        maps.forEach(postponed::set);
    }

    /** The map is about to read its input. Returns whether it must first wait for its hosts. */
    boolean locateIfPostponed(int map) {
        if (postponed.get(map) && !lookedUp.get(map)) {
            due.addAll(startLocating(List.of(map)));
        }
        return awaitsHosts(map);
    }

    /** The postponed maps that now wait for {@link #located}. */
    public List<Integer> takeDue() {
        List<Integer> taken = List.copyOf(due);
        due.clear();
        return taken;
    }

    /** A map without hosts runs anywhere. */
    public void located(Map<Integer, List<String>> hosts) {
        hostsByMap.putAll(hosts);
        stopAwaiting(hosts.keySet());
    }

    public void stopAwaiting(Collection<Integer> maps) {
        maps.forEach(awaited::clear);
    }

    /** True once, when so many maps have been located that every core will find some at its own host. */
    boolean takeFirstWave(int cores) {
        boolean isDue = !hadFirstWave && hostsByMap.size() >= (long) FIRST_MAPS_FOR_EACH_CORE * cores;
        hadFirstWave |= isDue;
        return isDue;
    }

    boolean isLocating() {
        return !awaited.isEmpty();
    }

    boolean awaitsHosts(int map) {
        return awaited.get(map);
    }

    /** The hosts that have all of the batch's splits. */
    List<String> hostsOf(List<Integer> batch) {
        List<String> common = new ArrayList<>(hostsOf(batch.get(0)));
        batch.forEach(map -> common.retainAll(hostsOf(map)));
        return common;
    }

    private List<String> hostsOf(int map) {
        return hostsByMap.getOrDefault(map, List.of());
    }

    /**
     * The maps are in ascending order, as are those of each batch, and the batches by their first map. Those that are still being located
     * will follow them, so a slow store makes no batch short.
     */
    List<List<Integer>> cut(List<Integer> maps, int cores) {
        return cut(
                maps,
                awaited.cardinality(),
                cores,
                hostsByMap.isEmpty() ? mostMaps : Math.min(mostMaps, (followsBlocks ? 2 : 1) * MOST_LOCATED_MAPS),
                homesOf(maps)::get,
                FIRST_TO_LAST);
    }

    /**
     * A batch is local only at its home, so the hosts need equal shares. Each map goes to the one of its hosts that has the
     * fewest so far, but the small splits of one block stay together.
     */
    private Map<Integer, String> homesOf(List<Integer> maps) {
        Map<Integer, String> homes = new HashMap<>();
        if (sharesAreComplete) {
            shares.clear();
        }
        sharesAreComplete = !isLocating();
        List<String> hosts = List.of();
        String home = "";
        for (int map : maps) {
            if (!hosts.equals(hostsOf(map))) {
                hosts = hostsOf(map);
                home = hosts.stream().min(comparingInt(shares::count)).orElse("");
            }
            shares.add(home);
            homes.put(map, home);
        }
        return homes;
    }

    /**
     * A small map that reads set-aside records costs less than a batch's messages do, and even large ones go a few at a time. Batches shrink
     * only where a holder has several cores to share them.
     */
    List<List<Integer>> cutAtHolders(Map<Integer, MachineInfo> holders, int cores) {
        boolean shrinks = holders.values().stream().anyMatch(holder -> holder.cores() > 1);
        return cut(
                List.copyOf(holders.keySet()),
                0,
                cores,
                mostTiedMaps(),
                map -> holders.get(map).executor(),
                shrinks ? FIRST_TO_LAST : 1);
    }

    int mostTiedMaps() {
        return Math.max(mostMaps, mapBytes < LEAST_LARGE_MAP_BYTES ? mapsIn(INPUT_BYTES_OF_A_TIED_BATCH) : FEW_MAPS);
    }

    /** Into runs of maps that have the same hosts, and that end soon even if they read their input. */
    List<List<Integer>> cutShort(List<Integer> maps) {
        return maps.stream()
                .collect(Collectors.groupingBy(this::hostsOf, LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .flatMap(alike -> Lists.partition(alike, mapsIn(INPUT_BYTES_OF_A_SHORT_BATCH)).stream())
                .map(List::copyOf)
                .toList();
    }

    private int mapsIn(long inputBytes) {
        return (int) Math.max(1, Math.min(MOST_MAPS, inputBytes / Math.max(1, mapBytes)));
    }

    /** Then the store names the host that has most of a map, and not those that have a block of it. */
    boolean mapsSpanBlocks() {
        return mapBytes > USUAL_BLOCK_BYTES;
    }

    /** Of one map, at most. */
    long ticksToReadInput() {
        return mapBytes / SLOW_BYTES_PER_TICK;
    }

    /** The maps of a batch have the same home. */
    private List<List<Integer>> cut(
            List<Integer> maps, int toFollow, int cores, int limit, IntFunction<String> homeOf, int firstToLast) {
        int left = maps.size() + toFollow;
        int most = Math.min(limit, divide(left, LEAST_BATCHES_FOR_EACH_CORE * cores, CEILING));
        int least = divide(most, firstToLast, CEILING);
        List<List<Integer>> batches = new ArrayList<>();
        Map<String, List<Integer>> openByHost = new HashMap<>();
        for (int map : maps) {
            String host = homeOf.apply(map);
            List<Integer> batch = openByHost.get(host);
            int size = Ints.constrainToRange(left / (2 * cores), least, most);
            if (batch == null
                    || batch.size() >= size
                    || (followsBlocks
                            && 2 * batch.size() >= size
                            && !hostsOf(map).equals(hostsOf(batch.get(0))))) {
                batch = new ArrayList<>();
                openByHost.put(host, batch);
                batches.add(batch);
            }
            batch.add(map);
            left--;
        }
        return batches.stream().map(List::copyOf).toList();
    }
}
