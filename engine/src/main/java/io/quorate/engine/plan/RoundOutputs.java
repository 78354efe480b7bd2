package io.quorate.engine.plan;

import static com.google.common.base.Preconditions.checkState;

import com.google.protobuf.ByteString;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Place;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.Attempt;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;

/** The current output of each task of one round, and what changed whenever one was replaced. */
final class RoundOutputs {
    /** @param upstreamVersion of the edition that it was computed from */
    record Output(Attempt attempt, Place place, int upstreamVersion) {
        ByteString digest() {
            return attempt.getResult().getDigest();
        }
    }

    private record Change(int task, ByteString digestBefore, BitSet partitions) {}

    private final int first;
    private final Output[] outputs;
    private final boolean inStore;
    private final BitSet known = new BitSet();
    /** Known, but discarded or on a machine that is not alive. */
    private final BitSet missing = new BitSet();

    private final BitSet discarded = new BitSet();
    private final List<Change> changes = new ArrayList<>();
    private Optional<Edition> edition = Optional.empty();

    /** @param inStore whether the outputs are parts, which do not depend on the machine that made them */
    RoundOutputs(int first, int size, boolean inStore) {
        this.first = first;
        this.outputs = new Output[size];
        this.inStore = inStore;
    }

    /** The latest output, even if it has since been lost. */
    Optional<Output> latest(int task) {
        return Optional.ofNullable(outputs[task - first]);
    }

    boolean holds(int task) {
        return known.get(task) && !missing.get(task);
    }

    boolean holdsIn(int task, long bundle) {
        return holds(task) && outputs[task - first].place().bundle() == bundle;
    }

    boolean knowsAll() {
        return known.cardinality() == outputs.length;
    }

    boolean holdsAll() {
        return missing.isEmpty() && knowsAll();
    }

    BitSet missing() {
        return (BitSet) missing.clone();
    }

    void put(int task, Output output, BitSet changedPartitions) {
        latest(task)
                .filter(before -> !inStore && !before.digest().equals(output.digest()))
                .ifPresent(before -> changes.add(new Change(task, before.digest(), changedPartitions)));
        outputs[task - first] = output;
        known.set(task);
        missing.clear(task);
        discarded.clear(task);
        edition = Optional.empty();
    }

    void discard(int task) {
        discarded.set(task);
        missing.set(task);
    }

    void recount(Predicate<Machine> isAlive) {
        if (!inStore) {
            known.stream()
                    .forEach(task -> missing.set(
                            task,
                            discarded.get(task)
                                    || !isAlive.test(
                                            outputs[task - first].place().holder())));
        }
    }

    /** Whether a reduce of this partition would read the same segments now as it did at that version. */
    boolean isUnchangedSince(int version, int partition) {
        Map<Integer, ByteString> digestsThen = new HashMap<>();
        for (Change change : changes.subList(version, changes.size())) {
            ByteString then = digestsThen.computeIfAbsent(change.task(), task -> change.digestBefore());
            // An output that was spoiled and then mended is what it was, whatever changed in between.
            if (change.partitions().get(partition) && !then.equals(outputs[change.task() - first].digest())) {
                return false;
            }
        }
        return true;
    }

    Edition edition() {
        if (edition.isEmpty()) {
            checkState(knowsAll(), "the round that starts at task %s has no edition yet", first);
            edition = Optional.of(compileEdition());
        }
        return edition.get();
    }

    private Edition compileEdition() {
        List<ByteString> digests = new ArrayList<>(outputs.length);
        Map<Long, Edition.Source> sources = new LinkedHashMap<>();
        for (int index = 0; index < outputs.length; index++) {
            Place place = outputs[index].place();
            digests.add(outputs[index].digest());
            sources.computeIfAbsent(
                            place.bundle(), bundle -> new Edition.Source(place.holder(), bundle, new ArrayList<>(1)))
                    .tasks()
                    .add(first + index);
        }
        return new Edition(changes.size(), Digests.lineage(digests), List.copyOf(sources.values()));
    }
}
