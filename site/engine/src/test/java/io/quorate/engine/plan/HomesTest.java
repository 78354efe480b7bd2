package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Iterables;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.exchange.CopyPlan;
import io.quorate.protocol.wire.Specification;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class HomesTest {
    private static final int MAPS = 40;
    private static final int PARTITIONS = 12;

    private final PaperSite site = new PaperSite(
            4,
            1,
            Specification.newBuilder().setMaps(MAPS).addPartitions(PARTITIONS).setStripes(3));

    @Test
    void everyCoreGetsAsManyPartitionsAndAMachineOneRangeInEachStripe() {
        List<MachineInfo> seats = IntStream.range(0, 100)
                .mapToObj(core -> new MachineInfo("e" + core % 90, "m", "m", core % 90 < 10 ? 2 : 1))
                .toList();
        Homes homes = new Homes(new Homes.Shape(667, List.of(1, 3, 4)), seats);

        for (MachineInfo machine : seats) {
            BitSet own = homes.partitionsOf(machine);
            assertThat(own.cardinality()).isBetween(20 * machine.cores(), 20 * machine.cores() + 1);
            assertThat(own.stream().filter(each -> !own.get(each + 1)).count()).isEqualTo(3);
            own.stream().forEach(partition -> assertThat(homes.of(partition)).contains(machine));
        }
        assertThat(homes.of(2 * 667)).isEmpty();
    }

    private CopyPlan planOf(MachineInfo machine) {
        return site.planner.feeds().planOf(machine.executor());
    }

    private void review() {
        site.planner.feeds().review(site.planner.openJobs(), 0);
    }

    private void scanAndCopy() {
        site.ask(site.mapsOf(0, 2));
        site.finishNext();
        review();
        assertThat(planOf(site.machines.get(0)).feeds())
                .as("within its first tick")
                .isEmpty();
        review();
        CopyPlan.Feed feed =
                Iterables.getOnlyElement(planOf(site.machines.get(0)).feeds());
        assertThat(feed.grows()).isTrue();
        assertThat(feed.id()).isEqualTo(site.runs.get(0).feed());
        site.finishAll();
        review();
        assertThat(planOf(site.machines.get(0)).feeds().get(0).grows()).isFalse();
        site.machines.forEach(machine -> site.planner.feeds().copied(machine.executor(), Map.of(feed.id(), MAPS)));
    }

    private void askForReduces() {
        site.ask(IntStream.of(0, 2)
                .flatMap(stripe -> IntStream.range(MAPS, MAPS + PARTITIONS)
                        .map(task -> site.job.job().stripes().jobTask(stripe, task)))
                .boxed()
                .toList());
    }

    private List<Boolean> reducesAtHome() {
        return site.runs.stream()
                .filter(run -> run.taskBatch().round() == 1)
                .map(this::isAtHome)
                .toList();
    }

    private boolean isAtHome(Assignment run) {
        return planOf(run.machine())
                .feeds()
                .get(0)
                .partitions()
                .get(run.taskBatch().tasks().get(0) - MAPS);
    }

    @Test
    void reducesRunAtTheirHomesAndTheFeedEndsWithItsJob() {
        scanAndCopy();
        askForReduces();
        site.finishAll();
        assertThat(reducesAtHome()).hasSize(2 * PARTITIONS).containsOnly(true);

        site.planner.close(any -> true);
        review();
        assertThat(planOf(site.machines.get(0)).feeds()).isEmpty();
    }

    @Test
    void idleCoresTakeASlowHomesReducesOnceTheyHaveNoneOfTheirOwn() {
        scanAndCopy();
        site.occupy(site.machines.get(0));
        askForReduces();
        site.finishAll();

        assertThat(reducesAtHome())
                .as("but for one, which its free core may yet ask for")
                .hasSize(23);
        assertThat(reducesAtHome().subList(0, 18)).containsOnly(true);
        assertThat(reducesAtHome().subList(18, 23)).containsOnly(false);
    }

    @Test
    void aHomeThatIsAsFastAsTheOthersKeepsItsLastReduceUnlessItIsStuck() {
        scanAndCopy();
        askForReduces();
        while (reducesAtHome().size() < 20) {
            site.finishNext();
        }
        PaperSite.Run stuck = site.running.remove();
        site.finishAll();
        assertThat(reducesAtHome()).hasSize(23).containsOnly(true);

        for (int tick = 0; tick < 4; tick++) {
            site.tick();
        }
        site.finishAll();
        assertThat(site.reported).containsKey(site.job.job().jobTask(stuck.task() + 1, 2));
    }

    @Test
    void aMachineThatWasSlowInItsOwnReducesIsNoHomeInATakeover() {
        int partitions = 40;
        PaperSite larger = new PaperSite(
                4,
                1,
                Specification.newBuilder()
                        .setMaps(MAPS)
                        .addPartitions(partitions)
                        .setStripes(2));
        Feeds feeds = larger.planner.feeds();
        feeds.copy(Feeds.When.ALWAYS);
        larger.ask(larger.mapsOf(0));
        larger.finishAll();
        feeds.review(larger.planner.openJobs(), 0);
        long own = larger.runs.get(0).feed();
        larger.machines.forEach(machine -> feeds.copied(machine.executor(), Map.of(own, MAPS)));
        larger.ask(IntStream.range(MAPS, MAPS + partitions).boxed().toList());
        PaperSite.Run slow = larger.running.remove();
        larger.finishAll();
        larger.running.add(slow);
        larger.finishAll();

        larger.ask(larger.mapsOf(1));
        larger.finishNext();
        feeds.review(larger.planner.openJobs(), 0);

        for (MachineInfo machine : larger.machines) {
            List<CopyPlan.Feed> plan = feeds.planOf(machine.executor()).feeds();
            assertThat(plan.get(0).partitions().cardinality()).isEqualTo(10);
            assertThat(plan.get(1).partitions().cardinality())
                    .isIn(machine.equals(slow.assignment.machine()) ? List.of(0) : List.of(13, 14));
        }
    }

    @Test
    void theExecutorsOfOneHostCopyNothing() {
        for (MachineInfo machine : site.machines.subList(1, 4)) {
            site.lose(machine);
        }
        site.planner.heartbeat(new Heartbeat(
                new MachineInfo("e9", "m9", "m0", 1),
                true,
                false,
                List.of(new ProbeResult(ProbeResult.Finding.PASSED, ""))));
        site.ask(site.mapsOf(0));
        site.finishNext();
        review();
        review();
        assertThat(planOf(site.machines.get(0)).feeds()).isEmpty();
    }
}
