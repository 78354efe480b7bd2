package io.quorate.engine.model;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Exactly one attempt of every task of a round. A reduce reads the snapshot that it was started with
 * and nothing else, so what it consumed is known however many outputs are replaced meanwhile.
 *
 * @param version grows whenever an output of the round changes
 */
public record OutputSnapshot(int version, ByteString lineage, List<Source> sources) implements Serializable {
    public static final OutputSnapshot EMPTY = new OutputSnapshot(0, ByteString.EMPTY, List.of());

    /**
     * The ID of one run, and those of its tasks that belong to the snapshot.
     *
     * @param writtenAs the numbers that their pieces carry, in ascending order. They differ if an earlier job made them
     */
    public record Source(long run, List<Integer> tasks, List<Integer> writtenAs) {
        public Source(long run, List<Integer> tasks) {
            this(run, tasks, tasks);
        }
    }

    /** Every reduce deserialises this. Java copies arrays of numbers in bulk, but objects one by one. */
    private Object writeReplace() {
        int[] tasks = join(Source::tasks);
        int[] writtenAs = join(Source::writtenAs);
        return new Packed(
                version,
                lineage,
                sources.stream().mapToLong(Source::run).toArray(),
                sources.stream().mapToInt(source -> source.tasks().size()).toArray(),
                tasks,
                Arrays.equals(tasks, writtenAs) ? tasks : writtenAs);
    }

    private int[] join(Function<Source, List<Integer>> numbers) {
        return sources.stream()
                .map(numbers)
                .flatMap(List::stream)
                .mapToInt(Integer::intValue)
                .toArray();
    }

    @SuppressWarnings("ArrayRecordComponent") // Never compared.
    private record Packed(int version, ByteString lineage, long[] runs, int[] taskCounts, int[] tasks, int[] writtenAs)
            implements Serializable {
        private Object readResolve() {
            List<Integer> all = Ints.asList(tasks);
            List<Source> sources = new ArrayList<>(runs.length);
            for (int index = 0, from = 0; index < runs.length; from += taskCounts[index++]) {
                int to = from + taskCounts[index];
                sources.add(new Source(
                        runs[index],
                        all.subList(from, to),
                        Ints.asList(writtenAs).subList(from, to)));
            }
            return new OutputSnapshot(version, lineage, sources);
        }
    }
}
