package io.quorate.coordinator.phases;

import static io.quorate.protocol.wire.LateMachine.Why.FAULT;
import static io.quorate.protocol.wire.LateMachine.Why.MORE_WORK;
import static io.quorate.protocol.wire.LateMachine.Why.SLOWER;
import static io.quorate.protocol.wire.LateMachine.Why.WAITING;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.Activity;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.CoreTime;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.LateMachine;
import io.quorate.protocol.wire.MachineTime;
import io.quorate.protocol.wire.MachineTimes;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.Phase;
import io.quorate.protocol.wire.PrepareFiles;
import io.quorate.protocol.wire.Prepared;
import io.quorate.protocol.wire.RunTime;
import io.quorate.protocol.wire.Specification;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** The job was bound at the moment 0, and stripes 0 and 1 are the site's own. */
class PhaseLogTest {
    private static final long SECOND = 1_000_000_000;
    private static final Activity MAPS = Activity.newBuilder().setJobId("night").build();
    private static final Activity REDUCES = MAPS.toBuilder().setRound(1).build();

    private long now;
    private int siteCores;
    private final PhaseLog log = new PhaseLog(() -> Instant.ofEpochMilli(now));

    /** It computes all the time, and reads so many bytes. */
    private static RunTime.Builder run(Activity activity, int seconds, long bytes) {
        return RunTime.newBuilder()
                .setActivity(activity)
                .setBeganMillis(-1_000L * seconds)
                .setTasks(1)
                .setBytes(bytes)
                .setBusyNanos(seconds * SECOND)
                .setRunningNanos(seconds * SECOND);
    }

    private void read(String machine, int cores, int atSecond, RunTime.Builder... runs) {
        now = Math.max(now, 1_000L * atSecond);
        MachineTime.Builder reading =
                MachineTime.newBuilder().setMachine(machine).setCores(cores).setEpochMillis(1_000L * atSecond);
        List.of(runs).forEach(reading::addRuns);
        assertThat(tell(EngineEvent.newBuilder()
                        .setMachineTimes(
                                MachineTimes.newBuilder().addMachines(reading).setCores(siteCores))))
                .isEmpty();
    }

    private Optional<Event> tell(EngineEvent.Builder event) {
        return log.received(new Event.FromEngine(event.build()));
    }

    private void usualMachines(Activity activity, int count) {
        IntStream.range(0, count).forEach(number -> read("a" + number, 1, 10, run(activity, 10, 1_000)));
    }

    private List<Phase> phasesOf(String job) {
        return log.ofJob(job, Instant.EPOCH, 1, stripe -> stripe < 2).stream()
                .map(MeasuredPhase::summary)
                .toList();
    }

    private Phase only() {
        assertThat(phasesOf("night")).hasSize(1);
        return phasesOf("night").get(0);
    }

    private void expectNamed(String machine, LateMachine.Why why) {
        assertThat(only().getLastMachinesList())
                .extracting(LateMachine::getMachine, LateMachine::getWhy)
                .contains(tuple(machine, why));
    }

    @Test
    void tellsWhenHalfNineTenthsAndTheLastHadFinished() {
        IntStream.rangeClosed(1, 100).forEach(number -> read("a" + number, 1, 2 + number, run(MAPS, number, number)));

        assertThat(only())
                .extracting(Phase::getBeganMillis, Phase::getHalfMillis, Phase::getNinetyMillis, Phase::getLastMillis)
                .containsExactly(2_000L, 52_000L, 92_000L, 102_000L);
        assertThat(only().getLastMachinesList())
                .extracting(LateMachine::getMachine, LateMachine::getWhy)
                .containsExactly(tuple("a100", MORE_WORK), tuple("a99", MORE_WORK), tuple("a98", MORE_WORK));
    }

