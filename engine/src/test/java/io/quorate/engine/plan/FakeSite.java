package io.quorate.engine.plan;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Report;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * A planner whose machines compute on paper. An output is the set of its partitions that are wrong: one
 * that was spoiled on purpose, or all of them if the task read a wrong segment.
 */
final class FakeSite {
    /** The detail of an attempt that was spoiled on purpose. */
    static final String SPOILED = "spoiled";

    private record Stored(long bundle, int task) {}

    final Planner planner = new Planner();
    final List<Assignment> flying = new ArrayList<>();
    final List<EngineEvent> events = new ArrayList<>();

    long millisPerTask = 1_000;

    private final Map<String, Machine> machines = new TreeMap<>();
    private final Map<Stored, BitSet> outputs = new HashMap<>();
    private final Map<Integer, Integer> spoiling = new HashMap<>();
    private int executors;

    static ByteString digestOf(int task, BitSet wrong) {
        return new Hasher("fake").add(task).add(wrong.toString()).finish();
    }

    void step() {
        Planner.Step step = planner.step(true);
        flying.addAll(step.assignments());
        flying.removeAll(step.abandoned());
        events.addAll(step.events());
    }

    void join(String name, int cores) {
        machines.put(name, new Machine("%04d".formatted(executors++), name, name, 0, cores));
        planner.heardFrom(machines.get(name));
        step();
    }

    void kill(String name) {
        planner.executorRemoved(machines.remove(name).executor());
        step();
    }

    void tick(int times, String... speaking) {
        for (int time = 0; time < times; time++) {
            planner.tick();
            List.of(speaking).forEach(name -> planner.heardFrom(machines.get(name)));
            step();
        }
    }

    TaskLayout open(String job, int maps, int... partitions) {
        Specification specification = Specification.newBuilder()
                .setMaps(maps)
                .addAllPartitions(Ints.asList(partitions))
                .build();
        planner.open(
                OpenJob.newBuilder()
                        .setJobId(job)
                        .setSpecification(specification)
                        .build(),
                List.of());
        return new TaskLayout(specification);
    }

    private static RunTasks.Builder request(String job, int... tasks) {
        return RunTasks.newBuilder().setJobId(job).addAllTasks(Ints.asList(tasks));
    }

    void ask(String job, boolean again, int... tasks) {
        planner.run(request(job, tasks).setAgain(again).build());
        step();
    }

    void askAvoiding(String job, String machine, int... tasks) {
        planner.run(request(job, tasks).addAvoidMachines(machine).build());
        step();
    }

    void run(String job, int... tasks) {
        ask(job, false, tasks);
        finishAll();
    }

    void rerun(String job, int task) {
        ask(job, true, task);
        finishAll();
    }

    void spoilNext(int task, int partition) {
        spoiling.put(task, partition);
    }

    void stopSpoiling() {
        spoiling.clear();
    }

    void end(Assignment assignment, Report report) {
        flying.remove(assignment);
        planner.ended(assignment.id(), report);
        step();
    }

    /** The bundle's first task cannot read its first block. */
    void complain(Assignment assignment) {
        Bundle bundle = (Bundle) assignment.work();
        long unreadable = bundle.upstream().sources().get(0).bundle();
        end(
                assignment,
                new Report.Ran(List.of(new Outcome.Unreadable(bundle.tasks().get(0), unreadable, "")), 1));
    }

    void finishAll() {
        while (!flying.isEmpty()) {
            finish(flying.get(0));
        }
    }

    void finish(Assignment assignment) {
        if (assignment.work() instanceof Bundle bundle) {
            List<Outcome> outcomes = bundle.tasks().stream()
                    .map(task -> compute(assignment, bundle, task))
                    .toList();
            end(assignment, new Report.Ran(outcomes, millisPerTask * outcomes.size()));
        } else {
            end(assignment, new Report.Audited(List.of(), true, ""));
        }
    }

    private Outcome compute(Assignment assignment, Bundle bundle, int task) {
        TaskLayout layout = bundle.job().layout();
        int partitions = bundle.round() == layout.lastRound() ? 1 : layout.size(bundle.round() + 1);
        BitSet wrong = new BitSet();
        boolean readWrong = bundle.upstream().sources().stream()
                .flatMap(source -> source.tasks().stream().map(each -> outputs.get(new Stored(source.bundle(), each))))
                .anyMatch(upstream -> upstream.get(layout.indexOf(task)));
        wrong.set(0, partitions, readWrong);
        boolean spoiled = spoiling.containsKey(task);
        if (spoiled) {
            wrong.set(spoiling.remove(task) % partitions);
        }
        outputs.put(new Stored(assignment.id(), task), wrong);
        BitSet changed = new BitSet();
        if (bundle.replaced().containsKey(task)) {
            changed.or(
                    outputs.get(new Stored(bundle.replaced().get(task).place().bundle(), task)));
            changed.xor(wrong);
        }
        Attempt attempt = Attempt.newBuilder()
                .setJobId(bundle.job().id())
                .setTask(task)
                .setMachine(assignment.machine().name())
                .setDetail(spoiled ? SPOILED : "")
                .setResult(TaskResult.newBuilder().setDigest(digestOf(task, wrong)))
                .build();
        return new Outcome.Computed(attempt, changed);
    }

    List<Attempt> attempts() {
        return events.stream()
                .filter(EngineEvent::hasAttempt)
                .map(EngineEvent::getAttempt)
                .toList();
    }

    List<Integer> computed() {
        return attempts().stream()
                .filter(attempt -> attempt.hasResult() && !attempt.getRepeated())
                .map(Attempt::getTask)
                .toList();
    }
}
