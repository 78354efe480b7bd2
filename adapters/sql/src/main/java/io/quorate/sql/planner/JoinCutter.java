package io.quorate.sql.planner;

import static io.quorate.sql.planner.Relation.concat;

import io.quorate.sql.RefusedQueryException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/** Writes one join, including the kinds into which DuckDB turns subqueries. {@link JoinPlacement} brings its rows together. */
final class JoinCutter {
    enum JoinKind {
        INNER,
        LEFT,
        RIGHT,
        FULL,
        SEMI,
        ANTI,
        /** Each left row, with whether it has a partner: for EXISTS, IN and ANY. */
        MARK,
        /** As LEFT, but a second partner is an error: for a scalar subquery. */
        SINGLE;

        boolean showsRight() {
            return this != SEMI && this != ANTI && this != MARK;
        }
    }

    record JoinComparison(Symbol left, String operator, Symbol right) {
        boolean isEquality() {
            return operator.equals(Expressions.EQUAL) || matchesNulls();
        }

        boolean matchesNulls() {
            return operator.equals(Expressions.NOT_DISTINCT);
        }

        Sql sql() {
            return Sql.of("(", left, operator, right, ")");
        }
    }

    private final FragmentGraph graph;
    private final JoinKind kind;
    private final List<JoinComparison> comparisons = new ArrayList<>();
    private final List<Sql> otherConditions = new ArrayList<>();
    private final Relation left;
    private final Relation right;

    JoinCutter(FragmentGraph graph, PlanNode join, Relation leftInput, Relation rightInput) {
        this.graph = graph;
        String type = join.type().equals("LOGICAL_CROSS_PRODUCT") ? "INNER" : join.text("join_type");
        this.kind = Stream.of(JoinKind.values())
                .filter(each -> each.name().equals(type))
                .findFirst()
                .orElseThrow(() -> RefusedQueryException.unsupported("a join of type " + type));
        Projection onLeft = new Projection(graph, leftInput);
        Projection onRight = new Projection(graph, rightInput);
        for (PlanNode condition : join.list("conditions")) {
            comparisons.add(new JoinComparison(
                    onLeft.add(asKey(leftInput.expressions().scalar(condition.get("left")))),
                    Expressions.comparison(condition.text("comparison")),
                    onRight.add(asKey(rightInput.expressions().scalar(condition.get("right"))))));
        }
        // DuckDB leaves an outer join's condition whole if a part of it is no comparison. Its equalities are still
        // keys.
        Expressions both = new Expressions(concat(leftInput.columns(), rightInput.columns()));
        for (PlanNode conjunct : join.find("condition")
                .map(whole -> Expressions.terms(whole, "CONJUNCTION_AND"))
                .orElse(List.of())) {
            List<Scalar> sides = conjunct.type().equals("COMPARE_EQUAL")
                    ? both.scalars(List.of(conjunct.get("left"), conjunct.get("right")))
                    : List.of();
            Optional<Scalar> ofLeft = sideOf(leftInput, sides);
            Optional<Scalar> ofRight = sideOf(rightInput, sides);
            if (ofLeft.isPresent() && ofRight.isPresent()) {
                comparisons.add(new JoinComparison(
                        onLeft.add(asKey(ofLeft.get())), Expressions.EQUAL, onRight.add(asKey(ofRight.get()))));
            } else {
                otherConditions.add(both.sql(conjunct));
            }
        }
        // Otherwise a left row of NULLs without a partner would tie with a right one.
        List<Symbol> hasLeft =
                kind == JoinKind.FULL ? List.of(onLeft.add(new Scalar(Sql.of("true"), "BOOLEAN"))) : List.of();
        this.left = onLeft.relation().withTies(SortKey.total(leftInput.ties(), hasLeft));
        this.right = onRight.relation();
    }

    /** An interval cannot be a column, so bytes that compare as it does stand for it. */
    private static Scalar asKey(Scalar side) {
        if (!side.type().equals("INTERVAL")) {
            return side;
        }
        Sql bytes = Sql.of("create_sort_key(normalized_interval(", side.sql(), "), '" + SortKey.ASCENDING + "')");
        return new Scalar(Sql.of("(CASE WHEN ", side.sql(), " IS NOT NULL THEN ", bytes, " END)"), "BLOB");
    }

    private static Optional<Scalar> sideOf(Relation input, List<Scalar> sides) {
        return sides.stream()
                .filter(side -> !side.sql().reads().isEmpty()
                        && input.columns().containsAll(side.sql().reads()))
                .findFirst();
    }

    Relation cut() {
        // IN is NULL if any value of the subquery is, so a left row must meet them all.
        List<JoinComparison> keys = comparisons.stream()
                .filter(kind == JoinKind.MARK ? JoinComparison::matchesNulls : JoinComparison::isEquality)
                .filter(key -> key.left.type().equals(key.right.type()))
                .toList();
        JoinPlacement placed = JoinPlacement.choose(graph, kind, left, right, keys);
        return switch (kind) {
            case MARK -> mark(placed);
            case SINGLE -> single(placed);
            default -> join(placed, kind, placed.right());
        };
    }

