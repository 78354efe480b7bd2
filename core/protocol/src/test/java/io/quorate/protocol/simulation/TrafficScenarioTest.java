package io.quorate.protocol.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.model.TrafficBound;
import io.quorate.protocol.wire.PeerMessage;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Jobs whose control messages are many beside their data. */
class TrafficScenarioTest {
    private static final long HOUR_MILLIS = 3_600_000;

    /** One more copy of its output would be within the floor of small jobs. */
    @Test
    void noSpareCopyTakesAJobOverOnePercent() {
        Scenario scenario = new Scenario();
        FakeJob job = scenario.job("night").writing(350_000, 22_000);

        scenario.run(job);
        scenario.pass(60_000);

        assertUnderOnePercent(scenario, job);
    }

    /** The smallest jobs that docs/internals/protocol.md says keep to 1%. */
    @ParameterizedTest
    @CsvSource({
        "1,1,1,20",
        "63,1,1,20000",
        "500,1,1,100",
        "1000,1,1,3000",
        "16,1,400,1000",
        "1,6,1,20",
        "43,6,16,20000",
        "1,64,1,1000"
    })
    void aJobOfTheStatedSizeSendsUnderOnePercent(int maps, int stripes, int parts, int taskMillis) {
        Scenario scenario = new Scenario(World.Shape.of(1, 2), maps);
        FakeJob job = scenario.stripedJob("night", stripes, List.of(parts)).taking(taskMillis);
        long statedBytes = 6_000_000 + 1_000_000L * stripes + stripes * (100_000L * parts + 35_000L * maps);

        scenario.run(job.writing(statedBytes / ((long) stripes * maps), 1_000));
        scenario.pass(60_000);

        assertUnderOnePercent(scenario, job);
    }

    /** Settlements of 300 MiB and 1 GiB in stripes, and one of 300 MiB that is too small for them. */
    @ParameterizedTest
    @CsvSource({"2, 7, 38, 92", "3, 10, 128, 310", "3, 1, 38, 92"})
    void sevenAndTenSitesSendUnderOnePercent(int faults, int stripes, int maps, long megabytes) {
        Scenario scenario = new Scenario(World.Shape.of(faults, 2), maps);
        FakeJob job = scenario.stripedJob("night", stripes, List.of(16, 1))
                .writing(megabytes * 1_000_000 / stripes / (maps + 16), 1_000)
                .taking(8_000 / maps);
        scenario.run(job);

        assertUnderOnePercent(scenario, job);
    }

    /** As a settlement of 260 MB that was prepared in splits of 256 KB, which has 80 MB of intermediate data. */
    @Test
    void aJobOfSmallMapsThatAreNotJoinedSendsUnderOnePercent() {
        Scenario scenario = new Scenario(World.Shape.of(1, 2), 1_040);
        FakeJob job = scenario.stripedJob("night", 6, List.of(1, 1))
                .writing(13_000, 1_000)
                .taking(20);

        scenario.run(job);

        assertUnderOnePercent(scenario, job);
    }

    @Test
    @ExpectedToFail(
            value = "a lost part is copied if that fits the floor, though it could be computed again",
            withExceptions = AssertionError.class)
    void aSmallJobThatLosesACopyKeepsToOnePercent() {
        Scenario scenario = new Scenario();
        FakeJob job = scenario.job("night").writing(350_000, 15_000);
        scenario.run(job);

        scenario.site("a").crash();
        scenario.pass(600_000);

        assertUnderOnePercent(scenario, job);
    }

    /** As a word count does, whose maps shrink their input. */
    @Test
    @ExpectedToFail(value = "signatures and votes have a size", withExceptions = AssertionError.class)
    void aJobWithLittleIntermediateDataKeepsToOnePercentWithoutAFault() {
        Scenario scenario = new Scenario();
        FakeJob job = scenario.job("night").writing(20_000, 100);
        scenario.run(job);

        assertUnderOnePercent(scenario, job);
    }

    /** It counts all that an idle federation would not have sent, so also the claims that heartbeats repeat. */
    @Test
    void aJobThatIsStalledForAnHourKeepsToTheFloor() {
        Scenario idle = new Scenario();
        idle.pass(HOUR_MILLIS);
        Scenario stalled = new Scenario();
        FakeJob job = stalled.submit(stalled.job("night").writing(1_000, 1_000).nondeterministicAt(3));

        stalled.pass(HOUR_MILLIS);

        assertThat(totalBytes(stalled) - totalBytes(idle))
                .as(
                        "bytes sent for a job of which site a says: %s",
                        stalled.view("a", job).getStallReason())
                .isLessThan(TrafficBound.bytes(4, Scenario.TASKS, job.intermediateBytes()));
    }

    /** Each probe of the stuck map scans its split for the other stripes too. */
    @Test
    void aStripedJobThatIsStuckInOneStripeFallsQuietInAll() {
        Scenario scenario = new Scenario(World.Shape.of(1, 2), 1);
        FakeJob job = scenario.stripedJob("night", 16, List.of(1)).writing(100, 100);
        scenario.submit(job.nondeterministicAt(0));

        assertFallsQuiet(scenario, job);
    }

