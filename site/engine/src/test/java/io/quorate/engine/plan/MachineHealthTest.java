package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.ProbeResult.Finding;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

class MachineHealthTest {
    private static final MachineInfo A1 = new MachineInfo("0", "a1", "host1", 2);
    private static final MachineInfo A2 = new MachineInfo("1", "a2", "host2", 2);
    private static final int UNTIL_NOTICED = MachineHealth.IDLE_HEARTBEATS + 3 * MachineHealth.DOUBTED_HEARTBEATS;

    private final MachineHealth health = new MachineHealth();
    private final List<MachineInfo> beating = new ArrayList<>(List.of(A1, A2));
    /** What each machine's probes find. A machine that is left out never answers. */
    private final Map<MachineInfo, Finding> findings = new HashMap<>(Map.of(A1, Finding.PASSED, A2, Finding.PASSED));

    private final Set<MachineInfo> working = new HashSet<>();
    private final List<MachineInfo> probed = new ArrayList<>();
    private final List<MachineInfo> restarted = new ArrayList<>();

    private void pass(int heartbeats) {
        for (int heartbeat = 0; heartbeat < heartbeats; heartbeat++) {
            beating.forEach(health::heardFrom);
            working.forEach(machine -> health.progressed(machine.executor()));
            health.tick();
            MachineHealth.Step step = health.step();
            restarted.addAll(step.restarts());
            for (MachineInfo machine : step.probes()) {
                probed.add(machine);
                if (findings.containsKey(machine)) {
                    health.probed(machine.executor(), new ProbeResult(findings.get(machine), "the cause"));
                }
            }
        }
    }

    @Test
    void aMachineCountsOnlyOnceItHasRunAProbe() {
        findings.remove(A2);
        pass(3);

        assertThat(health.isJudged(A1)).isTrue();
        assertThat(health.isJudged(A2)).isFalse();
    }

    @Test
    void anIdleMachineIsProbedAgainAndAWorkingOneIsNot() {
        working.add(A2);
        pass(2 * MachineHealth.IDLE_HEARTBEATS + 1);

        assertThat(probed).containsExactly(A1, A2, A1, A1);
    }

    @Test
    void oneFailedProbeIsNoProblem() {
        findings.put(A1, Finding.FAILED);
        pass(1);

        assertThat(health.problems()).isEmpty();
    }

    @Test
    void aBrokenMachineIsAvoidedUntilAProbePassesWhateverItsTasksDo() {
        pass(1);
        findings.put(A1, Finding.FAILED);
        pass(UNTIL_NOTICED);
        working.add(A1);
        pass(2 * MachineHealth.RESTART_HEARTBEATS);

        assertThat(health.problems()).containsExactly(Map.entry("a1", "the cause"));
        assertThat(health.toAvoid(List.of())).containsExactly("a1");
        assertThat(health.toAvoid(List.of("a2"))).containsExactly("a1");
        assertThat(restarted).isEmpty();

        findings.put(A1, Finding.PASSED);
        pass(MachineHealth.DOUBTED_HEARTBEATS);
        assertThat(health.problems()).isEmpty();
    }

    @Test
    void aMachineThatBeatsButNeverAnswersIsReportedAndThenRestarted() {
        pass(1);
        findings.remove(A1);
        pass(MachineHealth.IDLE_HEARTBEATS + MachineHealth.UNANSWERED_HEARTBEATS);
        assertThat(health.problems()).containsOnlyKeys("a1");
        assertThat(restarted).isEmpty();

        pass(3 * MachineHealth.RESTART_HEARTBEATS);
        assertThat(restarted).containsExactly(A1);
    }

    @Test
    void aProbeThatWaitsBehindAdvancingTasksIsNoProblem() {
        pass(1);
        findings.remove(A1);
        pass(MachineHealth.IDLE_HEARTBEATS);
        working.add(A1);
        pass(3 * MachineHealth.RESTART_HEARTBEATS);

        assertThat(health.problems()).isEmpty();
        assertThat(restarted).isEmpty();
    }

    @Test
    void aFaultThatAllShareRestartsOneExecutorAtATime() {
        findings.replaceAll((machine, finding) -> Finding.FAILED);
        pass(MachineHealth.RESTART_HEARTBEATS + UNTIL_NOTICED);

        assertThat(health.problems()).containsOnlyKeys("a1", "a2");
        assertThat(restarted).hasSize(1);
    }

    @Test
    void anExecutorIsRestartedOnlyOnceItsScratchCanBeWrittenAgain() {
        findings.put(A1, Finding.SCRATCH_UNWRITABLE);
        pass(3 * MachineHealth.RESTART_HEARTBEATS);
        assertThat(restarted).isEmpty();

        findings.put(A1, Finding.SCRATCH_DELETED);
        pass(MachineHealth.DOUBTED_HEARTBEATS + 1);
        assertThat(restarted).containsExactly(A1);
    }

    /** A new executor could not start, so the machine and its problem would vanish from what the site reports. */
    @Test
    void anExecutorWithoutScratchIsNotRestartedBecauseAProbeIsOnItsWay() {
        findings.put(A1, Finding.SCRATCH_UNWRITABLE);
        pass(2 * MachineHealth.RESTART_HEARTBEATS);
        findings.remove(A1);
        pass(2 * MachineHealth.DOUBTED_HEARTBEATS);

        assertThat(restarted).isEmpty();
        assertThat(health.problems()).containsOnlyKeys("a1");
    }

    @Test
    void pausedMachinesAreReportedAndKeepTheirExecutors() {
        pass(1);
        beating.clear();
        pass(3 * MachineHealth.RESTART_HEARTBEATS);
        assertThat(health.problems()).containsOnlyKeys("a1", "a2");

        beating.addAll(List.of(A1, A2));
        pass(MachineHealth.DOUBTED_HEARTBEATS);
        assertThat(health.problems()).isEmpty();
        assertThat(restarted).isEmpty();
    }
}
