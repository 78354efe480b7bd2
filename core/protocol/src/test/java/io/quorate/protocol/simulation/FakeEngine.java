package io.quorate.protocol.simulation;

import static com.google.common.base.Preconditions.checkState;
import static io.quorate.protocol.simulation.Violation.Promise.ENGINE_CONTRACT;
import static io.quorate.protocol.simulation.Violation.require;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.CounterChecksums;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Counter;
import io.quorate.protocol.wire.DamagedInput;
import io.quorate.protocol.wire.EngineCommand;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.FailureKind;
import io.quorate.protocol.wire.JobIds;
import io.quorate.protocol.wire.KeepOutputs;
import io.quorate.protocol.wire.Machines;
import io.quorate.protocol.wire.Mended;
import io.quorate.protocol.wire.OpenJob;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.TaskResult;
import io.quorate.protocol.wire.Trouble;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.OptionalLong;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.DoubleUnaryOperator;
import java.util.function.ToLongBiFunction;

/** An engine that does what engine.proto says and no more. It outlives its coordinator. */
final class FakeEngine {
    private static final long COLLUDED_ERROR = 666;
    private static final long WAVERED_ERROR = 7;
    private static final long LOOK_AT_WORK_MILLIS = 30_000;

    /** Sorting what was set aside for a sixth of the job took a prototype 0.27 core-s a GB, and the scan 3.39. */
    private static final double SET_ASIDE_MAP_COST = 0.3;

    private final World world;
    private final Node node;
    private final List<Machine> machines = new ArrayList<>();
    private final Map<String, OpenedJob> jobs = new LinkedHashMap<>();
    private final List<Attempt> computed = new ArrayList<>();
    private final List<Attempt> reportedErrors = new ArrayList<>();
    private Set<String> quarantined = Set.of();
    /** The running tasks that do not hang. */
    private int advancing;

    private boolean looksAtWork;
    private boolean offerIsDue;
    private int demandAtOffer;

    /** The tasks that one slot computes together. */
    private record Run(OpenedJob open, List<Integer> tasks, Machine machine, int life, boolean hangs, long number) {}

    private final Set<Run> runs = new LinkedHashSet<>();
    private long runsStarted;
    private Priority pauseBelow = Priority.LOW;
    private Priority preparingAt = Priority.LOW;

    /** The maps whose outputs are kept from before the job, each with its error, which is 0 if it is right. */
    final Map<Integer, Long> kept = new HashMap<>();

    final List<KeepOutputs> keepCommands = new ArrayList<>();

    /** If set, it draws anew what is kept for each job that is opened. */
    Dice preparing;

    /** How long its tasks take, in percent of the job's own time. */
    int pacePercent = 100;
    /** Tasks take up to this many percent longer, at random. */
    int jitterPercent;

    /** A slot takes so many consecutive splits at once, which makes a very large job quick to simulate. */
    int splitsPerSlot = 1;
    /** If set, slots that tasks have freed are filled this much later and all together, which is as quick to simulate. */
    int offerMillis;
    /** Whether the job with the fewest running tasks goes first, as in Spark's fair pools, and not the oldest. */
    boolean sharesFairly;
    /** Whether a map that runs again sets its records aside anew, as in the real engine. The contract leaves that open. */
    boolean repeatsSetAside;
    /** The scratch disks hold so many tasks' intermediate outputs, of all open jobs together. Empty if there is no end. */
    OptionalInt scratchOutputs = OptionalInt.empty();
    /** The next so many attempts that succeed lose their machine's JVM instead. */
    int jvmDeaths;
    /** A task's time at full pace. For a map, that of a job with one stripe. */
    ToLongBiFunction<OpenedJob, Integer> taskMillis = (open, task) -> open.job.taskMillis();

    /**
     * From the share of a job's stripes that a map computes, to the share of the whole map's time that it takes. With maps
     * as 0.7 of a run, this gives what a prototype measured: no stripe costs 0.13 of a run, a sixth 0.29, and half 0.59.
     */
    DoubleUnaryOperator mapCost = stripes -> 0.186 + 0.886 * stripes;

    /** The same for a map that reads set-aside records. */
    DoubleUnaryOperator setAsideMapCost = stripes -> stripes * SET_ASIDE_MAP_COST;

    FakeEngine(World world, Node node, int machineCount) {
        this.world = world;
        this.node = node;
        for (int index = 1; index <= machineCount; index++) {
            machines.add(new Machine(node.site() + index));
        }
    }

