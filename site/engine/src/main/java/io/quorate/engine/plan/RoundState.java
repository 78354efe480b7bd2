package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Maps;
import com.google.common.collect.Multimaps;
import com.google.common.collect.Multiset;
import com.google.common.collect.Sets;
import com.google.common.collect.SortedSetMultimap;
import com.google.common.collect.TreeMultimap;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.engine.model.ShuffleId;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Attempt;
import java.util.BitSet;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Function;

/**
 * The tasks of one round of one stripe, or the maps of the stripes that share a scan: which are pending, and the output that is wanted of each. A pending task is either
 * <em>waiting</em> for a stage, <em>assigned</em> to one, or {@linkplain DeferredMaps deferred}. A task can be pending and have an output too, which then
 * stays until a new one replaces it.
 */
final class RoundState {
    /**
     * @param attempts one for each stripe
     * @param inputFingerprint of the segments that it was computed from
     * @param reusableWith the starts of the stripes, if a later job could use this map's output
     */
    record Output(
            List<KeptAttempt> attempts,
            Place place,
            SegmentSums fingerprints,
            long inputFingerprint,
            Optional<List<ByteString>> reusableWith) {
        boolean canBeReported() {
            return attempts.stream().allMatch(KeptAttempt::isWhole);
        }

        List<Attempt> toReport() {
            return attempts.stream().map(KeptAttempt::unpack).toList();
        }

        Output writtenBy(long writer) {
            Place moved = new Place(place.shuffle(), place.run(), place.task(), place.holder(), writer);
            return new Output(attempts, moved, fingerprints, inputFingerprint, reusableWith);
        }

        long run() {
            return place.run();
        }

        MachineInfo holder() {
            return place.holder();
        }
    }

    /**
     * Where an output lies, and the number of the task that made it.
     *
     * @param run the one that computed it
     * @param writer the run in whose file it lies: see {@link SharedWrites}
     */
    record Place(ShuffleId shuffle, long run, int task, MachineInfo holder, long writer) {
        Place(ShuffleId shuffle, long run, int task, MachineInfo holder) {
            this(shuffle, run, task, holder, run);
        }
    }

    private final int round;
    private final List<Integer> stripes;
    private final int size;
    private final SortedMap<Integer, TaskSet.Request> waiting = new TreeMap<>();
    private final Map<Integer, TaskSet> assigned = new HashMap<>();
    private final SortedMap<Integer, Output> outputs = new TreeMap<>();
    private final SortedSetMultimap<Long, Integer> tasksByRun = TreeMultimap.create();
    private final Multiset<ShuffleId> outputsByShuffle = LinkedHashMultiset.create();

    /** A run may still be listed under itself after another has written its output. */
    private final SortedSetMultimap<Long, Long> runsByWriter = TreeMultimap.create();

    /** The runs whose output waits in memory for another run to write it. */
    private final Set<Long> unwritten = new HashSet<>();

    /** The executors that have had an output. Spark reads their files, even if no output in them is wanted any more. */
    private final Set<MachineInfo> holders = new HashSet<>();

    private final Set<Integer> deferred = new HashSet<>();
    private final BitSet lost = new BitSet();
    private final SegmentSums fingerprints;

    private final Map<Integer, RoundInput> asInputByStripe = new HashMap<>();
    private final BitSet asked = new BitSet();
    private int askedCount;
    private int version;

    RoundState(JobHandle job, int round, List<Integer> stripes) {
        this.round = round;
        this.stripes = stripes;
        this.size = job.stripes().layout().size(round);
        this.fingerprints = new SegmentSums(job.layout(), round);
    }

    int round() {
        return round;
    }

    List<Integer> stripes() {
        return stripes;
    }

    /** Those that are pending or have an output. */
    Set<Integer> wanted() {
        return Sets.union(outputs.keySet(), Sets.union(Sets.union(waiting.keySet(), deferred), assigned.keySet()));
    }

    /** Whether over half of the tasks have been asked for, and not just a few to break ties. */
    boolean isMostlyWanted() {
        return 2 * askedCount > size;
    }

    /** Asks for all that is wanted of another scan, whose place this one takes. */
    void succeed(RoundState earlier) {
        earlier.wanted().forEach(task -> ask(task, TaskSet.Request.PLAIN));
        version = Math.max(version, earlier.version + 1);
    }

