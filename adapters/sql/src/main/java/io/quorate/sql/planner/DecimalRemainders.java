package io.quorate.sql.planner;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.sql.RefusedQueryException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Finds the remainders of decimals that DuckDB computes in DOUBLE, since no decimal holds both operands. They give NULL for a
 * zero, where a remainder of doubles gives NaN. A plan shows them just as if the query had cast the operands itself.
 */
final class DecimalRemainders {
    private static final String MARK = "of_decimals";
    private static final String LOCATION = "query_location";
    private static final Pattern AS = Pattern.compile("(?i)as");

    private DecimalRemainders() {}

    /** Marks them in the query's optimised plan. The binder gives a query's plan before it is optimised. */
    static void mark(
            PlanNode optimised, String query, Function<String, PlanNode> parser, Function<String, PlanNode> binder) {
        List<PlanNode> calls = remaindersIn(binder.apply(query));
        if (calls.stream().noneMatch(DecimalRemainders::castsExactOperands)) {
            return;
        }
        List<PlanNode> twins = remaindersIn(binder.apply(withVisibleCasts(query, parser)));
        if (twins.size() != calls.size()) {
            throw unclearOperands();
        }
        Set<String> locations = new HashSet<>();
        for (int place = 0; place < calls.size(); place++) {
            if (castsExactOperands(twins.get(place))) {
                locations.add(calls.get(place).text(LOCATION));
            }
        }
        remaindersIn(optimised).stream()
                .filter(call -> locations.contains(call.text(LOCATION)))
                .forEach(call -> call.json().getAsJsonObject().addProperty(MARK, true));
    }

    static boolean isMarked(PlanNode call) {
        return call.is(MARK);
    }

    private static List<PlanNode> remaindersIn(PlanNode plan) {
        List<PlanNode> calls = new ArrayList<>();
        plan.walk(node -> {
            if (node.text("expression_class").equals("BOUND_FUNCTION")
                    && node.text("name").equals("%")
                    && Expressions.typeOf(node).equals("DOUBLE")) {
                calls.add(node);
            }
        });
        return calls;
    }

    private static boolean castsExactOperands(PlanNode call) {
        return call.children().stream()
                .allMatch(operand -> operand.type().equals("OPERATOR_CAST")
                        && !operand.is("try_cast")
                        && SqlTypes.isExact(Expressions.typeOf(operand.get("child"))));
    }

    /** A query of the same shape, whose own casts to DOUBLE differ from DuckDB's: each casts a text. */
    private static String withVisibleCasts(String query, Function<String, PlanNode> parser) {
        byte[] bytes = query.getBytes(UTF_8);
        NavigableSet<Long> offsets = new TreeSet<>();
        parser.apply(query).walk(node -> {
            if (node.text("class").equals("CAST")
                    && node.get("cast_type").text("id").equals("DOUBLE")) {
                offsets.add(Long.parseUnsignedLong(node.text(LOCATION)));
            }
        });
        StringBuilder changed = new StringBuilder(query);
        for (long offset : offsets.tailSet(0L, true).descendingSet()) {
            int index = new String(bytes, 0, (int) offset, UTF_8).length();
            if (query.startsWith("::", index)) {
                changed.insert(index, "::VARCHAR");
            } else if (query.regionMatches(true, index, "CAST", 0, "CAST".length())) {
                changed = withInnerCast(changed.toString(), index, parser);
            }
        }
        return changed.toString();
    }

    /** Casts the operand of the CAST at this index to a text. The parser says which of the later "as" ends the operand. */
    private static StringBuilder withInnerCast(String query, int index, Function<String, PlanNode> parser) {
        for (Matcher as = AS.matcher(query).region(index + "CAST".length(), query.length()); as.find(); ) {
            StringBuilder changed =
                    new StringBuilder(query).insert(as.start(), " AS VARCHAR) ").insert(index, "CAST(");
            try {
                var unused = parser.apply(changed.toString());
                return changed;
            } catch (RefusedQueryException withinOperand) {
                // These letters belong to a name, a text, a comment or another cast.
            }
        }
        throw unclearOperands();
    }

    private static RefusedQueryException unclearOperands() {
        return RefusedQueryException.unsupported("this use of %", "cast both operands to one DECIMAL type");
    }
}
