package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.LinkedHashMultimap;
import com.google.common.collect.Multiset;
import com.google.common.collect.SetMultimap;
import com.google.common.collect.Sets;
import com.google.protobuf.ByteString;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.JobHandle;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.OutputSnapshot;
import io.quorate.exchange.OutputId;
import io.quorate.exchange.Share;
import io.quorate.protocol.model.Digests;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.IntPredicate;
import java.util.function.LongSupplier;

/**
 * The tasks of one round of one stripe, or the maps of the stripes that share a scan: which are pending, and the output that is wanted of each. A pending task is either
 * <em>waiting</em> for a batch, <em>assigned</em> to one, or {@linkplain DeferredMaps deferred}. A task can be pending and have an output too, which then
 * stays until a new one replaces it.
 */
final class RoundState {
    /**
     * @param attempts one for each stripe
     * @param inputFingerprint of the segments that it was computed from
     * @param reusableWith the starts of the stripes, if a later job could use this map's output
     * @param isReused whether it was kept from before this job. Its attempts then name another job and task
     */
    record Output(
            List<KeptAttempt> attempts,
            Place place,
            SegmentSums fingerprints,
            long inputFingerprint,
            Optional<List<ByteString>> reusableWith,
            boolean isReused) {
        boolean canBeReported() {
            return attempts.stream().allMatch(KeptAttempt::isWhole);
        }

        long run() {
            return Assignment.runOf(place.id());
        }

        MachineInfo holder() {
            return place.holder();
        }
    }

    /** Where an output lies, and the number of the task that made it. */
    record Place(OutputId id, int task, MachineInfo holder) {}

    private final int round;
    private final List<Integer> stripes;
    private final int size;
    private final TaskMap<TaskRequest> waiting;
    private final TaskMap<QueuedBatch> assigned;
    private final TaskMap<Output> outputs;

    private final SetMultimap<MachineInfo, Integer> tasksByHolder = LinkedHashMultimap.create();

    /** Of the outputs. */
    private final Multiset<Long> owners = HashMultiset.create();

    /** Those that are gone, with outputs of this round. */
    private final Set<MachineInfo> lostHolders = new LinkedHashSet<>();

    /** The pending tasks that nobody doubts, and whose outputs may be read meanwhile: see {@link Remakes}. */
    private final Set<Integer> spares = new HashSet<>();

    /** The spares that the coordinator has asked for too. */
    private final Set<Integer> awaitedSpares = new HashSet<>();

    private final BitSet begun = new BitSet();
    private Optional<OutputSnapshot> snapshot = Optional.empty();

    private final Set<Integer> deferred = new HashSet<>();
    private final BitSet lost = new BitSet();
    private final SegmentSums fingerprints;

    private final Map<Integer, ByteString> lineages = new HashMap<>();
    private final BitSet asked = new BitSet();
    private int askedCount;

    RoundState(JobHandle job, int round, List<Integer> stripes) {
        this.round = round;
        this.stripes = stripes;
        this.size = job.stripes().layout().size(round);
        int first = round == 0 ? 0 : job.layout().first(round) + stripes.get(0) * size;
        this.waiting = new TaskMap<>(first);
        this.assigned = new TaskMap<>(first);
        this.outputs = new TaskMap<>(first);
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
        earlier.wanted().forEach(task -> ask(task, TaskRequest.PLAIN));
    }

    /** Nothing is wanted any more. */
    void clear() {
        waiting.clear();
        assigned.clear();
        deferred.clear();
        spares.clear();
        List.copyOf(outputs.keySet()).forEach(this::discard);
    }

    /** Asking for a task that is assigned adds nothing, nor does asking plainly for one that waits. */
    void ask(int task, TaskRequest request) {
        askedCount += asked.get(task % size) ? 0 : 1;
        asked.set(task % size);
        if (request.again() && spares.remove(task) && isAssigned(task)) {
            // Its spare attempt is to answer this, so the old output must not.
            discard(task);
        } else if (spares.contains(task)) {
            awaitedSpares.add(task);
        }
        if (!request.equals(TaskRequest.PLAIN)) {
            deferred.remove(task);
        }
        if (!assigned.containsKey(task) && !deferred.contains(task)) {
            waiting.merge(task, request, (earlier, later) -> later.again() ? later : earlier);
        }
    }

    /** The task, which was taken from the waiting ones, waits on. */
    void keepWaiting(int task, TaskRequest request) {
        waiting.put(task, request);
    }

    /** The task, which was taken from the waiting ones, stays pending until it is resumed. */
    void defer(int task) {
        deferred.add(task);
    }

    void resume(int task, TaskRequest request) {
        if (deferred.remove(task)) {
            ask(task, request);
        }
    }

    boolean hasWaiting() {
        return !waiting.isEmpty();
    }

    /** The different ways in which the waiting tasks were asked for. */
    Set<TaskRequest> waitingRequests() {
        return new HashSet<>(waiting.values());
    }

    /** Takes the ready tasks that were asked for in one of these ways. */
    Map<Integer, TaskRequest> takeWaiting(Set<TaskRequest> requests, IntPredicate isReady) {
        Map<Integer, TaskRequest> taken = new LinkedHashMap<>();
        waiting.forEach((task, request) -> {
            if (requests.contains(request) && isReady.test(task)) {
                taken.put(task, request);
            }
        });
        taken.keySet().forEach(waiting::remove);
        return taken;
    }