    /** Nothing is wanted any more. */
    void clear() {
        waiting.clear();
        assigned.clear();
        deferred.clear();
        List.copyOf(outputs.keySet()).forEach(this::discard);
    }

    /** Asking for a task that is assigned adds nothing, nor does asking plainly for one that waits. */
    void ask(int task, TaskSet.Request request) {
        askedCount += asked.get(task % size) ? 0 : 1;
        asked.set(task % size);
        if (!request.equals(TaskSet.Request.PLAIN)) {
            deferred.remove(task);
        }
        if (!assigned.containsKey(task) && !deferred.contains(task)) {
            waiting.merge(task, request, (earlier, later) -> later.again() ? later : earlier);
        }
    }

    /** The task, which was taken from the waiting ones, stays pending until it is resumed. */
    void defer(int task) {
        deferred.add(task);
    }

    void resume(int task, TaskSet.Request request) {
        if (deferred.remove(task)) {
            ask(task, request);
        }
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** The different ways in which the waiting tasks were asked for. */
    Set<TaskSet.Request> waitingRequests() {
        return new HashSet<>(waiting.values());
    }

    /** Takes the tasks that were asked for in one of these ways. */
    SortedMap<Integer, TaskSet.Request> takeWaiting(Set<TaskSet.Request> requests) {
        SortedMap<Integer, TaskSet.Request> taken = new TreeMap<>(waiting);
        taken.values().retainAll(requests);
        waiting.values().removeAll(requests);
        return taken;
    }

    void assign(int task, TaskSet stage) {
        waiting.remove(task);
        deferred.remove(task);
        assigned.put(task, stage);
    }

    boolean isPending(int task) {
        return waiting.containsKey(task) || assigned.containsKey(task) || deferred.contains(task);
    }

    boolean isAssigned(int task) {
        return assigned.containsKey(task);
    }

    int assignedCount() {
        return assigned.size();
    }

    int pendingCount() {
        return waiting.size() + assigned.size();
    }

    boolean isAssigned(int task, TaskSet stage) {
        return assigned.containsKey(task) && assigned.get(task).number() == stage.number();
    }

    /** The task is no longer pending. */
    void release(int task) {
        assigned.remove(task);
    }

    /** Lets an assigned task wait for another stage. */
    void putBack(int task) {
        waiting.put(task, assigned.remove(task).request());
    }

    /** A waiting task would now rather run anywhere but on these machines. */
    void avoid(int task, Set<String> machines) {
        waiting.computeIfPresent(task, (key, request) -> new TaskSet.Request(request.again(), Set.copyOf(machines)));
    }

    /** Lets an assigned task wait for another stage, which goes ahead of the others. */
    void putBackFirst(int task) {
        TaskSet.Request request = assigned.remove(task).request();
        waiting.put(task, new TaskSet.Request(request.again(), request.avoided(), true));
    }

    void putAllBack() {
        List.copyOf(assigned.keySet()).forEach(this::putBack);
    }

    Optional<Output> output(int task) {
        return Optional.ofNullable(outputs.get(task));
    }

    Collection<Output> outputs() {
        return outputs.values();
    }

    /** They are made again once the next round waits for them. */
    void discardOutputsIn(Set<ShuffleId> shuffles) {
        List.copyOf(Maps.filterValues(
                                outputs,
                                output -> shuffles.contains(output.place().shuffle()))
                        .keySet())
                .forEach(this::discard);
    }

    /** The tasks whose wanted outputs this run computed. */
    List<Integer> tasksOf(long run) {
        return List.copyOf(tasksByRun.get(run));
    }

    void addUnwritten(long run) {
        unwritten.add(run);
    }

    /** Returns whether the run's output was waiting. */
    boolean takeUnwritten(long run) {
        return unwritten.remove(run);
    }

    void setWriter(long run, long writer) {
        tasksOf(run).forEach(task -> put(task, outputs.get(task).writtenBy(writer)));
    }

    private long writerOf(long run) {
        return outputs.get(tasksByRun.get(run).first()).place().writer();
    }

    /** Those that have a wanted output in the file of one of these. */
    List<Long> runsWrittenBy(Set<Long> writers) {
        return writers.stream()
                .sorted()
                .flatMap(writer -> runsByWriter.get(writer).stream()
                        .filter(run -> tasksByRun.containsKey(run) && writerOf(run) == writer))
                .toList();
    }

    /** The run that computed the task's output in this input. Empty if that output has been replaced. */
    List<Long> makerOf(int task, RoundInput input) {
        return output(task).stream()
                .filter(output -> input.wanted().sources().stream()
                        .anyMatch(source -> source.run() == output.place().writer()))
                .map(Output::run)
                .toList();
    }

    /** The run's outputs are lost. */
    void makeAgain(long run, TaskSet.Request request) {
        for (int task : tasksOf(run)) {
            discard(task);
            ask(task, request);
        }
    }

    /** Those that computed a wanted output. */
    List<Long> runs() {
        return List.copyOf(tasksByRun.keySet());
    }

    /** Those that hold a wanted output. */
    List<ShuffleId> shuffles() {
        return List.copyOf(outputsByShuffle.elementSet());
    }

    /** Those whose wanted outputs lie with this executor. */
    List<Long> runsAt(MachineInfo holder) {
        return runs().stream()
                .filter(run -> holderOf(run).orElseThrow().equals(holder))
                .toList();
    }

    /** Whether the next round would fetch from this executor. */
    boolean hasFilesAt(MachineInfo holder) {
        return holders.contains(holder);
    }

    /** Empty if nothing that this run wrote is wanted. */
    Optional<MachineInfo> holderOf(long run) {
        return tasksOf(run).stream().findFirst().map(task -> outputs.get(task).holder());
    }

    void put(int task, Output output) {
        removeOutput(task);
        lost.clear(task);
        outputs.put(task, output);
        holders.add(output.holder());
        outputsByShuffle.add(output.place().shuffle());
        tasksByRun.put(output.run(), task);
        runsByWriter.put(output.place().writer(), output.run());
        fingerprints.add(output.fingerprints(), 1);
    }

    void discard(int task) {
        removeOutput(task);
        lost.set(task);
    }

    private void removeOutput(int task) {
        Output old = outputs.remove(task);
        if (old != null) {
            fingerprints.add(old.fingerprints(), -1);
            tasksByRun.remove(old.run(), task);
            if (!tasksByRun.containsKey(old.run())) {
                runsByWriter.remove(old.place().writer(), old.run());
                runsByWriter.remove(old.run(), old.run());
            }
            outputsByShuffle.remove(old.place().shuffle());
        }
        asInputByStripe.clear();
        version++;
    }

    /** The tasks that had an output, and have none now. */
    List<Integer> lost() {
        return lost.stream().boxed().toList();
    }

    /** Whether the next round may start. */
    boolean isComplete() {
        return outputs.size() == size
                && waiting.isEmpty()
                && assigned.isEmpty()
                && deferred.isEmpty()
                && unwritten.isEmpty();
    }

    /** Whether a reduce that starts now may read this input. */
    boolean isCurrent(RoundInput input) {
        return isComplete() && input.wanted().version() == version;
    }

    long fingerprintOf(int partition) {
        return fingerprints.ofPartition(partition);
    }

    private OutputSnapshot.Source sourceOf(long writer, Collection<Long> runs) {
        Function<Integer, Integer> writtenAs = task -> outputs.get(task).place().task();
        List<Integer> tasks = runs.stream()
                .flatMap(run -> tasksByRun.get(run).stream())
                .sorted(Comparator.comparing(writtenAs))
                .toList();
        return new OutputSnapshot.Source(
                writer, tasks, tasks.stream().map(writtenAs).toList());
    }

    RoundInput asInput(int stripe) {
        checkState(outputs.size() == size, "only %s of a round's %s tasks have an output", outputs.size(), size);
        if (!asInputByStripe.containsKey(stripe)) {
            List<ShuffleId> shuffles = outputs.values().stream()
                    .map(output -> output.place().shuffle())
                    .distinct()
                    .sorted(Comparator.comparingInt(ShuffleId::job).thenComparingInt(ShuffleId::stage))
                    .toList();
            List<ByteString> digests = outputs.values().stream()
                    .map(output -> output.attempts()
                            .get(stripes.indexOf(stripe))
                            .withoutCounters()
                            .getResult()
                            .getDigest())
                    .toList();
            List<OutputSnapshot.Source> runs =
                    Multimaps.index(tasksByRun.keySet(), this::writerOf).asMap().entrySet().stream()
                            .map(file -> sourceOf(file.getKey(), file.getValue()))
                            .toList();
            asInputByStripe.put(
                    stripe, new RoundInput(shuffles, new OutputSnapshot(version, Digests.lineage(digests), runs)));
        }
        return asInputByStripe.get(stripe);
    }
}
