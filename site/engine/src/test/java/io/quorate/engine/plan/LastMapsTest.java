package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.quorate.engine.model.DriverStatus;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.function.Function;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A site of 20 machines of four cores, with maps of the target's size. They take about 10 s, and on one machine 30. Times are simulated. */
class LastMapsTest {
    private static final int MACHINES = 20;
    private static final int CORES = 4;
    private static final int MAP_MILLIS = 10_000;
    private static final double USUAL_CORES = (MACHINES - 2 / 3.0) * CORES;

    private PaperSite site;

    private long scan(int maps) {
        return scan(maps, map -> List.of());
    }

    private long scan(int maps, Function<Integer, List<String>> hosts) {
        site = new PaperSite(
                MACHINES,
                CORES,
                Specification.newBuilder()
                        .setMaps(maps)
                        .setSplitBytes(667_000_000)
                        .addPartitions(4_000));
        site.job.batching().located(Maps.toMap(site.mapsOf(0), hosts::apply));
        site.ask(site.mapsOf(0));
        return millisUntilAllHasRun();
    }

    private long millisUntilAllHasRun() {
        long startMillis = site.nowMillis;
        while (site.job.hasPendingTask()) {
            site.nowMillis += DriverStatus.HEARTBEAT_MILLIS;
            for (PaperSite.Run run : List.copyOf(site.running)) {
                int slowness = run.assignment.machine().name().equals("m0") ? 3 : 1;
                if (site.nowMillis >= run.taskBeganMillis + slowness * (MAP_MILLIS + 500L * (run.task() % 5 - 2))) {
                    site.running.remove(run);
                    site.running.addFirst(run);
                    site.finishNext();
                }
            }
            site.tick();
        }
        return site.nowMillis - startMillis;
    }

    @ParameterizedTest
    @ValueSource(ints = {1_640, 1_680, 1_720, 1_760, 1_800, 1_840})
    void theScanEndsWithinAMapOfItsEvenShare(int maps) {
        assertThat(scan(maps)).isLessThanOrEqualTo((long) (maps * MAP_MILLIS / USUAL_CORES) + MAP_MILLIS);
    }

    @ParameterizedTest
    @ValueSource(ints = {40, 120})
    void repeatsTakeTheUsualMachinesTime(int repeats) {
        scan(1_800);
        // By then a machine that was overtaken in the scan has been forgiven.
        IntStream.range(0, 1_200).forEach(any -> site.tick());
        site.ask(RunTasks.newBuilder()
                .addAllTasks(site.mapsOf(0).subList(0, repeats))
                .setAgain(true));

        assertThat(millisUntilAllHasRun()).isLessThanOrEqualTo((repeats / 76 + 1) * 11_000L);
    }

    /** The store names only the writer, which has all of a map's blocks. Their other copies are all over the site. */
    @Test
    void theMapsOfADeadWriterAreMadeAgainAllAtOnce() {
        scan(1_200, map -> List.of("m" + map % MACHINES));
        site.lose(site.machines.get(7));

        site.ask(List.of(1_200));

        assertThat(site.running)
                .hasSizeGreaterThan(50)
                .allMatch(run -> run.batch().round() == 0);
    }
}
