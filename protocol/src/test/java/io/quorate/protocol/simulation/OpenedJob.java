package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.RunTasks;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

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

    private final TaskLayout layout;
    private final BitSet held = new BitSet();
    private final Map<Integer, List<String>> avoided = new HashMap<>();
    private final Map<Integer, ByteString> lineages = new HashMap<>();

    OpenedJob(String id, FakeJob job) {
        this.id = id;
        this.job = job;
        layout = job.layout();
        outputs = new Output[layout.tasks()];
    }

    void ask(RunTasks command) {
        for (int task : command.getTasksList()) {
            if (!waiting.get(task) && !running.get(task)) {
                waiting.set(task);
                again.set(task, command.getAgain());
                avoided.put(task, command.getAvoidMachinesList());
            }
        }
    }

    List<String> avoided(int task) {
        return avoided.getOrDefault(task, List.of());
    }

    /** Asks for the lost outputs that a waiting reduce needs. */
    void replaceWhatIsLost() {
        for (int round = layout.lastRound(); round > 0; round--) {
            if (anyIn(waiting, round)) {
                replaceLost(round - 1);
            }
        }
    }

    /** The waiting tasks whose input is ready. */
    BitSet startable() {
        BitSet startable = (BitSet) waiting.clone();
        for (int round = 1; round <= layout.lastRound(); round++) {
            if (anyIn(waiting, round) && !isSettled(round - 1)) {
                startable.clear(layout.first(round), layout.end(round));
            }
        }
        return startable;
    }

    /** The tasks that may be answered with an output that is already here. */
    BitSet repeatable() {
        BitSet repeatable = startable();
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
        lineages.remove(layout.roundOf(task));
        held.set(task);
        rotten.clear(task);
        lost.clear(task);
    }

    /** A rotten output that this task would read, or -1. */
    int rottenInputOf(int task) {
        int round = layout.roundOf(task);
        return round > 0 && anyIn(rotten, round - 1) ? rotten.nextSetBit(layout.first(round - 1)) : -1;
    }

    /** What is wrong with the segments that the task would read now, or 0. */
    long inputError(int task) {
        int round = layout.roundOf(task);
        long error = 0;
        if (round > 0) {
            for (int upstream = layout.first(round - 1); upstream < layout.end(round - 1); upstream++) {
                error = error * 31 + outputs[upstream].errorIn(task - layout.first(round), layout.size(round));
            }
        }
        return error;
    }

    ByteString consumed(int task) {
        int round = layout.roundOf(task);
        if (round == 0) {
            return ByteString.EMPTY;
        }
        return lineages.computeIfAbsent(round - 1, this::lineageOf);
    }

    /** How many of the round's tasks are waiting or running. */
    int pending(int round) {
        return waiting.get(layout.first(round), layout.end(round)).cardinality()
                + running.get(layout.first(round), layout.end(round)).cardinality();
    }

    private ByteString lineageOf(int round) {
        List<ByteString> digests = new ArrayList<>();
        for (int upstream = layout.first(round); upstream < layout.end(round); upstream++) {
            digests.add(outputs[upstream].result().getDigest());
        }
        return Digests.lineage(digests);
    }

    private void replaceLost(int round) {
        for (int task = lost.nextSetBit(layout.first(round));
                task >= 0 && task < layout.end(round);
                task = lost.nextSetBit(task + 1)) {
            lost.clear(task);
            if (!running.get(task)) {
                waiting.set(task);
            }
        }
    }

    private boolean isSettled(int round) {
        return !anyIn(running, round)
                && !anyIn(waiting, round)
                && held.nextClearBit(layout.first(round)) >= layout.end(round);
    }

    private boolean anyIn(BitSet tasks, int round) {
        int next = tasks.nextSetBit(layout.first(round));
        return next >= 0 && next < layout.end(round);
    }
}
