package io.quorate.engine.plan;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Lists;
import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.AttemptOutcome;
import io.quorate.engine.model.HeldOutput;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.ProbeResult;
import io.quorate.engine.model.SegmentTable;
import io.quorate.engine.model.ShuffleId;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.plan.JobStages.Next;
import io.quorate.kernel.Digest;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Hasher;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Specification;
import io.quorate.protocol.wire.TaskResult;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A planner with one job, and a Spark that computes on paper. An output is the set of its partitions that are wrong: one
 * that was spoiled on purpose, or all of them if the task read a wrong segment.
 *
 * <p>Like the real Spark, it retries a batch that fails, recomputes lost outputs unasked, and keeps whichever output of a
 * batch was finished last. Whatever may happen next is one of {@link #moves}, so a test chooses the order of events.
 */
final class FakeSpark {
    static final String JOB = "job";
    /** The detail of an attempt that was spoiled on purpose. */
    static final String SPOILED = "spoiled";

    private static final int MOST_MOVES = 100_000;

    private record BatchId(int stage, int batch) {}

    /** One attempt by Spark at a batch. Its steps are those of {@code BatchRun}. */
    final class SparkTask {
        final long id = ++lastRun;
        final TaskSet stage;
        final int batch;
        final MachineInfo machine;
        /** Null until it has asked the driver. */
        TaskBatch taskBatch;

        private final Deque<Integer> tasks = new ArrayDeque<>();
        private final Map<Integer, BitSet> written = new HashMap<>();
        private final Map<Long, SparkTask> delivered = new HashMap<>();
        /** Spark has given it up, and may start another attempt though this one goes on. */
        boolean givenUp;
        /** A heartbeat has told its executor that another run has ended its task first. */
        private boolean heardOfStop;

        private boolean sharesWriting;

        private SparkTask(TaskSet stage, int batch, MachineInfo machine) {
            this.stage = stage;
            this.batch = batch;
            this.machine = machine;
        }

        void advance() {
            if (taskBatch == null) {
                start();
            } else if (heardOfStop) {
                succeed(List.of());
            } else if (stage.round() == 0) {
                compute(false, ByteString.EMPTY);
            } else {
                reduce();
            }
        }

        private void start() {
            Optional<Assignment> assignment = job.start(stage.number(), batch, id, machine.executor());
            if (assignment.isEmpty()) {
                fail();
                return;
            }
            taskBatch = assignment.get().taskBatch();
            started.add(taskBatch);
            sharesWriting = assignment.get().sharesWriting();
            tasks.addAll(taskBatch.tasks());
            if (tasks.isEmpty()) {
                succeed(List.of());
            } else if (stage.round() > 0) {
                assertThat(stage.input().wanted().lineage())
                        .as("a reduce starts on the outputs that were reported last")
                        .isEqualTo(lineageOfLatest(stage.round() - 1));
            }
        }

        /** Otherwise a reduce fetches its input at the moment that it ends. */
        void fetchAll() {
            inputOf(stage).stream().map(stored::get).forEach(writer -> delivered.put(writer.id, writer));
        }

        private void reduce() {
            for (BatchId each : delivered.isEmpty() ? inputOf(stage) : List.<BatchId>of()) {
                SparkTask writer = stored.get(each);
                if (writer == null || !machines.containsValue(writer.machine)) {
                    failToFetch(each);
                    return;
                }
                delivered.put(writer.id, writer);
            }
            List<Long> absent = new ArrayList<>();
            Map<Integer, BitSet> read = new TreeMap<>();
            for (OutputSnapshot.Source source : stage.input().wanted().sources()) {
                SparkTask writer = delivered.get(source.run());
                if (writer == null || leftOutputs.containsKey(writer.id)) {
                    absent.add(source.run());
                } else {
                    source.tasks().forEach(task -> read.put(task, writer.written.get(task)));
                }
            }
            if (!absent.isEmpty()) {
                report(new TaskReport.InputMissing(absent));
                return;
            }
            compute(
                    read.values().stream().anyMatch(wrong -> wrong.get(layout.indexOf(task()))),
                    Digests.lineage(read.keySet().stream()
                            .map(task -> digestOf(task, read.get(task)))
                            .toList()));
        }

        private void compute(boolean readWrong, ByteString reallyRead) {
            int task = task();
            int partitions = stage.writesShuffle() ? layout.size(stage.round() + 1) : 1;
            BitSet wrong = new BitSet();
            wrong.set(0, partitions, readWrong);
            boolean spoiled = spoiling.containsKey(task);
            if (spoiled) {
                wrong.set(spoiling.remove(task) % partitions);
            }
            written.put(task, wrong);
            NavigableMap<Integer, Digest> segments = new TreeMap<>();
            for (int partition = 0; partition < partitions; partition++) {
                Hasher segment = new Hasher("segment").add(task).add(partition).add(wrong.get(partition) ? 1 : 0);
                segments.put(partition, Digest.of(segment.finish().toByteArray(), 0));
            }
            Attempt attempt = attempt()
                    .setDetail(spoiled ? SPOILED : "")
                    .setInput("run " + id)
                    .setResult(TaskResult.newBuilder().setDigest(digestOf(task, wrong)))
                    .addAllCounters(counters.apply(task))
                    .build();
            lineagesRead.put(attempt.getInput(), reallyRead);
            TaskReport report = new TaskReport.Computed(
                    List.of(attempt), SegmentSums.of(layout, stage.round(), new SegmentTable(segments)));
            Optional<TaskBatch> further = tasks.size() == 1 && sharesWriting && machine.cores() == 1
                    ? planner.furtherBatch(serial, id, roomInMaps - written.size(), report)
                    : Optional.empty();
            if (further.isPresent()) {
                taskBatch = further.get();
                started.add(taskBatch);
                tasks.remove();
                tasks.addAll(taskBatch.tasks());
            } else if (tasks.size() == 1 && sharesWriting && job.leavesOutput(id, new HeldOutput(1, 1, 1), report)) {
                leftOutputs.put(id, Map.copyOf(written));
                written.clear();
                sharesWriting = false;
                succeed(List.of());
            } else if (tasks.size() == 1) {
                succeed(List.of(report));
            } else {
                report(report);
            }
        }

        /** The task that is running. */
        int task() {
            return tasks.element();
        }

        Attempt.Builder attempt() {
            return Attempt.newBuilder().setJobId(JOB).setTask(task()).setMachine(machine.name());
        }

        /** Ends the running task like this. */
        void end(AttemptOutcome outcome) {
            report(new TaskReport.NoOutput(outcome));
            step();
        }

        private void report(TaskReport report) {
            tasks.remove();
            Next next = job.taskEnded(id, report);
            if (next == Next.FAIL) {
                fail();
            } else if (next == Next.FINISH) {
                succeed(List.of());
            }
        }

        /** The planner and Spark's scheduler hear of it by separate ways. */
        private void succeed(List<TaskReport> last) {
            if (sharesWriting) {
                job.startsWriting(id).forEach(other -> written.putAll(leftOutputs.get(other)));
            }
            running.remove(this);
            ending.add(this);
            messages.add(() -> {
                last.forEach(report -> job.taskEnded(id, report));
                job.runEnded(id, true);
            });
        }

        void fail() {
            running.remove(this);
            messages.add(() -> job.runEnded(id, false));
        }

        /** Spark forgets that output, and makes it again before it retries this batch. */
        void failToFetch(BatchId block) {
            fail();
            SparkTask writer = stored.remove(block);
            if (writer != null) {
                messages.add(() -> planner.fetchFailed(writer.id));
            }
        }

        /** As a reduce does that hears of a lost executor before it has fetched all of its input. Returns whether it is to stop. */
        boolean sayThatItStillFetches() {
            heardOfStop |= job.stopIfInputIsLost(id);
            step();
            return heardOfStop;
        }

        void failToFetchFirstBlock() {
            failToFetch(inputOf(stage).get(0));
        }

        private void store() {
            ending.remove(this);
            if (machines.containsValue(machine)) {
                stored.put(new BatchId(stage.number(), batch), this);
            }
        }
    }

    final Planner planner;
    final List<TaskSet> stages = new ArrayList<>();
    final List<SparkTask> running = new ArrayList<>();
    /** What each run was told to compute. */
    final List<TaskBatch> started = new ArrayList<>();

    final List<EngineEvent> events = new ArrayList<>();
    /** By task, the partition that its next attempt gets wrong. */
    final Map<Integer, Integer> spoiling = new HashMap<>();
    /** By task, the successful attempt that was reported last. */
    final Map<Integer, Attempt> latest = new HashMap<>();

    IntFunction<List<Counter>> counters = task -> List.of();

    /** A run on a machine of one core takes further batches, until it holds the output of so many maps. */
    int roomInMaps;

    /** Whether the empty task that probes the scheduler is started. */
    boolean startsProbes = true;

    private final Map<String, MachineInfo> machines = new TreeMap<>();
    private final Set<Integer> unfinished = new TreeSet<>();
    private final Map<BatchId, SparkTask> stored = new HashMap<>();
    /** These have succeeded, and Spark's scheduler does not know yet. */
    private final List<SparkTask> ending = new ArrayList<>();
    /** On their way to the planner. */
    private final List<Runnable> messages = new ArrayList<>();

    private final Map<String, ByteString> lineagesRead = new HashMap<>();

    /** By run, the output that it has left to another. Its own file is empty. */
    private final Map<Long, Map<Integer, BitSet>> leftOutputs = new HashMap<>();

    private JobStages job;
    private StageGraph layout;
    private int serial;
    private int executors;
    private long lastRun;

    int groupSize = 1;

    FakeSpark() {
        this(new Planner());
    }

    FakeSpark(Planner planner) {
        this.planner = planner;
    }

    static ByteString digestOf(int task, BitSet wrong) {
        return new Hasher("fake").add(task).add(wrong.toString()).finish();
    }

    void join(String name, int cores) {
        machines.put(name, new MachineInfo("%04d".formatted(executors++), name, name, cores));
        heartbeat(machines.get(name));
        step();
    }

    Heartbeat.Reply heartbeat(MachineInfo machine) {
        ProbeResult passed = new ProbeResult(ProbeResult.Finding.PASSED, "");
        boolean occupied = running.stream().anyMatch(task -> task.machine.equals(machine))
                || (startsProbes && planner.doubtsScheduler());
        return planner.heartbeat(new Heartbeat(machine, occupied, true, false, List.of(passed)));
    }

    void kill(String name) {
        running.removeIf(each -> each.machine.name().equals(name));
        giveUp(name);
    }

    /** As Spark does with an executor that is silent. Its tasks may still speak to the driver. */
    void giveUp(String name) {
        MachineInfo lost = machines.remove(name);
        running.stream().filter(each -> each.machine.equals(lost)).forEach(each -> each.givenUp = true);
        stored.values().removeIf(each -> each.machine.equals(lost) && each.stage.writesShuffle());
        messages.add(() -> planner.executorRemoved(lost.executor()));
    }

    /** The driver has not heard from just these for a while. */
    void setSilent(String... names) {
        planner.setSilent(Arrays.stream(names)
                .filter(machines::containsKey)
                .map(name -> machines.get(name).executor())
                .collect(Collectors.toSet()));
        step();
    }

    boolean hasExecutor(String name) {
        return machines.containsKey(name);
    }

    /** As dynamic allocation does with an idle executor. Its outputs go with it. */
    void releaseIfIdle(String name) {
        if (running.stream().noneMatch(each -> each.machine.name().equals(name))) {
            MachineInfo released = machines.remove(name);
            stored.values().removeIf(each -> each.machine.equals(released) && each.stage.writesShuffle());
            messages.add(() -> planner.executorReleased(released.executor()));
        }
    }

    /** As Spark does when a batch has failed too often. */
    void abort(TaskSet stage) {
        if (unfinished.remove(stage.number())) {
            Set<Integer> needed = neededStages();
            running.stream()
                    .filter(each -> !needed.contains(each.stage.number()))
                    .forEach(each -> each.givenUp = true);
            messages.add(() -> job.stageEnded(stage.number(), Optional.of("a batch failed four times")));
        }
    }

    void tick(int times) {
        for (int time = 0; time < times; time++) {
            for (MachineInfo machine : machines.values()) {
                List<Long> stopped = heartbeat(machine).stoppedRuns();
                running.forEach(task -> task.heardOfStop |= stopped.contains(task.id));
            }
            planner.tick();
            for (ShuffleId stale : planner.takeStaleShuffles()) {
                stored.keySet().removeIf(batch -> batch.stage() == stale.stage());
            }
            step();
        }
    }

    StageGraph open(int maps, int... partitions) {
        Specification specification = Specification.newBuilder()
                .setMaps(maps)
                .addAllPartitions(Ints.asList(partitions))
                .build();
        planner.open(
                OpenJob.newBuilder()
                        .setJobId(JOB)
                        .setSpecification(specification)
                        .build(),
                List.of());
        job = planner.find(++serial).orElseThrow();
        layout = new StageGraph(specification);
        return layout;
    }

    void ask(boolean again, int... tasks) {
        ask(RunTasks.newBuilder().setAgain(again), tasks);
    }

    void ask(RunTasks.Builder how, int... tasks) {
        planner.run(how.setJobId(JOB).addAllTasks(Ints.asList(tasks)).build());
        step();
    }

    void run(int... tasks) {
        ask(false, tasks);
        finishAll();
    }

    void rerun(int task) {
        ask(true, task);
        finishAll();
    }

    void step() {
        PlannerEffects effects = planner.step();
        stages.addAll(effects.stages());
        effects.stages().forEach(stage -> unfinished.add(stage.number()));
        effects.stages().stream()
                .filter(stage -> stage.round() > 0)
                .forEach(stage -> job.dealInGroups(stage, groupSize));
        events.addAll(effects.events());
        for (EngineEvent event : effects.events()) {
            Attempt attempt = event.getAttempt();
            if (!attempt.getResult().getDigest().isEmpty()) {
                latest.put(attempt.getTask(), attempt);
                if (!attempt.getRepeated()) {
                    assertThat(attempt.getConsumed())
                            .as("what task %s says that it consumed", attempt.getTask())
                            .isEqualTo(lineagesRead.get(attempt.getInput()));
                }
            }
        }
    }

    /** All that may happen next without a fault. The first is what a Spark without any delay would do. */
    List<Runnable> moves() {
        return moves(task -> true, Integer.MAX_VALUE);
    }

    /** @param enough the search for tasks to start is slow, and ends once there are so many moves */
    private List<Runnable> moves(Predicate<SparkTask> mayAdvance, int enough) {
        List<Runnable> moves = new ArrayList<>();
        for (Runnable message : messages) {
            moves.add(() -> {
                messages.remove(message);
                message.run();
            });
        }
        ending.forEach(task -> moves.add(task::store));
        for (int number : unfinished) {
            if (isComplete(number)) {
                moves.add(() -> {
                    unfinished.remove(number);
                    messages.add(() -> job.stageEnded(number, Optional.empty()));
                });
            }
        }
        running.stream().filter(mayAdvance).forEach(task -> moves.add(task::advance));
        for (int number : moves.size() < enough ? neededStages() : Set.<Integer>of()) {
            TaskSet stage = stages.get(number);
            List<MachineInfo> free = moves.size() < enough ? freeMachines(stage) : List.of();
            if (!free.isEmpty()
                    && stage.input().shuffles().stream().map(ShuffleId::stage).allMatch(this::isComplete)) {
                for (BatchId batch : batchesOf(number)) {
                    if (moves.size() < enough && !stored.containsKey(batch) && !isUnderWay(batch)) {
                        free.forEach(
                                machine -> moves.add(() -> running.add(new SparkTask(stage, batch.batch(), machine))));
                    }
                }
            }
        }
        return moves;
    }

    void make(Runnable move) {
        move.run();
        step();
    }

    /** Goes on until a task is running, and returns its run. */
    SparkTask startNext() {
        while (running.stream().allMatch(task -> task.taskBatch == null)) {
            make(moves().get(0));
        }
        return running.get(0);
    }

    /** Goes on as far as it can without any running task ending. */
    void startAll() {
        makeAll(task -> task.taskBatch == null);
    }

    void finishAll() {
        makeAll(task -> true);
    }

    private void makeAll(Predicate<SparkTask> mayAdvance) {
        int count = 0;
        for (List<Runnable> moves = moves(mayAdvance, 1); !moves.isEmpty(); moves = moves(mayAdvance, 1)) {
            assertThat(count++).as("moves without an end").isLessThan(MOST_MOVES);
            make(moves.get(0));
        }
    }

    private List<MachineInfo> freeMachines(TaskSet stage) {
        boolean restricted = stage.machines().stream().anyMatch(machines::containsValue);
        return machines.values().stream()
                .filter(machine -> !restricted || stage.machines().contains(machine))
                .filter(machine -> running.stream()
                                .filter(task -> task.machine.equals(machine))
                                .count()
                        < machine.cores())
                .toList();
    }

    private boolean isUnderWay(BatchId batch) {
        return List.of(running, ending).stream()
                .flatMap(List::stream)
                .anyMatch(task -> !task.givenUp && batch.equals(new BatchId(task.stage.number(), task.batch)));
    }

    /** The unfinished stages, and those whose lost outputs they wait for. */
    private Set<Integer> neededStages() {
        Set<Integer> needed = new TreeSet<>(unfinished);
        for (int number = stages.size() - 1; number >= 0; number--) {
            if (needed.contains(number) && !isComplete(number)) {
                needed.addAll(Lists.transform(stages.get(number).input().shuffles(), ShuffleId::stage));
            }
        }
        return needed;
    }

    private boolean isComplete(int stage) {
        for (int batch = stages.get(stage).batches().size() - 1; batch >= 0; batch--) {
            if (!stored.containsKey(new BatchId(stage, batch))) {
                return false;
            }
        }
        return true;
    }

    private List<BatchId> batchesOf(int stage) {
        return IntStream.range(0, stages.get(stage).batches().size())
                .mapToObj(batch -> new BatchId(stage, batch))
                .toList();
    }

    private List<BatchId> inputOf(TaskSet stage) {
        return stage.input().shuffles().stream()
                .map(ShuffleId::stage)
                .flatMap(each -> batchesOf(each).stream())
                .toList();
    }

    private ByteString lineageOfLatest(int round) {
        return Digests.lineage(IntStream.range(layout.first(round), layout.end(round))
                .mapToObj(task -> latest.get(task).getResult().getDigest())
                .toList());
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
