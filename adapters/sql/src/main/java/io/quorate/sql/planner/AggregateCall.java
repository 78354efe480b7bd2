package io.quorate.sql.planner;

import static io.quorate.sql.planner.AllowedFunctions.words;
import static java.util.function.UnaryOperator.identity;

import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.SqlText;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.UnaryOperator;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The allow-list of aggregate functions, each rewritten so that its result depends neither on the order of rows nor on
 * the processor.
 *
 * @param accumulators the aggregates of DuckDB's that it is made of
 * @param finish computes its value from theirs
 */
record AggregateCall(List<Accumulator> accumulators, Function<List<Symbol>, Scalar> finish) {
    private static final Set<String> COUNTS = words("count count_star");
    private static final Set<String> SUMS = words("sum count_if");
    private static final Set<String> MEANS = words("avg mean");
    private static final Set<String> SELF_MERGING = words("min max bool_and bool_or bit_and bit_or bit_xor");
    private static final Set<String> JOINING = words("string_agg group_concat listagg");
    private static final Set<String> CHOOSING =
            words("first last any_value arbitrary arg_min arg_max min_by max_by arg_min_null arg_max_null");
    private static final Set<String> SPREADS = words("stddev stddev_samp stddev_pop variance var_samp var_pop");
    private static final String MEDIAN = "median";

    /** The one list that may be a column, since it is read at once. DuckDB would write DOUBLE[] for a user's. */
    static final String SORTED_VALUES = "DOUBLE ARRAY";

    static final Set<String> NAMES = Stream.of(
                    COUNTS, SUMS, MEANS, SELF_MERGING, JOINING, CHOOSING, SPREADS, Set.of(MEDIAN))
            .flatMap(Set::stream)
            .collect(Collectors.toUnmodifiableSet());

    /**
     * One of DuckDB's aggregates, over the call's arguments.
     *
     * @param operands gives its own arguments for the list of those
     * @param needsOrder whether it must be given its rows in a fixed order
     * @param merge computes it from the values that it has for parts of the rows, if that can be done
     */
    record Accumulator(
            String function,
            UnaryOperator<Sql> operands,
            String type,
            boolean needsOrder,
            Optional<Function<Symbol, Sql>> merge) {
        /** The call, up to where a window's OVER would follow. */
        Sql call(boolean distinct, List<Symbol> arguments, List<SortKey> order, Optional<Symbol> filter) {
            if (CHOOSING.contains(function) && arguments.size() == 2) {
                return firstByWeight(arguments.get(0), arguments.get(1), order, filter);
            }
            return Sql.of(
                    Sql.of(
                            SqlText.identifier(function),
                            distinct ? "(DISTINCT " : "(",
                            operands.apply(Sql.list(arguments))),
                    needsOrder ? SortKey.clause(SortKey.total(order, arguments)) : "",
                    ")",
                    filter.map(condition -> Sql.of(" FILTER (WHERE ", condition, ")"))
                            .orElse(Sql.of()));
        }

        /** Given an order, DuckDB's {@code arg_max} and its kin hold every row in memory, and {@code first} only one. */
        private Sql firstByWeight(Symbol value, Symbol weight, List<SortKey> order, Optional<Symbol> filter) {
            SortKey byWeight = new SortKey(weight, function.contains("max") ? "DESC NULLS LAST" : SortKey.ASCENDING);
            List<Sql> conditions = new ArrayList<>(List.of(Sql.of(weight, " IS NOT NULL")));
            if (!function.endsWith("_null")) {
                conditions.add(Sql.of(value, " IS NOT NULL"));
            }
            filter.ifPresent(passes -> conditions.add(Sql.of(passes)));
            List<SortKey> keys = SortKey.total(Relation.concat(List.of(byWeight), order), List.of(value));
            return Sql.of("first(", value, SortKey.clause(keys), ") FILTER (WHERE ", Sql.all(conditions), ")");
        }
    }

    static AggregateCall of(PlanNode call) {
        String name = call.text("name");
        String type = Expressions.typeOf(call);
        if (JOINING.contains(name)) {
            String separator = SqlText.literal(
                    call.get("function_data").get("separator").json().getAsString());
            return plain(new Accumulator(name, list -> Sql.of(list, ", ", separator), type, true, Optional.empty()));
        }
        Expressions.requireAllArguments(call);
        if (COUNTS.contains(name)) {
            return plain(count(name));
        }
        if (SUMS.contains(name)) {
            return addsDoubles(call)
                    ? new AggregateCall(
                            FloatingSums.accumulators(), values -> new Scalar(FloatingSums.total(values), type))
                    : plain(sum(name, type));
        }
        if (SELF_MERGING.contains(name)) {
            return plain(
                    new Accumulator(name, identity(), type, false, Optional.of(part -> Sql.of(name, "(", part, ")"))));
        }
        if (CHOOSING.contains(name) || name.equals(MEDIAN)) {
            return plain(new Accumulator(name, identity(), type, CHOOSING.contains(name), Optional.empty()));
        }
        if (MEANS.contains(name)) {
            return mean(Expressions.typeOf(call.children().get(0)));
        }
        if (SPREADS.contains(name)) {
            return spread(name);
        }
        throw AllowedFunctions.refusal(name);
    }