    List<Machine> machines() {
        return machines;
    }

    /** Every attempt that really ran, in the order of their ends, over all of the engine's lives. */
    List<Attempt> computed() {
        return computed;
    }

    /** The wrong outputs that it has computed or reused. */
    List<Attempt> reportedErrors() {
        return reportedErrors;
    }

    /** Whether the attempt's error is one that a machine makes every time. */
    static boolean isRepeatable(FakeJob job, Attempt attempt) {
        int task = attempt.getTask();
        return attempt.getResult().equals(job.output(task, repeatedError(attempt.getMachine(), task)))
                || attempt.getResult().equals(job.output(task, COLLUDED_ERROR));
    }

    private static long repeatedError(String machine, int task) {
        return new Dice(((long) machine.hashCode() << 32) + task).anyLong();
    }

    /** The runs that were under way, and the tasks that could have started, when slots were last filled together. */
    int demandAtOffer() {
        return demandAtOffer;
    }

    boolean isBusy() {
        return machines.stream().anyMatch(machine -> machine.running > 0);
    }

    void perform(EngineCommand command) {
        switch (command.getKindCase()) {
            case OPEN_JOB -> open(command.getOpenJob());
            case RUN_TASKS -> ask(command.getRunTasks());
            case CLOSE_JOB -> jobs.remove(command.getCloseJob());
            case KEEP_JOBS -> {
                // It is the first command of a new connection.
                pauseBelow = Priority.LOW;
                jobs.keySet().retainAll(command.getKeepJobs().getIdsList());
            }
            case QUARANTINE -> quarantined = Set.copyOf(command.getQuarantine().getNamesList());
            case PAUSE_BELOW -> {
                setPriorities(Priority.of(command.getPauseBelow()), preparingAt);
                return;
            }
            case KEEP_OUTPUTS -> {
                kept.keySet().removeAll(command.getKeepOutputs().getDoubtfulTasksList());
                keepCommands.add(command.getKeepOutputs());
            }
            default -> throw new Violation(ENGINE_CONTRACT, node + " sent its engine " + command);
        }
        startTasks();
    }

    /** A client has input prepared. Low ends that. */
    void prepareAt(Priority priority) {
        setPriorities(pauseBelow, priority);
        node.fromEngine(
                EngineEvent.newBuilder().setPreparingAt(priority.number()).build());
    }

    private void setPriorities(Priority ofJobs, Priority ofPreparations) {
        List<OpenedJob> paused = jobs.values().stream().filter(this::isPaused).toList();
        pauseBelow = ofJobs;
        preparingAt = ofPreparations;
        List<Run> stopped = runs.stream().filter(run -> isPaused(run.open())).toList();
        for (Run run : stopped) {
            end(run);
            run.tasks().forEach(run.open().waiting::set);
        }
        if (!stopped.isEmpty() || !paused.isEmpty()) {
            startTasks();
        }
    }

    private boolean isPaused(OpenedJob open) {
        return pauseBelow.isAbove(open.priority) || preparingAt.isAbove(open.priority);
    }

    private void end(Run run) {
        runs.remove(run);
        advancing -= run.hangs() ? 0 : 1;
        run.tasks().forEach(run.open().running::clear);
        run.machine().running -= run.machine().life == run.life() ? 1 : 0;
    }

    void announceMachines() {
        Machines.Builder alive = Machines.newBuilder();
        machines.stream().filter(machine -> machine.alive).forEach(machine -> alive.addNames(machine.name));
        node.fromEngine(EngineEvent.newBuilder().setMachines(alive).build());
    }

    /** The process dies, and all that it held. */
    void forgetEverything() {
        jobs.clear();
        kept.clear();
        quarantined = Set.of();
        stopRunningTasks();
    }

    void stopRunningTasks() {
        for (Machine machine : machines) {
            machine.life++;
            machine.running = 0;
        }
    }

    void kill(Machine machine) {
        machine.alive = false;
        machine.life++;
        machine.running = 0;
        for (OpenedJob open : jobs.values()) {
            open.loseSetAside(machine);
            for (int task = 0; task < open.outputs.length; task++) {
                if (open.outputs[task] != null && open.outputs[task].machine() == machine && !open.job.isLast(task)) {
                    open.lose(task);
                }
            }
        }
        announceMachines();
        startTasks();
    }

    void revive(Machine machine) {
        machine.alive = true;
        announceMachines();
        startTasks();
    }

