package io.quorate.protocol.model;

import com.google.common.graph.Traverser;
import io.quorate.protocol.wire.SubmitJob;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Which jobs supersede which, and so which result is the current one. A job is superseded once a committed job leads
 * back to it, directly or through jobs in any state. Two committed jobs that supersede the same one are both current
 * until a third supersedes them, because the register does not order its names. Thread-safe.
 *
 * <p>For example, b supersedes a and fails, and c supersedes b. Then a is current until c is committed.
 */
public final class Corrections {
    /**
     * Where one job stands among its corrections.
     *
     * @param supersededBy the current results that lead back to the job
     * @param current the committed jobs that share an origin with this one, and that nothing has superseded
     */
    public record Standing(List<String> supersedes, List<String> supersededBy, List<String> current) {}

    private final Map<String, List<String>> earlier = new HashMap<>();
    private final Map<String, List<String>> later = new HashMap<>();

    /** A job that supersedes nothing takes no memory. */
    public synchronized void add(SubmitJob job) {
        if (job.getSupersedesCount() > 0
                && earlier.putIfAbsent(job.getId(), List.copyOf(job.getSupersedesList())) == null) {
            job.getSupersedesList()
                    .forEach(id ->
                            later.computeIfAbsent(id, none -> new ArrayList<>()).add(job.getId()));
        }
    }

    /** All the jobs that {@link #standingOf} looks at, this one included. */
    public synchronized SortedSet<String> relatedTo(String id) {
        return reach(reach(Set.of(id), this::earlierThan), this::laterThan);
    }

    public synchronized Standing standingOf(String id, Predicate<String> isCommitted) {
        List<String> committed = relatedTo(id).stream().filter(isCommitted).toList();
        Set<String> superseded =
                reach(committed.stream().flatMap(this::earlierThan).toList(), this::earlierThan);
        List<String> current =
                committed.stream().filter(job -> !superseded.contains(job)).toList();
        Set<String> successors = reach(laterThan(id).toList(), this::laterThan);
        return new Standing(
                earlierThan(id).toList(),
                current.stream().filter(successors::contains).toList(),
                current);
    }

    private Stream<String> earlierThan(String id) {
        return earlier.getOrDefault(id, List.of()).stream();
    }

    private Stream<String> laterThan(String id) {
        return later.getOrDefault(id, List.of()).stream();
    }

    private static SortedSet<String> reach(Collection<String> starts, Function<String, Stream<String>> next) {
        NavigableSet<String> reached = new TreeSet<>();
        Traverser.<String>forGraph(id -> next.apply(id).toList())
                .breadthFirst(starts)
                .forEach(reached::add);
        return reached;
    }
}