    void assign(int task, QueuedBatch batch) {
        waiting.remove(task);
        deferred.remove(task);
        assigned.put(task, batch);
    }

    /** The task has an output, and is not pending. */
    void askForSpare(int task, TaskRequest request) {
        waiting.put(task, request);
        spares.add(task);
        awaitedSpares.remove(task);
    }

    boolean isSpare(int task) {
        return spares.contains(task);
    }

    /** No run may have the task. If the coordinator waits for an answer, the old output gives it. */
    void cancelSpare(int task) {
        release(task);
        waiting.remove(task);
        if (awaitedSpares.remove(task)) {
            ask(task, TaskRequest.PLAIN);
        }
    }

    void begin(int task) {
        begun.set(task % size);
    }

    /** Whether the task has had an attempt or an output. */
    boolean hasBegun(int task) {
        return begun.get(task % size);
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

    boolean isAssigned(int task, QueuedBatch batch) {
        return batch.equals(assigned.get(task));
    }

    /** The task is no longer pending. */
    void release(int task) {
        spares.remove(task);
        assigned.remove(task);
    }

    /** Lets an assigned task wait for another batch. */
    void putBack(int task) {
        waiting.put(task, assigned.remove(task).request);
    }

    /** A waiting task would now rather run anywhere but on these machines. */
    void avoid(int task, Set<String> machines) {
        waiting.computeIfPresent(task, (key, request) -> new TaskRequest(request.again(), Set.copyOf(machines)));
    }

    /** Lets an assigned task wait for another batch, which goes ahead of the others. */
    void putBackFirst(int task) {
        waiting.put(task, assigned.remove(task).request.first());
    }

    Optional<Output> output(int task) {
        return Optional.ofNullable(outputs.get(task));
    }

    Collection<Output> outputs() {
        return outputs.values();
    }

    int countAt(MachineInfo holder) {
        return tasksByHolder.get(holder).size();
    }

    int outputsOf(long owner) {
        return owners.count(owner);
    }

    boolean hasOutputsOf(long owner) {
        return owners.contains(owner);
    }

    boolean hasOutputsAt(MachineInfo holder) {
        return tasksByHolder.containsKey(holder);
    }

    List<Integer> tasksAt(MachineInfo holder) {
        return tasksByHolder.get(holder).stream().sorted().toList();
    }

    void holderIsGone(MachineInfo holder) {
        if (hasOutputsAt(holder)) {
            lostHolders.add(holder);
        }
    }

    List<MachineInfo> lostHolders() {
        return List.copyOf(lostHolders);
    }

    void put(int task, Output output) {
        removeOutput(task);
        lost.clear(task);
        outputs.put(task, output);
        begin(task);
        tasksByHolder.put(output.holder(), task);
        owners.add(output.place().id().owner());
        fingerprints.add(output.fingerprints(), 1);
    }

    void discard(int task) {
        removeOutput(task);
        spares.remove(task);
        lost.set(task);
    }

    private void removeOutput(int task) {
        Output old = outputs.remove(task);
        if (old != null) {
            fingerprints.add(old.fingerprints(), -1);
            tasksByHolder.remove(old.holder(), task);
            owners.remove(old.place().id().owner());
            if (!hasOutputsAt(old.holder())) {
                lostHolders.remove(old.holder());
            }
        }
        lineages.clear();
        snapshot = Optional.empty();
    }

    boolean isLost(int task) {
        return lost.get(task);
    }

    /** The tasks that had an output, and have none now. */
    List<Integer> lost() {
        return lost.stream().boxed().toList();
    }

    /** Whether the next round may start. */
    boolean isComplete() {
        return outputs.size() == size && pendingCount() == spares.size() && deferred.isEmpty();
    }

    /** Whether a reduce that starts now would read this snapshot. */
    boolean isLatest(OutputSnapshot read) {
        return isComplete()
                && snapshot.filter(latest -> latest.id() == read.id()).isPresent();
    }

    long fingerprintOf(int partition) {
        return fingerprints.ofPartition(partition);
    }

    Optional<OutputSnapshot> latestSnapshot() {
        return snapshot;
    }

    /** The round must be complete. */
    OutputSnapshot snapshot(LongSupplier ids) {
        if (snapshot.isEmpty()) {
            Map<MachineInfo, Share> shares = new LinkedHashMap<>();
            tasksByHolder
                    .asMap()
                    .forEach((holder, tasks) -> shares.put(
                            holder,
                            Share.of(tasks, task -> outputs.get(task).place().id())));
            snapshot = Optional.of(new OutputSnapshot(ids.getAsLong(), shares));
        }
        return snapshot.orElseThrow();
    }

    /** What a reduce of this stripe consumes if it starts now. */
    ByteString lineage(int stripe) {
        checkState(outputs.size() == size, "only %s of a round's %s tasks have an output", outputs.size(), size);
        return lineages.computeIfAbsent(
                stripe,
                any -> Digests.lineage(outputs.values().stream()
                        .map(output -> output.attempts()
                                .get(stripes.indexOf(stripe))
                                .withoutCounters()
                                .getResult()
                                .getDigest())
                        .toList()));
    }
}