    @Test
    void theSharesCoverEveryCoreOfTheSiteButNotTheTail() {
        siteCores = 12;
        for (int number = 0; number < 9; number++) {
            read(
                    "a" + number,
                    1,
                    10,
                    run(REDUCES, 10, 1_000)
                            .setRunningNanos(4 * SECOND)
                            .setSendingNanos(2 * SECOND)
                            .setDiskNanos(SECOND)
                            .setDriverNanos(SECOND)
                            .setQueuedNanos(SECOND));
        }
        read("late", 1, 100, run(REDUCES, 100, 1_000));

        assertThat(only().getTime())
                .isEqualTo(CoreTime.newBuilder()
                        .setComputing(46_000_000)
                        .setSending(18_000_000)
                        .setDisk(9_000_000)
                        .setForDriver(9_000_000)
                        .setForProcessor(9_000_000)
                        .setForOther(9_000_000)
                        .setForTask(20_000_000)
                        .build());
    }

    @Test
    void waitsThatOverlapNeverAddUpToMoreThanTheTime() {
        read(
                "a1",
                1,
                10,
                run(MAPS, 10, 1)
                        .setRunningNanos(2 * SECOND)
                        .setQueuedNanos(4 * SECOND)
                        .setDiskNanos(8 * SECOND));

        assertThat(only().getTime())
                .isEqualTo(CoreTime.newBuilder()
                        .setComputing(2_000_000)
                        .setForProcessor(4_000_000)
                        .setDisk(4_000_000)
                        .build());
    }

    @Test
    void aSlowMachineIsNamedThoughOthersTookItsWorkAndEndedLater() {
        usualMachines(MAPS, 99);
        read("slow", 1, 8, run(MAPS, 8, 32));

        expectNamed("slow", SLOWER);
        assertThat(only().getLastMachines(1).getSpeedPercent()).isEqualTo(4);
    }

    @Test
    void aMachineThatIsLastByAHairIsInStepUnlessItWasSlow() {
        usualMachines(MAPS, 9);
        read("last", 1, 10, run(MAPS, 10, 990));
        assertThat(only().getLastMachines(0))
                .extracting(LateMachine::getMachine, LateMachine::getInStep)
                .containsExactly("last", true);

        read("slow", 1, 10, run(MAPS, 10, 500));
        assertThat(only().getLastMachines(0))
                .extracting(LateMachine::getMachine, LateMachine::getInStep)
                .containsExactly("slow", false);
    }

    @Test
    void aSlowMachineThatHasAPhaseToItselfIsKnownFromTheOthers() {
        usualMachines(MAPS, 1);
        read("slow", 1, 10, run(MAPS, 10, 40));
        read("slow", 1, 20, run(REDUCES, 10, 1));

        assertThat(phasesOf("night"))
                .extracting(phase -> phase.getLastMachines(0).getWhy())
                .containsExactly(SLOWER, SLOWER);
    }

    @Test
    void oneLargeTaskOnAMachineWithManyCoresIsMoreWork() {
        IntStream.range(0, 4).forEach(number -> read("a" + number, 8, 1, run(REDUCES, 1, 100)));
        read("skewed", 8, 10, run(REDUCES, 10, 1_000));

        expectNamed("skewed", MORE_WORK);
    }

    @Test
    void aMachineThatIsBlockedOnOthersOrStartsLateIsWaiting() {
        usualMachines(REDUCES, 20);
        read(
                "blocked",
                1,
                30,
                run(REDUCES, 30, 1_000).setRunningNanos(10 * SECOND).setSendingNanos(20 * SECOND));
        read("tardy", 1, 31, run(REDUCES, 10, 1_000));

        expectNamed("blocked", WAITING);
        expectNamed("tardy", WAITING);
    }

    @Test
    void silenceInTheMiddleOfATaskIsAFaultWhetherOrNotItEnds() {
        read("killed", 1, 1, run(MAPS, 1, 100).setGoesOn(true));
        read("paused", 1, 1, run(MAPS, 1, 100).setGoesOn(true));
        assertThat(only().getRunning()).isTrue();
        assertThat(only().getLastMachinesList()).noneMatch(late -> late.getWhy() == FAULT);

        read("paused", 1, 9, run(MAPS, 8, 800));
        usualMachines(MAPS, 20);

        expectNamed("killed", FAULT);
        expectNamed("paused", FAULT);
        assertThat(only().getRunning()).isFalse();
    }

