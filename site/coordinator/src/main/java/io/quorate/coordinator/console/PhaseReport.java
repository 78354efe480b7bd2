package io.quorate.coordinator.console;

import com.google.common.collect.Lists;
import io.quorate.coordinator.phases.MeasuredPhase;
import io.quorate.coordinator.phases.PhaseLog;
import io.quorate.protocol.wire.CoreTime;
import io.quorate.protocol.wire.LateMachine;
import io.quorate.protocol.wire.Phase;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** What the console tells of one phase at this site. docs/operating/console.md describes the fields. */
record PhaseReport(
        String phase,
        boolean running,
        long tasks,
        long bytes,
        long beganMillis,
        long halfMillis,
        long ninetyMillis,
        long lastMillis,
        Micros coreMicros,
        List<Late> lastMachines,
        List<MeasuredPhase.Lane> machines) {

    record OfJob(List<PhaseReport> phases) {}

    record OfPreparation(Optional<String> root, Optional<Instant> calledAt, List<PhaseReport> phases) {
        static OfPreparation of(Optional<PhaseLog.Preparation> call) {
            return new OfPreparation(
                    call.map(PhaseLog.Preparation::root),
                    call.map(PhaseLog.Preparation::calledAt),
                    PhaseReport.of(call.map(PhaseLog.Preparation::phases).orElse(List.of())));
        }
    }

    record Micros(
            long computing, long sending, long disk, long forTask, long forProcessor, long forDriver, long forOther) {
        static Micros of(CoreTime time) {
            return new Micros(
                    time.getComputing(),
                    time.getSending(),
                    time.getDisk(),
                    time.getForTask(),
                    time.getForProcessor(),
                    time.getForDriver(),
                    time.getForOther());
        }
    }

    record Late(String machine, LateMachine.Why why, boolean inStep, int speedPercent, int workPercent) {}

    static List<PhaseReport> of(List<MeasuredPhase> phases) {
        return Lists.transform(phases, PhaseReport::of);
    }

    private static PhaseReport of(MeasuredPhase measured) {
        Phase phase = measured.summary();
        return new PhaseReport(
                phase.getName(),
                phase.getRunning(),
                phase.getTasks(),
                phase.getBytes(),
                phase.getBeganMillis(),
                phase.getHalfMillis(),
                phase.getNinetyMillis(),
                phase.getLastMillis(),
                Micros.of(phase.getTime()),
                Lists.transform(
                        phase.getLastMachinesList(),
                        late -> new Late(
                                late.getMachine(),
                                late.getWhy(),
                                late.getInStep(),
                                late.getSpeedPercent(),
                                late.getWorkPercent())),
                measured.lanes());
    }
}
