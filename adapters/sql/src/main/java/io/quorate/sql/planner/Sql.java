package io.quorate.sql.planner;

import java.util.Collection;
import java.util.List;
import java.util.SortedSet;
import java.util.StringJoiner;
import java.util.TreeSet;

/** A piece of SQL, and the symbols that it reads. */
record Sql(String text, SortedSet<Symbol> reads) {
    /** Each part is a {@link Sql}, a {@link Symbol}, or stands for its text. */
    static Sql of(Object... parts) {
        return join("", List.of(parts));
    }

    static Sql join(String separator, Collection<?> parts) {
        StringJoiner text = new StringJoiner(separator);
        SortedSet<Symbol> reads = new TreeSet<>();
        for (Object part : parts) {
            if (part instanceof Sql sql) {
                text.add(sql.text);
                reads.addAll(sql.reads);
            } else if (part instanceof Symbol symbol) {
                text.add(symbol.name());
                reads.add(symbol);
            } else {
                text.add(part.toString());
            }
        }
        return new Sql(text.toString(), reads);
    }

    static Sql list(Collection<?> parts) {
        return join(", ", parts);
    }

    /** Such as {@code ORDER BY a, b} after a space, or nothing if there are no items. */
    static Sql clause(String keyword, Collection<?> items) {
        return items.isEmpty() ? of() : of(" ", keyword, " ", list(items));
    }

    static Sql all(Collection<Sql> conditions) {
        return conditions.isEmpty() ? of("true") : join(" AND ", conditions);
    }

    static Sql cast(Object value, String type) {
        return of("CAST(", value, " AS ", type, ")");
    }
}
