package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.Priority;
import io.quorate.protocol.model.StageGraph;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.RunTasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/** A job's tasks and outputs inside one {@link FakeEngine}, under the rules that engine.proto gives for RunTasks. */
final class OpenedJob {
    final String id;
    final FakeJob job;
    final Output[] outputs;
    final BitSet waiting = new BitSet();
    final BitSet again = new BitSet();
    final BitSet running = new BitSet();
    /** Outputs that were reported and are gone. The coordinator does not know. */
    final BitSet lost = new BitSet();
    /** Outputs whose damage will show when a reduce reads them. */
    final BitSet rotten = new BitSet();

    boolean reuses;

    Priority priority = Priority.NORMAL;

    private final Stripes stripes;
    private final StageGraph layout;
    private final BitSet held = new BitSet();
    private final BitSet wrong = new BitSet();
    private final Map<Integer, List<String>> avoided = new HashMap<>();

    /** By the first task of their round. */
    private final Map<Integer, ByteString> lineages = new HashMap<>();

    /** For a stripe whose maps were asked for in bulk, the stripes that share its scan, itself included. */
    private final Map<Integer, List<Integer>> scans = new HashMap<>();

    /** The maps whose records a scan has set aside, each with the machine that scanned. */
    private final Map<Integer, Machine> setAside = new HashMap<>();

    private final BitSet scannedSplits = new BitSet();

    OpenedJob(String id, FakeJob job) {
        this.id = id;
        this.job = job;
        layout = job.layout();
        stripes = job.stripes();
        outputs = new Output[stripes.tasks()];
    }

    void ask(RunTasks command) {
        int[] maps = new int[stripes.count()];
        command.getTasksList().forEach(task -> maps[stripes.stripeOf(task)] += job.roundOf(task) == 0 ? 1 : 0);
        List<Integer> scan = IntStream.range(0, maps.length)
                .filter(stripe -> 2 * maps[stripe] > layout.maps() && !scans.containsKey(stripe))
                .boxed()
                .toList();
        scan.forEach(stripe -> scans.put(stripe, scan));
        for (int task : command.getTasksList()) {
            if (!waiting.get(task) && !running.get(task)) {
                waiting.set(task);
                again.set(task, command.getAgain());
                avoided.put(task, command.getAvoidMachinesList());
            }
            if (command.getAgain() && job.roundOf(task) == 0) {
                inEveryStripe(task).forEach(setAside::remove);
            }
        }
    }

    /** The tasks of a run that takes this one and, for a map, the waiting ones among so many splits. */
    List<Integer> computedWith(int task, int splits) {
        int end = job.roundOf(task) > 0
                ? task + 1
                : Math.min(task + splits, roundOf(task).end());
        return IntStream.range(task, end)
                .filter(waiting::get)
                .boxed()
                .flatMap(each -> computedWith(each).stream())
                .toList();
    }

    /** The first scan of a split sets aside the records of the stripes that it does not compute. */
    void scanned(int map, Machine machine) {
        List<Integer> scan = scans.get(stripes.stripeOf(map));
        if (scan != null && !scannedSplits.get(stripes.taskInStripe(map))) {
            scannedSplits.set(stripes.taskInStripe(map));
            inEveryStripe(map)
                    .filter(each -> !scan.contains(stripes.stripeOf(each)))
                    .forEach(each -> setAside.put(each, machine));
        }
    }

    /** A later scan of the split sets aside anew what is lost or in doubt, for the stripes that have not had the map. */
    void scannedAgain(int map, Machine machine) {
        List<Integer> scan = scans.get(stripes.stripeOf(map));
        if (scan != null) {
            inEveryStripe(map)
                    .filter(each -> !scan.contains(stripes.stripeOf(each)) && !held.get(each) && !running.get(each))
                    .forEach(each -> setAside.putIfAbsent(each, machine));
        }
    }

    boolean hasSetAside(int map) {
        return setAside.containsKey(map);
    }

    /** Those of this task's round and stripe. */
    int countWaitingBeside(int task) {
        return roundOf(task).countIn(waiting);
    }

    /** The machine that has set aside the records of all these maps. They are used only once. */
    Optional<Machine> takeSetAside(List<Integer> maps) {
        Optional<Machine> scanner = Optional.ofNullable(setAside.get(maps.get(0)))
                .filter(any -> setAside.keySet().containsAll(maps));
        maps.forEach(setAside::remove);
        return scanner;
    }

    void loseSetAside(Machine machine) {
        setAside.values().removeIf(machine::equals);
    }

    private IntStream inEveryStripe(int map) {
        return IntStream.range(0, stripes.count()).map(stripe -> stripes.jobTask(stripe, stripes.taskInStripe(map)));
    }

