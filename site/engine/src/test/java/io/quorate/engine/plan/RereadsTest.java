package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.DriverStatus;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * One machine's maps are made again, at a site of 100 one-core machines with 900 maps of 8.9 MB each. A block has one copy at its writer, and one
 * anywhere. As on HDFS, a reader without a copy gets any that is alive. A disk gives its readers a map's input in 150 ms between them, and a map takes 6 ms
 * from its records. Times are simulated.
 */
class RereadsTest {
    private static final int MACHINES = 100;
    private static final int MAPS = 900 * MACHINES;
    private static final int MAPS_IN_A_BLOCK = 15;
    private static final int STEP_MILLIS = 2;
    private static final String BAD = "m0";

    private final PaperSite site = new PaperSite(
            MACHINES,
            1,
            Specification.newBuilder()
                    .setMaps(MAPS)
                    .setSplitBytes(8_900 << 10)
                    .setStripes(6)
                    .addPartitions(667));

    private final Map<PaperSite.Run, String> disks = new HashMap<>();
    private final Map<PaperSite.Run, Double> millisDone = new HashMap<>();
    private Random random;
    private List<List<String>> hostsByBlock;
    private int mostReaders;

    /** Returns the bad machine's maps. */
    private List<Integer> scan(int seed) {
        random = new Random(seed);
        hostsByBlock = IntStream.range(0, MAPS / MAPS_IN_A_BLOCK)
                .mapToObj(block ->
                        List.of("m" + block % MACHINES, "m" + (block + 1 + random.nextInt(MACHINES - 1)) % MACHINES))
                .toList();
        Batching batching = site.job.batching();
        batching.located(Maps.toMap(batching.startLocating(site.mapsOf(0)), this::hostsOf));
        site.ask(site.mapsOf(0, 1, 2));
        site.finishAll();
        site.splitsRead.clear();
        return site.mapsOf(0).stream()
                .filter(map -> site.reported.get(map).equals(BAD))
                .toList();
    }

    private List<String> hostsOf(int map) {
        return hostsByBlock.get(map / MAPS_IN_A_BLOCK);
    }

    private String diskFor(PaperSite.Run run) {
        List<String> hosts = hostsOf(run.task());
        String own = run.assignment.machine().host();
        return hosts.contains(own) ? own : hosts.get(random.nextInt(hosts.size()));
    }

    private long millisUntilAllHasRun() {
        long startMillis = site.nowMillis;
        while (site.job.hasPendingTask()) {
            step();
            site.nowMillis += STEP_MILLIS;
            if (site.nowMillis % DriverStatus.HEARTBEAT_MILLIS == 0) {
                site.tick();
            }
        }
        return site.nowMillis - startMillis;
    }

    private void step() {
        Multiset<String> readers = HashMultiset.create();
        site.running.stream()
                .filter(run -> !run.readsSetAside())
                .forEach(run -> readers.add(disks.computeIfAbsent(run, this::diskFor)));
        mostReaders = Math.max(mostReaders, readers.count(BAD));
        for (PaperSite.Run run : List.copyOf(site.running)) {
            double share = run.readsSetAside() ? 1 : 1.0 / readers.count(disks.get(run));
            if (millisDone.merge(run, STEP_MILLIS * share, Double::sum) >= (run.readsSetAside() ? 6 : 150)) {
                millisDone.remove(run);
                disks.remove(run);
                site.running.remove(run);
                site.running.addFirst(run);
                site.finishNext();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void aQuarantinedMachinesDiskSetsNoPaceAndTheTakeoverNeedsNoSecondRead(int seed) {
        List<Integer> spoiled = scan(seed);
        site.planner.quarantine(List.of(BAD));
        site.ask(RunTasks.newBuilder().addAllTasks(spoiled).setAgain(true).addAvoidMachines(BAD));

        assertThat(millisUntilAllHasRun()).isLessThan(9_000);
        assertThat(mostReaders).isBetween(1, Locality.LEAST_REPEATS_AT_A_HOST);
        assertThat(site.splitsRead).containsAll(spoiled);

        site.splitsRead.clear();
        site.ask(site.mapsOf(3));
        assertThat(millisUntilAllHasRun()).isLessThan(7_000);
        assertThat(site.splitsRead).doesNotContainAnyElementsOf(spoiled);
    }

    /** The others' records take 5.4 s, and a host with three of its blocks needs 6.8 s more. */
    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void norDoesTheDiskOfOneWhoseRecordsATakeoverLacks(int seed) {
        scan(seed);
        site.lose(site.machines.get(0));
        site.ask(site.mapsOf(3));

        assertThat(millisUntilAllHasRun()).isLessThan(14_000);
        assertThat(mostReaders).isBetween(1, Locality.LEAST_REPEATS_AT_A_HOST);
    }
}
