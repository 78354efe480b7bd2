package io.quorate.exchange;

import static com.google.common.base.Preconditions.checkArgument;

import com.google.common.hash.Hasher;
import com.google.common.hash.Hashing;
import java.io.IOException;
import java.io.Serializable;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.IntFunction;

/** Those of a round's outputs that lie with one holder. Immutable, and serialised as three arrays. */
public final class Share implements Serializable {
    private static final long serialVersionUID = 1;

    /** Tells a holder what its share of a selection is. It may block, and is called on several threads. */
    @FunctionalInterface
    public interface Resolver {
        /**
         * Empty if this holder has no part in the selection, or if that is over. The pull then hears that it is disowned.
         *
         * @throws IOException if that is not known now. The pull waits, and asks again
         */
        Optional<Share> resolve(long selection) throws IOException;
    }

    private final long[] owners;
    private final long[] serials;
    private final int[] tasks;
    private final long fingerprint;

    /** @param outputs each with its task's number in the job that reads. Frames are renumbered to that */
    public Share(Map<OutputId, Integer> outputs) {
        this(sorted(new ArrayList<>(outputs.entrySet())));
    }

    /** Each task has an output of its own. */
    public static Share of(Collection<Integer> tasks, IntFunction<OutputId> outputOf) {
        List<Map.Entry<OutputId, Integer>> entries = new ArrayList<>(tasks.size());
        tasks.forEach(task -> entries.add(Map.entry(outputOf.apply(task), task)));
        return new Share(sorted(entries));
    }

    private static List<Map.Entry<OutputId, Integer>> sorted(List<Map.Entry<OutputId, Integer>> entries) {
        entries.sort(Map.Entry.comparingByKey());
        return entries;
    }

    private Share(List<Map.Entry<OutputId, Integer>> sorted) {
        this(
                sorted.stream().mapToLong(entry -> entry.getKey().owner()).toArray(),
                sorted.stream().mapToLong(entry -> entry.getKey().serial()).toArray(),
                sorted.stream().mapToInt(Map.Entry::getValue).toArray());
    }

    private Share(long[] owners, long[] serials, int[] tasks) {
        this.owners = owners;
        this.serials = serials;
        this.tasks = tasks;
        Hasher hasher = Hashing.murmur3_128().newHasher().putInt(tasks.length);
        for (int index = 0; index < tasks.length; index++) {
            checkArgument(tasks[index] >= 0, "a task's number is negative");
            hasher.putLong(owners[index]).putLong(serials[index]).putInt(tasks[index]);
        }
        fingerprint = hasher.hash().asLong();
    }

    /** It covers the outputs and their tasks. */
    public long fingerprint() {
        return fingerprint;
    }

    public int size() {
        return tasks.length;
    }

    /** They are in ascending order. */
    public OutputId output(int index) {
        return new OutputId(owners[index], serials[index]);
    }

    public int task(int index) {
        return tasks[index];
    }

    /** Negative if it is not among them. */
    public int indexOf(OutputId output) {
        int low = 0;
        for (int high = tasks.length - 1; low <= high; ) {
            int middle = (low + high) >>> 1;
            int order = owners[middle] == output.owner()
                    ? Long.compare(serials[middle], output.serial())
                    : Long.compare(owners[middle], output.owner());
            if (order == 0) {
                return middle;
            }
            low = order < 0 ? middle + 1 : low;
            high = order < 0 ? high : middle - 1;
        }
        return -1;
    }

    int bytes() {
        return Integer.BYTES + tasks.length * (2 * Long.BYTES + Integer.BYTES);
    }

    void writeTo(ByteBuffer out) {
        out.putInt(tasks.length);
        for (int index = 0; index < tasks.length; index++) {
            out.putLong(owners[index]).putLong(serials[index]).putInt(tasks[index]);
        }
    }

    static Share readFrom(ByteBuffer in) {
        int[] tasks = new int[in.getInt()];
        long[] owners = new long[tasks.length];
        long[] serials = new long[tasks.length];
        for (int index = 0; index < tasks.length; index++) {
            owners[index] = in.getLong();
            serials[index] = in.getLong();
            tasks[index] = in.getInt();
        }
        return new Share(owners, serials, tasks);
    }
}
