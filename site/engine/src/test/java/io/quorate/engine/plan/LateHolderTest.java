package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.quorate.engine.model.DriverStatus;
import io.quorate.protocol.wire.Specification;
import java.util.List;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/**
 * A takeover at a site of 20 one-core machines, each with 900 maps of 8.9 MB. A map takes 6 ms from its records, and 150 ms from a local
 * copy of its input. Times are simulated.
 */
class LateHolderTest {
    private static final int MACHINES = 20;
    private static final int MAPS = 900 * MACHINES;
    private static final int MAPS_IN_A_BLOCK = 15;

    private final PaperSite site = new PaperSite(
            MACHINES,
            1,
            Specification.newBuilder()
                    .setMaps(MAPS)
                    .setSplitBytes(8_900 << 10)
                    .setStripes(6)
                    .addPartitions(667));

    /** From a run's end to the start of the machine's next. */
    private int driverMillis;

    private static List<String> hostsOf(int map) {
        int block = map / MAPS_IN_A_BLOCK;
        int second = block + 1 + block / MACHINES % (MACHINES - 1);
        return List.of("m" + block % MACHINES, "m" + second % MACHINES);
    }

    @BeforeEach
    void scan() {
        Batching batching = site.job.batching();
        batching.located(Maps.toMap(batching.startLocating(site.mapsOf(0)), LateHolderTest::hostsOf));
        site.ask(site.mapsOf(0, 1, 2));
        site.finishAll();
        site.splitsRead.clear();
        site.runs.clear();
    }

    /** Returns how long it took. */
    private long takeOver(ToIntFunction<PaperSite.Run> millisFromRecords) {
        site.ask(site.mapsOf(3));
        while (!site.reported.keySet().containsAll(site.mapsOf(3))) {
            for (int millis = 0; millis < DriverStatus.HEARTBEAT_MILLIS; millis++, site.nowMillis++) {
                for (PaperSite.Run run : List.copyOf(site.running)) {
                    int needed = run.readsSetAside() ? millisFromRecords.applyAsInt(run) : 150;
                    if (site.nowMillis >= run.taskBeganMillis + needed + (run.ended == 0 ? driverMillis : 0)) {
                        site.running.remove(run);
                        site.running.addFirst(run);
                        site.finishNext();
                    }
                }
            }
            site.tick();
        }
        return site.nowMillis;
    }

    private static boolean isAtTheFirst(PaperSite.Run run) {
        return run.assignment.machine().name().equals("m0");
    }

    @Test
    void likeMachinesReadNoInputAndNeedFewBatches() {
        takeOver(run -> 6);

        assertThat(site.splitsRead).isEmpty();
        assertThat(site.runs.size()).isLessThan(15 * MACHINES);
    }

    /** Alone it would need 16 s. */
    @Test
    void idleMachinesRelieveASlowOneFromTheirOwnDisks() {
        assertThat(takeOver(run -> isAtTheFirst(run) ? 18 : 6)).isLessThanOrEqualTo(10_000);

        assertThat(site.splitsRead).hasSizeBetween(1, 450).allSatisfy(map -> {
            assertThat(site.reported.get(map)).isEqualTo("m0");
            assertThat(site.reported.get(site.mapsOf(3).get(map)))
                    .isIn(hostsOf(map))
                    .isNotEqualTo("m0");
        });
        assertThat(site.runs)
                .as("the holder still has the other stripes' records")
                .allMatch(run -> run.taskBatch().setAside().stripes().isEmpty());
    }

    /** Alone it would need 16.2 s, and 0.9 for the driver. */
    @Test
    void aLateHolderWithTheOnlyCopyOfItsInputIsNoSlowerForIt() {
        driverMillis = 100;
        site.job.batching().located(Maps.toMap(site.mapsOf(0), map -> List.of(site.reported.get(map))));

        assertThat(takeOver(run -> isAtTheFirst(run) ? 18 : 6)).isLessThanOrEqualTo(19_000);

        assertThat(site.splitsRead).isEmpty();
    }

    /** The machines take 5 to 14 ms for a map. The slowest would need 12.6 s alone, and 2.7 for the driver. */
    @Test
    void underASlowDriverHelpGoesToTheLatestAndNeverDelaysTheEnd() {
        driverMillis = 300;

        assertThat(takeOver(run -> 5 + site.machines.indexOf(run.assignment.machine()) / 2))
                .isLessThanOrEqualTo(16_000);

        assertThat(site.splitsRead).hasSizeBetween(1, 200);
    }

    @Test
    void aMachineThatStuttersKeepsMostOfItsMaps() {
        takeOver(run -> isAtTheFirst(run) && run.taskBeganMillis == 0 ? 4_000 : 6);

        assertThat(site.splitsRead).hasSizeLessThan(450);
    }
}
