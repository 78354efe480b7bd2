package io.quorate.sql.planner;

import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.stream.Stream;

/**
 * The output of an operator, within the fragment that is being built.
 *
 * @param columns in the places by which DuckDB's next operator names them. Symbols that were computed on the way, such as
 *     sort keys, can be read too
 * @param order the order that the query asks for. Rows are sorted only where it shows: in a LIMIT, a window or the result
 * @param ties orders the rows that tie in that order, as their places in a table would for DuckDB. It starts at the scans
 *     and does not depend on who reads the rows, so that all parts of a query agree on which row comes first
 */
record Relation(
        Subquery query,
        List<Symbol> columns,
        Distribution distribution,
        List<SortKey> order,
        List<SortKey> ties,
        RowEstimate size) {
    /** SQL is written last, from the result down, so that no column is computed or exchanged unless it is read. */
    @FunctionalInterface
    interface Subquery {
        /** A query in parentheses with these columns, or with a dummy if there are none. */
        String write(SortedSet<Symbol> wanted, FragmentReads reads);
    }

    /** The list after SELECT. A symbol for which there is no definition is passed on. */
    static Sql selectList(Collection<Symbol> wanted, Map<Symbol, Sql> definitions) {
        wanted.forEach(Symbol::requireReadable);
        return wanted.isEmpty()
                ? Sql.of("true AS present")
                : Sql.list(wanted.stream()
                        .map(symbol -> definitions.containsKey(symbol)
                                ? Sql.of(definitions.get(symbol), " AS ", symbol.name())
                                : Sql.of(symbol))
                        .toList());
    }

    /** {@code SELECT ... FROM this}, followed by the clauses. */
    Relation select(Map<Symbol, Sql> definitions, Sql clauses) {
        return withQuery((wanted, reads) -> {
            Sql list = selectList(wanted, definitions);
            return "(SELECT " + list.text() + " FROM "
                    + query.write(Sql.of(list, clauses).reads(), reads) + clauses.text() + ")";
        });
    }

    Relation where(List<Sql> conditions) {
        return conditions.isEmpty()
                ? this
                : select(Map.of(), Sql.of(" WHERE ", Sql.all(conditions))).withSize(size.filtered());
    }

    /** Rows that tie in this order are the same in all that the query reads. */
    List<SortKey> totalOrder() {
        return totalOrder(List.of());
    }

    /** The order that a stable sort by the keys would give. */
    List<SortKey> totalOrder(List<SortKey> keys) {
        return SortKey.total(concat(keys, concat(order, ties)), List.of());
    }

    /** The query with exactly the columns at these places. */
    String writeColumns(List<Integer> places, FragmentReads reads) {
        List<Symbol> chosen = places.stream().map(columns::get).toList();
        return "(SELECT " + selectList(chosen, Map.of()).text() + " FROM " + query.write(new TreeSet<>(chosen), reads)
                + ")";
    }

    Expressions expressions() {
        return new Expressions(columns);
    }

    boolean isSingle() {
        return distribution.isSingle();
    }

    double rows() {
        return size.rows();
    }

    Relation withQuery(Subquery newQuery) {
        return new Relation(newQuery, columns, distribution, order, ties, size);
    }

    Relation withColumns(List<Symbol> newColumns) {
        return new Relation(query, List.copyOf(newColumns), distribution, order, ties, size);
    }

    Relation withDistribution(Distribution newDistribution) {
        return new Relation(query, columns, newDistribution, order, ties, size);
    }

    Relation withOrder(List<SortKey> newOrder) {
        return new Relation(query, columns, distribution, newOrder, ties, size);
    }

    Relation withTies(List<SortKey> newTies) {
        return new Relation(query, columns, distribution, order, newTies, size);
    }

    /** Without the input's order: for new rows, which these symbols tell apart. */
    Relation identifiedBy(List<Symbol> symbols) {
        return withOrder(List.of()).withTies(SortKey.total(List.of(), symbols));
    }

    Relation withSize(RowEstimate newSize) {
        return new Relation(query, columns, distribution, order, ties, newSize);
    }

    static <T> List<T> concat(Collection<T> first, Collection<T> second) {
        return Stream.concat(first.stream(), second.stream()).toList();
    }
}
