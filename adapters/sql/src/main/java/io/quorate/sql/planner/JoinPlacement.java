package io.quorate.sql.planner;

import io.quorate.sql.planner.JoinCutter.JoinComparison;
import io.quorate.sql.planner.JoinCutter.JoinKind;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * The two sides of a join, exchanged so that each pair of partners meets in exactly one task. A side whose rows show
 * without a partner is never broadcast, since every task would show them.
 *
 * @param distribution of the join's output
 */
record JoinPlacement(Relation left, Relation right, Distribution distribution) {
    /** A broadcast is copied to every partition, so it pays only if the other side is this much larger. */
    private static final int BROADCAST_RATIO = 4;

    static JoinPlacement choose(
            FragmentGraph graph, JoinKind kind, Relation left, Relation right, List<JoinComparison> keys) {
        boolean mayCopyRight = kind != JoinKind.RIGHT && kind != JoinKind.FULL && !left.isSingle();
        boolean mayCopyLeft = (kind == JoinKind.INNER || kind == JoinKind.RIGHT) && !right.isSingle();
        if (mayCopyRight && right.distribution().equals(Distribution.CONSTANT)) {
            return new JoinPlacement(left, right, left.distribution());
        }
        List<Symbol> leftKeys = keys.stream().map(JoinComparison::left).toList();
        List<Symbol> rightKeys = keys.stream().map(JoinComparison::right).toList();
        Optional<List<Integer>> leftPlaces = left.distribution().placesAmong(leftKeys);
        Optional<List<Integer>> rightPlaces = right.distribution().placesAmong(rightKeys);
        if (leftPlaces.isPresent() && leftPlaces.equals(rightPlaces)) {
            return hashed(kind, left, right);
        }
        if (graph.areFew(left.rows() + right.rows()) || (left.isSingle() && right.isSingle())) {
            return gathered(graph, left, right);
        }
        boolean prefersRight = keys.isEmpty() ? !mayCopyLeft || right.rows() <= left.rows() : pays(graph, right, left);
        if (mayCopyRight && prefersRight) {
            Relation staying = graph.partition(left);
            return new JoinPlacement(staying, graph.broadcast(right), staying.distribution());
        }
        if (mayCopyLeft && (keys.isEmpty() || pays(graph, left, right))) {
            Relation staying = graph.partition(right);
            return new JoinPlacement(graph.broadcast(left), staying, staying.distribution());
        }
        if (keys.isEmpty()) {
            return gathered(graph, left, right);
        }
        if (leftPlaces.isPresent() && (rightPlaces.isEmpty() || left.rows() >= right.rows())) {
            return hashed(
                    kind,
                    left,
                    graph.hash(
                            right, leftPlaces.get().stream().map(rightKeys::get).toList()));
        }
        if (rightPlaces.isPresent()) {
            return hashed(
                    kind,
                    graph.hash(
                            left, rightPlaces.get().stream().map(leftKeys::get).toList()),
                    right);
        }
        return hashed(kind, graph.hash(left, leftKeys), graph.hash(right, rightKeys));
    }

    private static boolean pays(FragmentGraph graph, Relation copied, Relation staying) {
        return graph.mayBroadcast(copied.rows()) && copied.rows() * BROADCAST_RATIO <= staying.rows();
    }

    private static JoinPlacement gathered(FragmentGraph graph, Relation left, Relation right) {
        Relation one = graph.gather(left);
        Relation other = graph.gather(right);
        return new JoinPlacement(
                one,
                other,
                Distribution.single(
                        one.distribution().gatheredRows() + other.distribution().gatheredRows()));
    }

    /** The keys of a side that an outer join fills with NULLs no longer say where a row is. */
    private static JoinPlacement hashed(JoinKind kind, Relation left, Relation right) {
        List<Set<Symbol>> keys = new ArrayList<>();
        for (int place = 0; place < left.distribution().hashedBy().size(); place++) {
            Set<Symbol> names = new TreeSet<>();
            if (kind != JoinKind.RIGHT && kind != JoinKind.FULL) {
                names.addAll(left.distribution().hashedBy().get(place));
            }
            if (kind == JoinKind.INNER || kind == JoinKind.RIGHT) {
                names.addAll(right.distribution().hashedBy().get(place));
            }
            keys.add(names);
        }
        return new JoinPlacement(left, right, Distribution.hashed(keys));
    }
}