    /** Damages the task's stored segments in every job that has them. */
    void rot(int task) {
        for (OpenedJob open : jobs.values()) {
            if (task < open.outputs.length && open.outputs[task] != null && !open.job.isLast(task)) {
                open.rotten.set(task);
            }
        }
    }

    private void open(OpenJob command) {
        checkState(
                command.getMoreRootsCount() == command.getSpecification().getMoreInputsCount(), "an input has no root");
        jobs.computeIfAbsent(command.getJobId(), id -> new OpenedJob(id, world.jobOf(command.getSpecification())))
                        .reuses =
                command.getReusePrepared();
        jobs.get(command.getJobId()).priority = Priority.of(command.getPriority());
        if (preparing != null) {
            drawKeptMaps(jobs.get(command.getJobId()).job);
        }
        require(
                node.isByzantine()
                        || jobs.get(command.getJobId()).job.specification().equals(command.getSpecification()),
                ENGINE_CONTRACT,
                "%s opened %s with two specifications",
                node,
                command.getJobId());
    }

    private void ask(RunTasks command) {
        OpenedJob open = jobs.get(command.getJobId());
        require(open != null, ENGINE_CONTRACT, "%s asked for tasks of %s, which is not open", node, command.getJobId());
        world.oracle().asked(node, command);
        open.ask(command);
        for (int task : command.getTasksList()) {
            if (command.getAgain()) {
                kept.remove(task);
            } else if (open.reuses && kept.containsKey(task) && open.isUntouchedMap(task)) {
                reuse(open, task);
            }
        }
    }

    private void drawKeptMaps(FakeJob job) {
        double share = preparing.chance(0.25) ? 0 : 0.9;
        kept.clear();
        for (int task = 0; task < job.stripes().tasks(); task++) {
            if (job.roundOf(task) == 0 && preparing.chance(share)) {
                // With f = 0 no vote could catch a wrong output.
                kept.put(task, world.federation().faults() > 0 && preparing.chance(0.03) ? preparing.anyLong() : 0);
            }
        }
    }

    /** A failure is never kept, and neither is an output of a machine that is dead or in quarantine. */
    private void reuse(OpenedJob open, int task) {
        Machine machine = machines.get(task % machines.size());
        if (!machine.alive
                || quarantined.contains(machine.name)
                || task == open.job.failingTask()
                || open.job.isNondeterministicAt(task)) {
            return;
        }
        long error = kept.get(task);
        Output output = hitsOnlyACounter(open.job, task, error)
                ? flipCounter(outputOf(open.job, task, machine, 0, 0), error)
                : outputOf(open.job, task, machine, error, 0);
        machine.spoiledATask |= error != 0;
        open.waiting.clear(task);
        open.scanned(task, machine);
        open.keep(task, output);
        report(attempt(open, task, machine)
                .setResult(output.result())
                .addAllCounters(output.counters())
                .setReused(true)
                .build());
    }

    private void startTasks() {
        List<OpenedJob> inTurn = new ArrayList<>(jobs.values());
        inTurn.removeIf(this::isPaused);
        inTurn.sort(Comparator.comparingInt(open -> sharesFairly ? open.running.cardinality() : 0));
        for (OpenedJob open : inTurn) {
            boolean changed = !open.waiting.isEmpty();
            while (changed) {
                open.replaceWhatIsLost();
                changed = repeatOutputs(open) || (offerMillis == 0 ? startOne(open) : fillSlots(open));
            }
        }
    }

    private boolean repeatOutputs(OpenedJob open) {
        int[] tasks = open.repeatable().stream()
                .filter(task -> open.outputs[task].inputError() == open.inputError(task))
                .toArray();
        for (int task : tasks) {
            Output held = open.outputs[task];
            open.waiting.clear(task);
            report(attempt(open, task, held.machine())
                    .setResult(held.result())
                    .addAllCounters(held.counters())
                    .setRepeated(true)
                    .build());
        }
        return tasks.length > 0;
    }

    private boolean startOne(OpenedJob open) {
        if (freeMachine(List.of(), () -> false) == null) {
            return false;
        }
        for (BitSet tasks : open.startableInTurn()) {
            for (int task = tasks.nextSetBit(0); task >= 0; task = tasks.nextSetBit(task + 1)) {
                int at = task;
                Machine machine = freeMachine(open.avoided(task), () -> shunsSlow(open, at));
                if (machine != null) {
                    startOrMend(open, task, machine);
                    return true;
                }
            }
        }
        return false;
    }

