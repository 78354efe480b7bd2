package io.quorate.sql;

import java.util.List;
import java.util.stream.Collectors;

/**
 * The SQL of a fragment. Rows that tie in its order are equal, so its output follows from the multiset of rows alone.
 *
 * @param list what follows SELECT
 * @param source a query in parentheses, which the list and the keys know as {@link #SOURCE}
 */
public record SortedQuery(String list, String source, List<Key> order) {
    public static final String SOURCE = "result";

    /** An expression, and a direction such as {@code ASC NULLS LAST}. */
    public record Key(String expression, String direction) {}

    public String sql() {
        return select(list)
                + order.stream()
                        .map(key -> key.expression + " " + key.direction)
                        .collect(Collectors.joining(", ", " ORDER BY ", ""));
    }

    /** The same rows in any order, each after a BLOB that sorts as the row should. */
    public String withSortKeys() {
        return select(order.stream()
                        .map(key -> key.expression + ", " + SqlText.literal(key.direction))
                        .collect(Collectors.joining(", ", "create_sort_key(", "), "))
                + list);
    }

    private String select(String columns) {
        return "SELECT " + columns + " FROM " + source + " AS " + SOURCE;
    }

    Tree toTree() {
        return Tree.of(list, source, Tree.list(order, key -> Tree.of(key.expression, key.direction)));
    }

    static SortedQuery from(Tree tree) {
        return new SortedQuery(tree.text(0), tree.text(1), tree.get(2).map(key -> new Key(key.text(0), key.text(1))));
    }
}
