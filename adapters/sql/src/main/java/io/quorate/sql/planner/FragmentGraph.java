package io.quorate.sql.planner;

import io.quorate.sql.Fragment;
import io.quorate.sql.Fragment.Routing;
import io.quorate.sql.Fragment.Tasks;
import io.quorate.sql.QueryPlan;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.SortedQuery;
import io.quorate.sql.SqlText;
import io.quorate.sql.TableColumn;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.Set;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.stream.Collectors;

/** The fragments that have been cut off so far. Each exchange ends one, and returns the relation that reads its output. */
final class FragmentGraph {
    /** The number of the next round's partitions, in a fragment's SQL. */
    static final String PARTITIONS = "getvariable('" + Fragment.PARTITIONS_VARIABLE + "')";

    /** A broadcast may be this much larger than what one task is given, since it spares the other side an exchange. */
    private static final int BROADCAST_FACTOR = 5;

    /** A sort by ranges takes a further round and sorts each row twice more, so one task is given this many times as much. */
    private static final int SORT_FACTOR = 25;

    private record Cut(Relation relation, Routing routing, Optional<Sql> partition) {
        Cut(Relation relation, Routing routing) {
            this(relation, routing, Optional.empty());
        }
    }

    private final double fewRows;
    private final List<Cut> cuts = new ArrayList<>();
    private int symbols;

    /** @param fewRows up to so many rows are given to one task */
    FragmentGraph(double fewRows) {
        this.fewRows = fewRows;
    }

    Symbol newSymbol(String type) {
        return newSymbol(type, "a column");
    }

    Symbol newSymbol(String type, String description) {
        return new Symbol(symbols++, type, description);
    }

    boolean areFew(double rows) {
        return rows <= fewRows;
    }

    boolean mayBroadcast(double rows) {
        return rows <= fewRows * BROADCAST_FACTOR;
    }

    /** All rows in one task. */
    Relation gather(Relation relation) {
        return relation.isSingle() ? relation : sendToAll(relation);
    }

    /** All rows in every task of the fragment that reads them. From a small input, each task computes them again. */
    Relation broadcast(Relation relation) {
        return relation.isSingle() && areFew(relation.distribution().gatheredRows()) ? relation : sendToAll(relation);
    }

    private Relation sendToAll(Relation relation) {
        return cut(new Cut(relation, Routing.BROADCAST), Distribution.single(relation.rows()));
    }

    Relation hash(Relation relation, List<Symbol> keys) {
        // DuckDB's own hash tables use the lowest and the highest bits, which must stay even within a partition.
        Sql partition = Sql.of("(hash(", Sql.list(keys), ") >> 24) % ", PARTITIONS);
        return cut(
                new Cut(relation, Routing.HASH, Optional.of(partition)),
                Distribution.hashed(keys.stream().map(Set::of).toList()));
    }

    /** No row comes, in this order, before a row of an earlier partition. */
    private Relation range(Relation relation, List<SortKey> order) {
        RangePartitioning ranges = new RangePartitioning(order, newSymbol("INTEGER"));
        Relation numbered = ranges.assign(spread(relation), sendToAll(ranges.sample(relation)));
        return cut(new Cut(numbered, Routing.RANGE, Optional.of(Sql.of(ranges.partition()))), Distribution.SPREAD);
    }

    /** Each row in one of the partitions, where other fragments' output can be read beside it. */
    Relation partition(Relation relation) {
        return relation.distribution().tasks() == Tasks.EACH_PARTITION ? relation : spread(relation);
    }

    private Relation spread(Relation relation) {
        return cut(new Cut(relation, Routing.SPREAD), Distribution.SPREAD);
    }

    /** Rows that agree on the keys in one task. */
    Relation bringTogether(Relation relation, List<Symbol> keys) {
        if (relation.distribution().keepsTogether(keys)) {
            return relation;
        }
        return keys.isEmpty() || areFew(relation.rows()) ? gather(relation) : hash(relation, keys);
    }

    /** Computes the relation once, for several readers. Each must give it symbols of its own. */
    Relation share(Relation relation) {
        return relation.isSingle() || areFew(relation.rows()) ? sendToAll(relation) : spread(relation);
    }

    private Relation cut(Cut cut, Distribution distribution) {
        int number = cuts.size();
        cuts.add(cut);
        return cut.relation.withDistribution(distribution).withQuery((wanted, reads) -> {
            reads.symbols.computeIfAbsent(number, any -> new TreeSet<>()).addAll(wanted);
            return "(SELECT "
                    + Relation.selectList(wanted, casts(wanted, Symbol::type)).text() + " FROM "
                    + Fragment.outputView(number) + ")";
        });
    }

    private static Map<Symbol, Sql> casts(Collection<Symbol> symbols, Function<Symbol, String> type) {
        return symbols.stream()
                .filter(symbol -> !SqlTypes.stored(symbol.type()).equals(symbol.type()))
                .collect(Collectors.toMap(symbol -> symbol, symbol -> Sql.cast(symbol, type.apply(symbol))));
    }

    private Relation placeResult(Relation output) {
        if (output.order().isEmpty()) {
            return output.isSingle() || mayBroadcast(output.rows()) ? gather(output) : partition(output);
        }
        return output.isSingle() || areFew(output.rows() / SORT_FACTOR)
                ? gather(output)
                : range(output, resultOrder(output));
    }