    /** Returns whether it has stopped at a rotten output, which changes what may start. */
    private boolean fillSlots(OpenedJob open) {
        List<BitSet> startable = open.startableInTurn();
        demandAtOffer =
                advancing + startable.stream().mapToInt(BitSet::cardinality).sum();
        for (BitSet tasks : startable) {
            for (int task = tasks.nextSetBit(0); task >= 0; task = tasks.nextSetBit(task + 1)) {
                int at = task;
                Machine machine = freeMachine(open.avoided(task), () -> shunsSlow(open, at));
                if (machine == null && open.avoided(task).isEmpty()) {
                    return false;
                }
                if (machine != null && open.waiting.get(task)) {
                    startOrMend(open, task, machine);
                    if (open.waiting.get(task)) {
                        return true;
                    }
                }
            }
        }
        return false;
    }

    private void offerFreedSlot() {
        if (offerMillis == 0) {
            startTasks();
        } else if (!offerIsDue) {
            offerIsDue = true;
            world.timeline().after(offerMillis, () -> {
                offerIsDue = false;
                startTasks();
            });
        }
    }

    private void startOrMend(OpenedJob open, int task, Machine machine) {
        int rotten = open.rottenInputOf(task);
        if (rotten >= 0) {
            mend(open, rotten);
        } else {
            start(open, task, machine);
        }
    }

    private void mend(OpenedJob open, int task) {
        open.lose(task);
        node.fromEngine(EngineEvent.newBuilder()
                .setMended(Mended.newBuilder().setJobId(open.id).setTask(task).setDescription("a bad checksum"))
                .build());
    }

    /** As the real engine does, for reduces that fit into one wave, and for the last two waves of the maps that read their input. */
    private boolean shunsSlow(OpenedJob open, int task) {
        return open.job.roundOf(task) == 1
                || (open.job.roundOf(task) == 0
                        && !open.hasSetAside(task)
                        && open.countWaitingBeside(task) <= 2 * machines.size() * machines.get(0).slots);
    }

    private Machine freeMachine(List<String> avoided, BooleanSupplier shunsSlow) {
        Machine best = null;
        int bestRank = Integer.MAX_VALUE;
        // The search starts anywhere: nothing may depend on which machine Spark happens to choose.
        int offset = world.dice().below(machines.size());
        for (int index = 0; index < machines.size() && bestRank > 0; index++) {
            Machine machine = machines.get((offset + index) % machines.size());
            int rank = (quarantined.contains(machine.name) ? 4 : 0)
                    + ((!avoided.isEmpty() && avoided.contains(machine.name))
                                    || (machine.slowness > 1 && shunsSlow.getAsBoolean())
                            ? 2
                            : 0)
                    + (machine.hasFreeSlot() ? 0 : 1);
            if (machine.alive && rank < bestRank) {
                best = machine;
                bestRank = rank;
            }
        }
        return best != null && best.hasFreeSlot() ? best : null;
    }

    private void start(OpenedJob open, int task, Machine machine) {
        List<Integer> tasks = open.computedWith(task, splitsPerSlot);
        Optional<Machine> scanner = open.takeSetAside(tasks).filter(each -> !quarantined.contains(each.name));
        // Records that were set aside are an attempt by the machine that scanned them, wherever they are sorted.
        Machine author = scanner.orElse(machine);
        List<Runnable> ends = new ArrayList<>();
        if (open.job.roundOf(task) == 0) {
            ends.add(() -> open.scanned(task, machine));
            if (repeatsSetAside && scanner.isEmpty()) {
                ends.add(() -> open.scannedAgain(task, machine));
            }
        }
        boolean hangs = false;
        for (int each : tasks) {
            open.waiting.clear(each);
            open.running.set(each);
            Defect defect = author.strike(each);
            hangs |= defect == Defect.NEVER_FINISHES;
            long inputError = open.inputError(each);
            Attempt.Builder attempt = attempt(open, each, author);
            ends.add(() -> finish(open, attempt, author, defect, inputError));
        }
        machine.running++;
        Run run = new Run(open, tasks, machine, machine.life, hangs, runsStarted++);
        runs.add(run);
        if (hangs) {
            return;
        }
        advancing++;
        lookAtWorkLater();
        int stripes = open.job.stripes().count();
        DoubleUnaryOperator cost = scanner.isPresent() ? setAsideMapCost : mapCost;
        double share =
                stripes == 1 || open.job.roundOf(task) > 0 ? 1 : cost.applyAsDouble((double) tasks.size() / stripes);
        long millis = ((long) (taskMillis.applyAsLong(open, task) * share * machine.slowness))
                * pacePercent
                * (100 + world.dice().between(0, jitterPercent))
                / 10_000;
        world.timeline().after(millis, () -> {
            if (!runs.contains(run)) {
                return;
            }
            end(run);
            if (machine.life != run.life()) {
                tasks.forEach(open.waiting::set);
            } else if (jobs.get(open.id) == open) {
                ends.forEach(Runnable::run);
            }
            offerFreedSlot();
        });
    }

