package io.quorate.engine.work;

import com.google.common.primitives.Ints;
import com.google.protobuf.ByteString;
import java.io.Serializable;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * An {@link Edition} as it travels. Java's serialisation copies arrays of numbers in bulk, but treats each object by
 * reflection, and every reduce is sent several objects for each upstream bundle otherwise.
 */
final class PackedEdition implements Serializable {
    private static final long serialVersionUID = 1;

    private final int version;
    private final ByteString lineage;
    private final Machine[] machines;

    // One entry for each source.
    private final int[] holders;
    private final long[] bundles;
    private final int[] taskEnds;

    private final int[] tasks;

    PackedEdition(Edition edition) {
        List<Edition.Source> sources = edition.sources();
        Map<Machine, Integer> numbers = new LinkedHashMap<>();
        version = edition.version();
        lineage = edition.lineage();
        holders = new int[sources.size()];
        bundles = new long[sources.size()];
        taskEnds = new int[sources.size()];
        tasks = new int
                [sources.stream().mapToInt(source -> source.tasks().size()).sum()];
        int end = 0;
        for (int index = 0; index < sources.size(); index++) {
            Edition.Source source = sources.get(index);
            holders[index] = numbers.computeIfAbsent(source.holder(), holder -> numbers.size());
            bundles[index] = source.bundle();
            for (int task : source.tasks()) {
                tasks[end++] = task;
            }
            taskEnds[index] = end;
        }
        machines = numbers.keySet().toArray(Machine[]::new);
    }

    private Object readResolve() {
        List<Edition.Source> sources = new ArrayList<>(bundles.length);
        for (int index = 0; index < bundles.length; index++) {
            int[] own = Arrays.copyOfRange(tasks, index == 0 ? 0 : taskEnds[index - 1], taskEnds[index]);
            sources.add(new Edition.Source(machines[holders[index]], bundles[index], Ints.asList(own)));
        }
        return new Edition(version, lineage, sources);
    }
}
