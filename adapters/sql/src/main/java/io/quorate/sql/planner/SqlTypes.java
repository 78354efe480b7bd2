package io.quorate.sql.planner;

import io.quorate.sql.RefusedQueryException;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.regex.Pattern;

/** The allow-list of types. */
final class SqlTypes {
    static final String ZONED = "TIMESTAMP WITH TIME ZONE";

    private static final Pattern EXACT =
            Pattern.compile("U?(TINYINT|SMALLINT|INTEGER|BIGINT)|HUGEINT|DECIMAL\\(\\d+,\\d+\\)");
    private static final Set<String> OTHERS =
            Set.of("BOOLEAN", "VARCHAR", "BLOB", "UUID", "DATE", "TIME", "TIMESTAMP", "TIMESTAMP_NS", ZONED);

    private SqlTypes() {}

    static boolean isExact(String type) {
        return EXACT.matcher(type).matches();
    }

    static boolean isFloating(String type) {
        return type.equals("DOUBLE") || type.equals("FLOAT");
    }

    /** Whether Parquet carries it unchanged, and values that compare equal are the same. One month equals 30 days. */
    static boolean suitsColumn(String type) {
        return isExact(type) || isFloating(type) || OTHERS.contains(type);
    }

    /** The type in which a column is written. Parquet would turn a HUGEINT into a DOUBLE. */
    static String stored(String type) {
        return type.equals("HUGEINT") ? "DECIMAL(38,0)" : type;
    }

    /** The name of a type of DuckDB's plan. Inside an expression, intervals and lists are allowed too. */
    static String nameOf(PlanNode type) {
        String id = type.text("id");
        Optional<PlanNode> details = type.find("type_info");
        for (String field : List.of("collation", "alias")) {
            String value = details.map(each -> each.text(field)).orElse("");
            if (!value.isEmpty()) {
                throw RefusedQueryException.unsupported(
                        (field.equals("alias") ? "the type " : "the collation ") + value);
            }
        }
        return switch (id) {
            case "DECIMAL" ->
                "DECIMAL(" + details.orElseThrow().number("width") + ","
                        + details.orElseThrow().number("scale") + ")";
            case "LIST" -> nameOf(details.orElseThrow().get("child_type")) + "[]";
            case "NULL" -> "INTEGER";
            case "INTERVAL" -> id;
            default -> {
                if (!suitsColumn(id)) {
                    throw RefusedQueryException.unsupported("the type " + id);
                }
                yield id;
            }
        };
    }
}