    /** Whether the call takes its value from one row, which the order of rows may decide. */
    static boolean choosesRow(PlanNode call) {
        return CHOOSING.contains(call.text("name"));
    }

    /** Whether its value shows the order of rows, and not only in how it is rounded. */
    static boolean showsOrder(PlanNode call) {
        return choosesRow(call) || JOINING.contains(call.text("name"));
    }

    static boolean addsDoubles(PlanNode call) {
        return (SUMS.contains(call.text("name")) || MEANS.contains(call.text("name")))
                && SqlTypes.isFloating(Expressions.typeOf(call.children().get(0)));
    }

    private static AggregateCall plain(Accumulator only) {
        // The median of infinities may be a NaN, which a projection makes canonical.
        return new AggregateCall(
                List.of(only),
                values -> new Scalar(
                        SqlTypes.isFloating(only.type) ? Sql.of("(", values.get(0), ")") : Sql.of(values.get(0)),
                        only.type));
    }

    private static Accumulator count(String function) {
        return new Accumulator(
                function, identity(), "BIGINT", false, Optional.of(part -> Sql.of("coalesce(sum(", part, "), 0)")));
    }

    private static Accumulator sum(String function, String type) {
        return new Accumulator(function, identity(), type, false, Optional.of(part -> Sql.of("sum(", part, ")")));
    }

    /** DuckDB divides in {@code long double}, which differs between processors. This divides two whole numbers as doubles. */
    private static AggregateCall mean(String type) {
        if (SqlTypes.isFloating(type)) {
            return new AggregateCall(
                    Relation.concat(FloatingSums.accumulators(), List.of(count("count"))),
                    values -> new Scalar(
                            Sql.of("(", FloatingSums.total(values), " / ", values.get(values.size() - 1), ")"),
                            "DOUBLE"));
        }
        if (!SqlTypes.isExact(type)) {
            throw RefusedQueryException.unsupported("the function avg of " + type);
        }
        boolean isDecimal = type.startsWith("DECIMAL");
        String scale = isDecimal ? type.replaceAll(".*,|\\)", "") : "0";
        String sumType = isDecimal ? "DECIMAL(38," + scale + ")" : "HUGEINT";
        return new AggregateCall(List.of(sum("sum", sumType), count("count")), values -> {
            Object unscaled =
                    isDecimal ? Sql.of("replace(", Sql.cast(values.get(0), "VARCHAR"), ", '.', '')") : values.get(0);
            return new Scalar(
                    Sql.of("(", Sql.cast(unscaled, "DOUBLE"), " / (", values.get(1), " * 1e" + scale + "))"), "DOUBLE");
        });
    }

    /** In two passes of single operations. A compiler may fuse those of DuckDB's own, on some processors only. */
    private static AggregateCall spread(String name) {
        int lost = name.endsWith("_pop") ? 0 : 1;
        return new AggregateCall(
                List.of(new Accumulator("list", identity(), SORTED_VALUES, true, Optional.empty()), count("count")),
                values -> {
                    Sql quotient = Sql.of("list_sum(", values.get(0), ") / ", values.get(1));
                    // Rounding must not move the mean of equal values away from them.
                    Sql atLeastMin = Sql.of("greatest(", quotient, ", list_min(", values.get(0), "))");
                    Sql mean = Sql.of("least(", atLeastMin, ", list_max(", values.get(0), "))");
                    Sql squares =
                            Sql.of("list_sum(list_transform(", values.get(0), ", lambda x: (x - mean) * (x - mean)))");
                    Sql variance = Sql.of(
                            "list_transform([",
                            mean,
                            "], lambda mean: ",
                            squares,
                            ")[1] / (",
                            values.get(1),
                            " - " + lost + ")");
                    String root = name.startsWith("stddev") ? "sqrt(" : "(";
                    return new Scalar(
                            Sql.of("(CASE WHEN ", values.get(1), " > " + lost + " THEN " + root, variance, ") END)"),
                            "DOUBLE");
                });
    }
}
