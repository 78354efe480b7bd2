package io.quorate.engine.plan;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.MapBasis;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.SetAsideOrders;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.engine.model.TaskBatch;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.io.Serializable;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;

/**
 * The real planner with one striped job, and a Spark that only counts. Every map takes the same time and fills every
 * partition. Unlike {@link FakeSpark} it knows one order of events, and so is quick enough for the target's shape.
 */
final class PaperSite {
    static final String JOB = "job";

    /** At a larger site, idle machines ask only at each tick, and when no task runs. */
    private static final int FEW_MACHINES = 10;

    static final class Run {
        final Assignment assignment;
        int ended;
        long taskBeganMillis;

        Run(Assignment assignment) {
            this.assignment = assignment;
        }

        TaskBatch batch() {
            return assignment.taskBatch();
        }

        int task() {
            return batch().tasks().get(ended);
        }

        boolean readsSetAside() {
            return batch().setAside().sources().containsKey(task());
        }
    }

    final Planner planner = new Planner();
    final List<MachineInfo> machines = new ArrayList<>();
    final List<SlotRequest> requests = new ArrayList<>();
    final List<Assignment> runs = new ArrayList<>();
    final Deque<Run> running = new ArrayDeque<>();

    /** By the coordinator's number, the machine that reported the task last. */
    final Map<Integer, String> reported = new HashMap<>();

    /** The maps that have read their input, once for each time. */
    final List<Integer> splitsRead = new ArrayList<>();

    final JobStages job;

    /** Only {@link PaperNight} moves it. */
    long nowMillis;

    private final SetMultimap<MachineInfo, Long> runsByMachine = HashMultimap.create();
    /** How the idle machines ask for work when no task runs. */
    Runnable whenIdle = this::offerAll;

    /** Sees each question of an executor, and its answer. */
    BiConsumer<Serializable, Serializable> wire = (question, answer) -> {};

    private final Stripes stripes;

    private final Multiset<MachineInfo> freeCores = LinkedHashMultiset.create();

    PaperSite(int machineCount, int cores, Specification.Builder specification) {
        ProbeResult passed = new ProbeResult(ProbeResult.Finding.PASSED, "");
        for (int index = 0; index < machineCount; index++) {
            MachineInfo machine = new MachineInfo("e" + index, "m" + index, "m" + index, cores);
            machines.add(machine);
            freeCores.add(machine, cores);
            planner.heartbeat(new Heartbeat(machine, true, false, List.of(passed)));
        }
        planner.open(
                OpenJob.newBuilder()
                        .setJobId(JOB)
                        .setSpecification(specification)
                        .build(),
                List.of());
        job = planner.find(JOB).orElseThrow();
        stripes = job.job().stripes();
    }

    List<Integer> mapsOf(int... wanted) {
        return IntStream.of(wanted)
                .flatMap(stripe -> IntStream.range(0, stripes.layout().maps()).map(map -> stripes.jobTask(stripe, map)))
                .boxed()
                .toList();
    }

    void ask(List<Integer> tasks) {
        ask(RunTasks.newBuilder().addAllTasks(tasks));
    }

    void ask(RunTasks.Builder request) {
        planner.run(request.setJobId(JOB).build());
        step();
        offerAll();
    }

    void tick() {
        job.tick();

        step();
        offerAll();
    }

    /** The machine must be idle. */
    void lose(MachineInfo machine) {
        freeCores.setCount(machine, 0);
        planner.executorRemoved(machine.executor());
    }

    boolean hasFreeCore(MachineInfo machine) {
        return freeCores.contains(machine);
    }

    /** None of the machine's cores asks for a batch, as if other jobs had them. */
    void occupy(MachineInfo machine) {
        freeCores.setCount(machine, 0);
    }

    void vacate(MachineInfo machine) {
        freeCores.setCount(machine, machine.cores());
        offerAll();
    }

    void finishAll() {
        while (!running.isEmpty()) {
            finishNext();
        }
    }

    /** Ends the task that has run longest. */
    void finishNext() {
        Run run = running.element();
        SetAsideOrders orders = run.assignment.taskBatch().setAside();
        List<SetAsideRange> setAside = new ArrayList<>();
        if (run.batch().round() == 0 && !orders.sources().containsKey(run.task())) {
            splitsRead.add(run.task());
            orders.stripes()
                    .forEach(stripe ->
                            setAside.add(new SetAsideRange(1, run.assignment.id(), stripe, run.task(), 0, 1)));
        }
        endNext(new TaskReport.Computed(
                run.batch().stripes().stream().map(stripe -> attemptOf(run)).toList(),
                new SegmentSums(job.job().layout(), run.batch().round()),
                MapBasis.NONE.with(setAside)));
    }

    /** It shares no object with another, as if it had come from an executor. */
    private static Attempt attemptOf(Run run) {
        return Attempt.newBuilder()
                .setJobIdBytes(ByteString.copyFromUtf8(JOB))
                .setTask(run.task())
                .setMachineBytes(
                        ByteString.copyFromUtf8(run.assignment.machine().name()))
                .setResult(TaskResult.newBuilder()
                        .setOutputBytes(1 << 20)
                        .setDigest(ByteString.copyFrom(new byte[Digests.BYTES])))
                .build();
    }

    void endNext(TaskReport report) {
        Run run = running.remove();
        run.ended++;
        wire.accept(report, JobStages.Next.RUN_NEXT_TASK);
        if (job.taskEnded(run.assignment.id(), report) == JobStages.Next.RUN_NEXT_TASK) {
            begin(run);
        } else {
            end(run);
        }
        step();
        if (running.isEmpty() || machines.size() <= FEW_MACHINES) {
            whenIdle.run();
        }
    }

    private void begin(Run run) {
        run.taskBeganMillis = nowMillis;
        running.add(run);
    }

    private void end(Run run) {
        runsByMachine.remove(run.assignment.machine(), run.assignment.id());
        freeCores.add(run.assignment.machine());
        offer(run.assignment.machine());
    }

    void step() {
        PlannerEffects effects = planner.step();
        effects.events().stream()
                .filter(EngineEvent::hasAttempt)
                .map(EngineEvent::getAttempt)
                .forEach(attempt -> reported.put(attempt.getTask(), attempt.getMachine()));
        requests.addAll(effects.slots());
    }

    /** One core of each machine in turn. */
    private void offerAll() {
        for (int before = -1; before != runs.size(); ) {
            before = runs.size();
            List.copyOf(freeCores.elementSet()).forEach(this::offer);
        }
    }

    void offer(MachineInfo machine) {
        SlotReport report = new SlotReport(machine.executor(), 1, runsByMachine.get(machine), List.of());
        SlotReport.Reply reply = planner.fill(report);
        wire.accept(new SlotReport(machine.executor(), 1, Set.copyOf(report.runs()), List.of()), reply);
        for (Assignment assignment : reply.assignments()) {
            freeCores.remove(machine);
            runsByMachine.put(machine, assignment.id());
            runs.add(assignment);
            begin(new Run(assignment));
        }
    }
}