    @Test
    void ownStripesShareAPhaseAndATakeoverHasItsOwn() {
        Specification job = Specification.newBuilder()
                .setMaps(1)
                .addPartitions(1)
                .setStripes(3)
                .build();
        OpenJob.Builder open = OpenJob.newBuilder().setJobId("night").setSpecification(job);
        assertThat(log.send(EngineCommand.newBuilder().setOpenJob(open).build(), any -> true))
                .isTrue();
        Attempt.Builder reused =
                Attempt.newBuilder().setJobId("night").setMachine("a1").setReused(true);
        assertThat(tell(EngineEvent.newBuilder().setAttempt(reused))).isPresent();
        read("a1", 1, 2, run(REDUCES, 1, 1));
        read("a1", 1, 3, run(REDUCES.toBuilder().setStripe(1).build(), 1, 1));
        assertThat(tell(EngineEvent.newBuilder().setAttempt(reused.setTask(4)))).isPresent();
        read("a1", 1, 5, run(MAPS.toBuilder().setStripe(2).build(), 1, 1));
        read("a1", 1, 6, run(REDUCES.toBuilder().setStripe(2).build(), 1, 1));

        assertThat(phasesOf("night"))
                .extracting(Phase::getName, Phase::getMachines, Phase::getTasks)
                .containsExactly(
                        tuple("reused maps", 1, 1L),
                        tuple("reduces", 1, 2L),
                        tuple("takeover reused maps", 1, 1L),
                        tuple("takeover maps", 1, 1L),
                        tuple("takeover reduces", 1, 1L));
    }

    @Test
    void aCallToPrepareIsAnsweredWithItsOwnPhasesAlone() {
        Activity.Builder inbox = Activity.newBuilder().setRoot("inbox");
        read("a1", 1, 5, run(inbox.setStep("hashing").build(), 1, 1));
        PrepareFiles.Builder call = PrepareFiles.newBuilder().setRoot("inbox").setRequest(7);
        assertThat(log.send(EngineCommand.newBuilder().setPrepare(call).build(), any -> true))
                .isTrue();
        read("a1", 1, 6, run(inbox.setStep("sample").build(), 2, 1));
        read("a1", 1, 9, run(inbox.setStep("scan").build(), 3, 1));

        Event answer = tell(EngineEvent.newBuilder()
                        .setPrepared(Prepared.newBuilder().setRequest(7)))
                .orElseThrow();

        assertThat(((Event.FromEngine) answer).event().getPrepared().getPhasesList())
                .extracting(Phase::getName, Phase::getBeganMillis, Phase::getLastMillis)
                .containsExactly(tuple("scan", 1_000L, 4_000L));
    }

    @Test
    void theOldestJobsAreForgottenAndNoJobOutgrowsTheLog() {
        usualMachines(MAPS, 1);
        Activity huge = MAPS.toBuilder().setJobId("huge").build();
        usualMachines(huge, PhaseLog.MOST_ROWS / 2);
        assertThat(phasesOf("night")).hasSize(1);

        usualMachines(huge, PhaseLog.MOST_ROWS + 100);

        assertThat(phasesOf("night")).isEmpty();
        assertThat(phasesOf("huge").get(0).getMachines()).isBetween(PhaseLog.MOST_ROWS - 100, PhaseLog.MOST_ROWS);
    }

    @Test
    void tinyJobsAreForgottenByTheirNumber() {
        for (int job = 0; job <= PhaseLog.MOST_SUBJECTS; job++) {
            usualMachines(MAPS.toBuilder().setJobId("tiny-" + job).build(), 1);
        }

        assertThat(phasesOf("tiny-0")).isEmpty();
        assertThat(phasesOf("tiny-1")).hasSize(1);
    }
}
