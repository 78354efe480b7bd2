package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A large prepared job, in which one machine of a site has got all its maps wrong. It has some in each of the 64 ranges. */
class SpoiledPreparationScenarioTest {
    private static final int MAPS = 4_096;
    private static final int MACHINES = 50;
    private static final int BAD_MACHINE = 7;

    private final Scenario scenario = new Scenario(World.Shape.of(1, MACHINES), MAPS);
    private final FakeJob job = scenario.job("night");

    @ParameterizedTest
    @ValueSource(strings = {"a", "a b"})
    void onlyTheFirstRangesAreVotedOnTaskByTask(String spoiledSites) {
        List<String> spoiled = List.of(spoiledSites.split(" ", -1));
        prepare("a", "b");
        spoiled.forEach(site ->
                badMapsAt(site).forEach(map -> scenario.engine(site).kept.put(map, 13L + map)));

        scenario.run(job);

        assertThat(scenario.site("b").curveOperations()).isLessThan(MAPS / 2);
        assertThat(scenario.quarantined()).hasSameSizeAs(spoiled);
        assertThat(scenario.tasksRunAt("c")).hasSizeBetween(1, 16);
        spoiled.forEach(site -> assertThat(mapsRunAt(site))
                .containsExactlyInAnyOrderElementsOf(badMapsAt(site).boxed().toList()));
    }

    @Test
    void aSoundNightRunsNoMap() {
        prepare("a", "b");

        scenario.run(job);

        assertThat(List.of("a", "b", "c", "d")).allMatch(site -> mapsRunAt(site).isEmpty());
    }

    @Test
    void theSameHoldsWithAStandbyInThePlaceOfADarkSite() {
        prepare("a", "b");
        badMapsAt("a").forEach(map -> scenario.engine("a").kept.put(map, 13L + map));
        scenario.submit(job);
        scenario.await(() -> scenario.site("a").curveOperations() > 0);
        scenario.world.network().cut(scenario.site("b"));

        scenario.awaitCommit(job);

        assertThat(scenario.site("a").curveOperations()).isLessThan(MAPS / 2);
    }

    private void prepare(String... sites) {
        for (String site : sites) {
            IntStream.range(0, MAPS).forEach(map -> scenario.engine(site).kept.put(map, 0L));
        }
    }

    private static IntStream badMapsAt(String site) {
        return IntStream.iterate(BAD_MACHINE + site.charAt(0) - 'a', map -> map < MAPS, map -> map + MACHINES);
    }

    private List<Integer> mapsRunAt(String site) {
        return scenario.tasksRunAt(site).stream().filter(task -> task < MAPS).toList();
    }
}