    /** The tasks that one run of this task computes: for a map, the same map of every stripe that shares its scan. */
    List<Integer> computedWith(int task) {
        if (job.roundOf(task) > 0 || !scans.containsKey(stripes.stripeOf(task))) {
            return List.of(task);
        }
        return scans.get(stripes.stripeOf(task)).stream()
                .map(stripe -> stripes.jobTask(stripe, stripes.taskInStripe(task)))
                .filter(each -> !running.get(each) && (waiting.get(each) || held.get(each)))
                .toList();
    }

    boolean isUntouchedMap(int task) {
        return job.roundOf(task) == 0 && !held.get(task) && !lost.get(task) && !running.get(task) && !again.get(task);
    }

    List<String> avoided(int task) {
        return avoided.getOrDefault(task, List.of());
    }

    /** Asks for the lost outputs that a waiting reduce needs. */
    void replaceWhatIsLost() {
        for (int stripe = 0; stripe < stripes.count() && !lost.isEmpty(); stripe++) {
            for (int round = layout.lastRound(); round > 0; round--) {
                if (round(stripe, round).anyIn(waiting)) {
                    replaceLost(round(stripe, round - 1));
                }
            }
        }
    }

    /** The waiting tasks whose input is ready. */
    private BitSet startable() {
        BitSet startable = (BitSet) waiting.clone();
        for (int stripe = 0; stripe < stripes.count(); stripe++) {
            for (int round = 1; round <= layout.lastRound(); round++) {
                Round tasks = round(stripe, round);
                if (tasks.countIn(waiting) > 0 && !isSettled(round(stripe, round - 1))) {
                    startable.clear(tasks.first(), tasks.end());
                }
            }
        }
        return startable;
    }

    /** The startable tasks that were asked for again, and then the others. */
    List<BitSet> startableInTurn() {
        BitSet rest = startable();
        BitSet first = (BitSet) again.clone();
        first.and(rest);
        rest.andNot(first);
        return List.of(first, rest);
    }

    /** The tasks that may be answered with an output that is already here. */
    BitSet repeatable() {
        BitSet repeatable = waiting.intersects(held) ? startable() : new BitSet();
        repeatable.and(held);
        repeatable.andNot(again);
        return repeatable;
    }

    void lose(int task) {
        outputs[task] = null;
        held.clear(task);
        rotten.clear(task);
        lost.set(task);
    }

    void keep(int task, Output output) {
        outputs[task] = output;
        lineages.remove(roundOf(task).first());
        held.set(task);
        wrong.set(task, output.error() != 0);
        rotten.clear(task);
        lost.clear(task);
    }

    /** A rotten output that this task would read, or -1. */
    int rottenInputOf(int task) {
        return job.roundOf(task) > 0 && inputOf(task).anyIn(rotten)
                ? rotten.nextSetBit(inputOf(task).first())
                : -1;
    }

    /** What is wrong with the segments that the task would read now, or 0. */
    long inputError(int task) {
        long error = 0;
        if (job.roundOf(task) > 0 && inputOf(task).anyIn(wrong)) {
            Round input = inputOf(task);
            int partition = job.indexOf(task);
            int partitions = layout.size(job.roundOf(task));
            for (int upstream = input.first(); upstream < input.end(); upstream++) {
                error = error * 31 + outputs[upstream].errorIn(partition, partitions);
            }
        }
        return error;
    }

    ByteString consumed(int task) {
        return job.roundOf(task) == 0
                ? ByteString.EMPTY
                : lineages.computeIfAbsent(inputOf(task).first(), any -> lineageOf(inputOf(task)));
    }

    /** The last round's outputs are in the store. */
    long outputsInScratch() {
        return held.stream().filter(task -> !job.isLast(task)).count();
    }

    private ByteString lineageOf(Round round) {
        List<ByteString> digests = new ArrayList<>();
        for (int upstream = round.first(); upstream < round.end(); upstream++) {
            digests.add(outputs[upstream].result().getDigest());
        }
        return Digests.lineage(digests);
    }

    private void replaceLost(Round round) {
        for (int task = lost.nextSetBit(round.first());
                task >= 0 && task < round.end();
                task = lost.nextSetBit(task + 1)) {
            lost.clear(task);
            if (!running.get(task)) {
                waiting.set(task);
            }
        }
    }

    private boolean isSettled(Round round) {
        return held.nextClearBit(round.first()) >= round.end() && !round.anyIn(running) && !round.anyIn(waiting);
    }

    private Round roundOf(int task) {
        return round(stripes.stripeOf(task), job.roundOf(task));
    }

    private Round inputOf(int task) {
        return round(stripes.stripeOf(task), job.roundOf(task) - 1);
    }

    private Round round(int stripe, int round) {
        int first = stripes.jobTask(stripe, layout.first(round));
        return new Round(first, first + layout.size(round));
    }

    /** The tasks of one round of one stripe. */
    private record Round(int first, int end) {
        boolean anyIn(BitSet tasks) {
            int next = tasks.nextSetBit(first);
            return next >= 0 && next < end;
        }

        int countIn(BitSet tasks) {
            return tasks.get(first, end).cardinality();
        }
    }
}