    /** The oracle objects as soon as the bound is passed. */
    @Test
    @ExpectedToFail(
            value = "each of a task's first results is pledged, and costs as much as a task",
            withExceptions = AssertionError.class)
    void aJobOfManyTasksThatAllSitesGetWrongKeepsToTheFloor() {
        Scenario scenario = new Scenario(World.Shape.of(1, 2), 8);
        List.of("a", "b", "c", "d").forEach(site -> scenario.afflictAll(site, Machine.Defect.FLIPS_BITS));

        scenario.submit(scenario.stripedJob("night", 64, List.of(1)).writing(100, 100));
        scenario.pass(180_000);
    }

    /** In this seed a job of 406 tiny tasks runs for 150 s, and one disk is replaced. */
    @Test
    void aSlowSmallJobKeepsToTheFloorThoughOneDiskIsReplaced() {
        new SeededRun(630_013).withWideJobs().withDiskReplacements().run();
    }

    /** In this seed a third or more of the register's messages are lost, and the outcome takes six rounds. */
    @Test
    void aSmallJobKeepsToTheFloorWhileManyMessagesAreLost() {
        Seeds.fullRun(901_110).run();
    }

    /** The oracle objects as soon as the bound is passed. */
    @Test
    @ExpectedToFail(
            value = "a site with a new disk is sent the job's votes again, and sends its own again",
            withExceptions = AssertionError.class)
    void aSmallJobKeepsToTheFloorWhileOneDiskAfterAnotherIsReplaced() {
        Scenario scenario = new Scenario();
        FakeJob job = scenario.stripedJob("night", 6, List.of(1)).writing(1_000, 1_000);
        scenario.submit(job.nondeterministicAt(Scenario.FIRST_REDUCE));

        for (int turn = 0; turn < 20; turn++) {
            scenario.pass(30_000);
            Node node = scenario.world.nodes().get(turn % 4);
            node.crash();
            node.replaceJournal(new TreeMap<>());
            node.engine().forgetEverything();
            node.start();
        }
    }

    /** In this seed nearly half of all messages are lost, and disks are replaced. */
    @Test
    void aSmallJobKeepsToTheFloorWhileHalfOfAllMessagesAreLost() {
        new SeededRun(711_122).run();
    }

    /** The oracle objects as soon as the bound is passed. */
    @Test
    @ExpectedToFail(value = "each vote that is lost must be sent again", withExceptions = Violation.class)
    void aSmallJobKeepsToTheFloorWhileMostMessagesAreLost() {
        Scenario scenario = new Scenario();
        scenario.world.network().weather = new Network.Weather(0.75, 0, 0, 0, 0);

        scenario.run(scenario.stripedJob("night", 6, List.of(4, 2)).writing(100, 100));
    }

    /** The job is stuck, and so stays open. The oracle objects as soon as the bound is passed. */
    @Test
    @ExpectedToFail(value = "each fault has votes sent again", withExceptions = Violation.class)
    void aSmallJobKeepsToTheFloorThroughALongSeriesOfFaults() {
        Scenario scenario = new Scenario();
        FakeJob job = scenario.stripedJob("night", 6, List.of(1)).writing(1_000, 1_000);
        scenario.submit(job.nondeterministicAt(Scenario.FIRST_REDUCE));
        scenario.pass(30_000);

        for (int turn = 0; turn < 100; turn++) {
            scenario.world.nodes().forEach(Node::crash);
            scenario.world.nodes().forEach(Node::start);
            scenario.pass(5_000);
        }
    }

    @Test
    @ExpectedToFail(
            value = "only a repeat shows that messages get through again",
            withExceptions = AssertionError.class)
    void aJobFallsQuietWhileTheRegistersMessagesAreLost() {
        Scenario scenario = new Scenario();
        FakeJob job = scenario.submit(scenario.job("night").writing(1_000, 1_000));
        scenario.awaitAttempts("a", 18);
        scenario.world.network().lossByKind.put(PeerMessage.KindCase.REGISTER, 1.0);

        assertFallsQuiet(scenario, job);
    }

    @Test
    void aJobThatCannotBeBoundFallsQuietWhileItsClientAsks() {
        Scenario scenario = new Scenario();
        List.of("c", "d").forEach(site -> scenario.world.network().cut(scenario.site(site)));
        FakeJob job = scenario.submit(scenario.job("night").writing(1_000, 1_000));

        assertFallsQuiet(scenario, job);
    }

    private static void assertFallsQuiet(Scenario scenario, FakeJob job) {
        scenario.pass(HOUR_MILLIS / 3);
        long before = scenario.world.oracle().traffic().bytesOf(job.id());

        scenario.pass(HOUR_MILLIS / 6);

        assertThat(scenario.world.oracle().traffic().bytesOf(job.id()) - before).isLessThan(5_000);
    }

    private static void assertUnderOnePercent(Scenario scenario, FakeJob job) {
        assertThat(scenario.world.oracle().traffic().bytesOf(job.id()))
                .as("bytes sent for %,d bytes of intermediate data", job.intermediateBytes())
                .isLessThan(job.intermediateBytes() / 100);
    }

    private static long totalBytes(Scenario scenario) {
        return scenario.world.oracle().traffic().totalBytes();
    }
}