    private void lookAtWorkLater() {
        if (!looksAtWork) {
            looksAtWork = true;
            world.timeline().after(LOOK_AT_WORK_MILLIS, this::announceWork);
        }
    }

    private void announceWork() {
        looksAtWork = false;
        JobIds.Builder working = JobIds.newBuilder();
        if (advancing > 0) {
            lookAtWorkLater();
            jobs.values().stream()
                    .filter(open -> !open.running.isEmpty() || !open.waiting.isEmpty())
                    .forEach(open -> working.addIds(open.id));
        }
        node.fromEngine(EngineEvent.newBuilder().setWorking(working).build());
    }

    private void finish(OpenedJob open, Attempt.Builder attempt, Machine machine, Defect defect, long inputError) {
        int task = attempt.getTask();
        FakeJob job = open.job;
        Trouble trouble = troubleOf(job, task, defect);
        TaskResult failure = trouble == null ? failureOf(job, task, machine, defect, inputError) : null;
        if (trouble != null) {
            attempt.setTrouble(trouble);
        } else if (failure != null) {
            attempt.setResult(failure).setInput("input of " + task).setDetail(FakeJob.FAILURE_DETAIL);
        } else {
            long error = errorOf(job, task, machine, defect);
            Output output = defect == Defect.FLIPS_A_COUNTER
                            || (defect == Defect.FLIPS_BITS && hitsOnlyACounter(job, task, error))
                    ? flipCounter(outputOf(job, task, machine, inputError, inputError), error)
                    : outputOf(job, task, machine, inputError + error, inputError);
            open.keep(task, output);
            if (job.isLast(task)) {
                node.store().write(FakeStore.partOf(job, task, output.result()));
            }
            attempt.setResult(output.result()).addAllCounters(output.counters());
        }
        machine.spoiledATask |= defect != null && defect != Defect.FULL_DISK && defect != Defect.LACKS_MEMORY;
        Attempt finished = attempt.build();
        computed.add(finished);
        report(finished);
    }

    private Output outputOf(FakeJob job, int task, Machine machine, long error, long inputError) {
        TaskResult result = error == 0 ? job.truth(task) : job.output(task, error);
        return new Output(result, job.counters(task, error), machine, error, spoiledBy(error), inputError);
    }

    /** Half of the random errors do, in a task that has counters and would otherwise repeat. */
    private static boolean hitsOnlyACounter(FakeJob job, int task, long error) {
        return error % 2 != 0
                && !job.isNondeterministicAt(task)
                && !job.counters(task, 0).isEmpty();
    }

    /** Several bits flip, so that two sites are never wrong alike by chance. The task's digest stays as it is. */
    private static Output flipCounter(Output right, long bits) {
        List<Counter> counters = new ArrayList<>(right.counters());
        counters.set(
                0,
                counters.get(0).toBuilder()
                        .setValue(counters.get(0).getValue() ^ bits)
                        .build());
        return new Output(
                CounterChecksums.addTo(right.result(), counters),
                counters,
                right.machine(),
                right.error(),
                right.spoiledPartitions(),
                right.inputError());
    }