    private static List<SortKey> resultOrder(Relation result) {
        return SortKey.total(result.order().isEmpty() ? List.of() : result.totalOrder(), result.columns());
    }

    /** Writes every fragment that the result needs. A large result stays in partitions. */
    QueryPlan finish(Relation output, List<String> names, ResultFormat format) {
        Relation result = placeResult(output);
        cuts.add(new Cut(result, Routing.RESULT));
        NavigableMap<Integer, SortedSet<Symbol>> pending = new TreeMap<>(Map.of(cuts.size() - 1, new TreeSet<>()));
        Deque<Fragment> fragments = new ArrayDeque<>();
        while (!pending.isEmpty()) {
            int number = pending.lastKey();
            SortedSet<Symbol> wanted = pending.remove(number);
            Cut cut = cuts.get(number);
            FragmentReads reads = new FragmentReads();
            boolean isResult = cut.routing == Routing.RESULT;
            List<TableColumn> columns = isResult ? resultColumns(result, names, format) : exchangedColumns(wanted);
            SortedQuery sql = isResult ? writeResult(result, columns, reads) : writeExchange(cut, wanted, reads);
            reads.symbols.forEach((input, read) ->
                    pending.computeIfAbsent(input, any -> new TreeSet<>()).addAll(read));
            Tasks tasks = cut.relation.distribution().tasks();
            checkInputs(tasks, reads);
            fragments.addFirst(new Fragment(
                    number, tasks, reads.scan, List.copyOf(reads.symbols.keySet()), cut.routing, columns, sql));
        }
        return new QueryPlan(List.copyOf(fragments), format);
    }

    /** A fragment that broke these rules would miss rows, or repeat them. */
    private void checkInputs(Tasks tasks, FragmentReads reads) {
        boolean readsPartitions =
                reads.symbols.keySet().stream().anyMatch(input -> cuts.get(input).routing != Routing.BROADCAST);
        if (reads.scan.isPresent() != (tasks == Tasks.EACH_SPLIT)
                || readsPartitions != (tasks == Tasks.EACH_PARTITION)
                || (reads.scan.isPresent() && !reads.symbols.isEmpty())) {
            throw new IllegalStateException("a fragment for " + tasks + " cannot read " + reads.symbols.keySet());
        }
    }

    private static List<TableColumn> exchangedColumns(SortedSet<Symbol> wanted) {
        return wanted.isEmpty()
                ? List.of(new TableColumn("present", "BOOLEAN"))
                : wanted.stream()
                        .map(symbol -> new TableColumn(symbol.name(), SqlTypes.stored(symbol.type())))
                        .toList();
    }

    /** Sorted by every column, so that the bytes depend on nothing but the multiset of rows. */
    private static SortedQuery writeExchange(Cut cut, SortedSet<Symbol> wanted, FragmentReads reads) {
        Sql list = Relation.selectList(wanted, casts(wanted, symbol -> SqlTypes.stored(symbol.type())));
        List<SortedQuery.Key> order = new ArrayList<>();
        if (cut.partition.isPresent()) {
            order.add(
                    new SortedQuery.Key(Sql.cast(cut.partition.get(), "INTEGER").text(), SortKey.ASCENDING));
            list = Sql.of(Sql.cast(cut.partition.get(), "INTEGER"), " AS " + Fragment.PARTITION_COLUMN + ", ", list);
        }
        order.addAll(
                wanted.isEmpty()
                        ? List.of(new SortedQuery.Key("true", SortKey.ASCENDING))
                        : qualified(SortKey.total(List.of(), wanted)));
        return new SortedQuery(list.text(), cut.relation.query().write(list.reads(), reads), order);
    }

    private static List<SortedQuery.Key> qualified(List<SortKey> order) {
        return order.stream()
                .map(key -> new SortedQuery.Key(qualified(key.symbol()), key.direction()))
                .toList();
    }

    /** A user may have given a column of the result the name of a symbol. */
    private static String qualified(Symbol symbol) {
        return SortedQuery.SOURCE + "." + symbol.name();
    }

    private static List<TableColumn> resultColumns(Relation result, List<String> names, ResultFormat format) {
        if (names.size() != result.columns().size()) {
            throw new IllegalStateException("the plan gives " + result.columns() + " for " + names);
        }
        List<TableColumn> columns = new ArrayList<>();
        for (Symbol symbol : result.columns()) {
            columns.add(new TableColumn(
                    names.get(columns.size()),
                    format == ResultFormat.PARQUET ? SqlTypes.stored(symbol.type()) : symbol.type()));
        }
        return columns;
    }

    private static SortedQuery writeResult(Relation result, List<TableColumn> columns, FragmentReads reads) {
        StringJoiner list = new StringJoiner(", ");
        for (int place = 0; place < columns.size(); place++) {
            list.add(SqlText.cast(
                            qualified(result.columns().get(place)),
                            columns.get(place).type()) + " AS "
                    + SqlText.identifier(columns.get(place).name()));
        }
        List<SortKey> order = resultOrder(result);
        return new SortedQuery(
                list.toString(), result.query().write(SortKey.clause(order).reads(), reads), qualified(order));
    }
}