    private Relation join(JoinPlacement placed, JoinKind keyword, Relation partners) {
        Sql condition =
                Sql.all(concat(comparisons.stream().map(JoinComparison::sql).toList(), otherConditions));
        List<Symbol> ofRight = concat(
                concat(
                        partners.columns(),
                        partners.totalOrder().stream().map(SortKey::symbol).toList()),
                comparisons.stream().map(JoinComparison::right).toList());
        Relation.Subquery query = (wanted, reads) -> {
            Sql list = Relation.selectList(wanted, Map.of());
            SortedSet<Symbol> fromLeft = Sql.of(list, condition).reads();
            SortedSet<Symbol> fromRight = new TreeSet<>(fromLeft);
            fromRight.retainAll(ofRight);
            fromLeft.removeAll(fromRight);
            return "(SELECT " + list.text() + " FROM " + placed.left().query().write(fromLeft, reads) + " " + keyword
                    + " JOIN " + partners.query().write(fromRight, reads) + " ON " + condition.text() + ")";
        };
        return result(placed, query, kind.showsRight() ? right.columns() : List.of());
    }

    /** The comparisons that match NULLs tie a subquery to its outer row. One more makes it an IN or an ANY. */
    private Relation mark(JoinPlacement placed) {
        List<JoinComparison> tests =
                comparisons.stream().filter(each -> !each.matchesNulls()).toList();
        if (tests.size() > 1 || !otherConditions.isEmpty()) {
            throw RefusedQueryException.unsupported("IN or ANY over several columns in this place", "use EXISTS");
        }
        Sql correlation = Sql.all(comparisons.stream()
                .filter(JoinComparison::matchesNulls)
                .map(JoinComparison::sql)
                .toList());
        Symbol mark = graph.newSymbol("BOOLEAN");
        Relation.Subquery query = (wanted, reads) -> {
            SortedSet<Symbol> fromLeft = new TreeSet<>(concat(
                    wanted, comparisons.stream().map(JoinComparison::left).toList()));
            fromLeft.remove(mark);
            SortedSet<Symbol> fromRight = new TreeSet<>(
                    comparisons.stream().map(JoinComparison::right).toList());
            String partners =
                    " FROM " + placed.right().query().write(fromRight, reads) + " WHERE " + correlation.text() + ")";
            Sql value = tests.isEmpty()
                    ? Sql.of("EXISTS (SELECT 1", partners)
                    : Sql.of(
                            "(",
                            tests.get(0).left,
                            tests.get(0).operator,
                            "ANY (SELECT ",
                            tests.get(0).right,
                            partners,
                            ")");
            return "(SELECT " + Relation.selectList(wanted, Map.of(mark, value)).text() + " FROM "
                    + placed.left().query().write(fromLeft, reads) + ")";
        };
        return result(placed, query, List.of(mark));
    }

    /** A left row has several partners if one of them has others with the same keys. */
    private Relation single(JoinPlacement placed) {
        if (!comparisons.stream().allMatch(JoinComparison::isEquality) || !otherConditions.isEmpty()) {
            throw RefusedQueryException.unsupported("this scalar subquery");
        }
        Symbol count = graph.newSymbol("BIGINT");
        Sql window = Sql.clause(
                "PARTITION BY", comparisons.stream().map(JoinComparison::right).toList());
        Relation counted = placed.right()
                .select(Map.of(count, Sql.of("count(*) OVER (", window, ")")), Sql.of())
                .withColumns(concat(right.columns(), List.of(count)));
        Sql check = Sql.of(
                "CASE WHEN ",
                count,
                " > 1 THEN error('a subquery that is used as a value gave more than one row') ELSE true END");
        Relation joined = join(placed, JoinKind.LEFT, counted);
        return joined.where(List.of(check)).withSize(joined.size());
    }

    /** The estimate takes every join with a condition for one along a foreign key. */
    private Relation result(JoinPlacement placed, Relation.Subquery query, List<Symbol> added) {
        double unfiltered = left.size().unfiltered();
        if (kind.showsRight()) {
            unfiltered = comparisons.isEmpty()
                    ? unfiltered * right.size().unfiltered()
                    : Math.max(unfiltered, right.size().unfiltered());
        }
        double selectivity = switch (kind) {
            case INNER, SEMI -> left.size().selectivity() * right.size().selectivity();
            case RIGHT, FULL -> Math.max(left.size().selectivity(), right.size().selectivity());
            default -> left.size().selectivity();
        };
        return new Relation(
                query,
                concat(left.columns(), added),
                placed.distribution(),
                left.order(),
                kind.showsRight() ? concat(left.ties(), right.totalOrder()) : left.ties(),
                new RowEstimate(unfiltered, selectivity));
    }
}