    private Trouble troubleOf(FakeJob job, int task, Defect defect) {
        FakeStore store = node.store();
        if (store.failing || !store.hasBlobsOf(job)) {
            return Trouble.newBuilder().setDescription("a blob cannot be read").build();
        }
        if (store.input().isOutOfReach && job.roundOf(task) == 0) {
            return Trouble.newBuilder()
                    .setDescription("no DataNode answers")
                    .setDamagedInput(
                            DamagedInput.newBuilder().setFile(job.indexOf(task)).setOutOfReach(true))
                    .build();
        }
        OptionalLong chunk = job.roundOf(task) == 0
                ? store.input().damagedChunk(job.specification(), job.indexOf(task))
                : OptionalLong.empty();
        if (chunk.isPresent() || (defect == Defect.CANNOT_READ_INPUT && job.roundOf(task) == 0)) {
            return Trouble.newBuilder()
                    .setDescription("the input does not match the manifest")
                    .setDamagedInput(
                            DamagedInput.newBuilder().setFile(job.indexOf(task)).setChunk(chunk.orElse(0)))
                    .build();
        }
        if (defect == Defect.FULL_DISK || (job.isLast(task) ? store.full : isScratchFull())) {
            return Trouble.newBuilder()
                    .setDescription("no space left on device")
                    .setScratchFull(true)
                    .build();
        }
        if (defect == Defect.DAMAGES_SPILLS) {
            return Trouble.newBuilder()
                    .setDescription("a spill is damaged")
                    .setMachineAtFault(true)
                    .build();
        }
        return null;
    }

    boolean isScratchFull() {
        return scratchOutputs.isPresent()
                && jobs.values().stream().mapToLong(OpenedJob::outputsInScratch).sum() >= scratchOutputs.getAsInt();
    }

    private TaskResult failureOf(FakeJob job, int task, Machine machine, Defect defect, long inputError) {
        if (defect == Defect.THROWS || defect == Defect.FRAMES_THE_JOB) {
            return FakeJob.failure(FailureKind.FAILURE_KIND_EXCEPTION, defect == Defect.THROWS ? machine.name : "");
        }
        if (defect == Defect.LACKS_MEMORY) {
            return FakeJob.failure(FailureKind.FAILURE_KIND_OUT_OF_MEMORY, "");
        }
        if (inputError != 0) {
            // Garbage often makes a reducer throw, and alike at every site, whatever the garbage was.
            return world.garbageThrows && !job.wavers() && inputError % 3 == 0
                    ? FakeJob.failure(FailureKind.FAILURE_KIND_EXCEPTION, "")
                    : null;
        }
        if (task == job.failingTask() && defect != Defect.COLLUDES) {
            return job.truth(task);
        }
        if (jvmDeaths > 0) {
            jvmDeaths--;
            return FakeJob.failure(FailureKind.FAILURE_KIND_DEAD_JVM, "");
        }
        return null;
    }

    private long errorOf(FakeJob job, int task, Machine machine, Defect defect) {
        if (defect == null && job.wavers() && job.isNondeterministicAt(task)) {
            return world.dice().chance(0.5) ? 0 : WAVERED_ERROR;
        }
        if (defect == Defect.FLIPS_BITS || defect == Defect.FLIPS_A_COUNTER || job.isNondeterministicAt(task)) {
            return world.dice().anyLong();
        }
        if (defect == Defect.REPEATS_ERROR) {
            return repeatedError(machine.name, task);
        }
        return defect == Defect.COLLUDES ? COLLUDED_ERROR : 0;
    }

    /** Most flips spoil one partition's segment. Some spoil several, or only a counter. */
    private long spoiledBy(long error) {
        return error == COLLUDED_ERROR || error == WAVERED_ERROR ? -1 : world.spoiledPartitions.applyAsLong(error);
    }

    private static Attempt.Builder attempt(OpenedJob open, int task, Machine machine) {
        ByteString consumed = open.consumed(task);
        return Attempt.newBuilder()
                .setJobId(open.id)
                .setTask(task)
                .setMachine(machine.name)
                .setConsumed(consumed);
    }

    /** The oracle is told the result that the site should vote for. The checksum in it is the coordinator's to set. */
    private void report(Attempt attempt) {
        world.oracle().attempted(node, attempt);
        TaskResult result = attempt.getResult();
        if (attempt.hasResult()
                && result.getFailureValue() == 0
                && !result.equals(jobs.get(attempt.getJobId()).job.truth(attempt.getTask()))) {
            reportedErrors.add(attempt);
        }
        // As on a socket, each report brings its own copies of the names.
        Attempt.Builder reported = attempt.toBuilder()
                .setJobIdBytes(ByteString.copyFromUtf8(attempt.getJobId()))
                .setMachineBytes(ByteString.copyFromUtf8(attempt.getMachine()));
        if (attempt.hasResult()) {
            reported.getResultBuilder().clearCountersChecksum();
        }
        node.fromEngine(EngineEvent.newBuilder().setAttempt(reported).build());
    }
}
