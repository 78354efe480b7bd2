package io.quorate.sql;

import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/** A column of a table or a result, with its type as DuckDB writes it. */
public record TableColumn(String name, String type) {
    /** Names that differ only in the case of ASCII letters are one name to DuckDB. It tells all other letters apart. */
    public static String fold(String name) {
        StringBuilder folded = new StringBuilder(name.length());
        name.chars().forEach(each -> folded.append((char) (each < 0x80 ? Character.toLowerCase(each) : each)));
        return folded.toString();
    }

    public static Optional<TableColumn> find(List<TableColumn> columns, String name) {
        return columns.stream()
                .filter(column -> fold(column.name).equals(fold(name)))
                .findFirst();
    }

    public static List<String> names(List<TableColumn> columns) {
        return columns.stream().map(TableColumn::name).toList();
    }

    /** Whether the columns have just these names, in any order. */
    public static boolean areNamed(List<TableColumn> columns, List<String> names) {
        return folded(names(columns)).equals(folded(names));
    }

    private static List<String> folded(List<String> names) {
        return names.stream().map(TableColumn::fold).sorted().toList();
    }

    public static String describe(List<TableColumn> columns) {
        return columns.stream().map(column -> column.name + " " + column.type).collect(Collectors.joining(", "));
    }

    static Tree toTree(List<TableColumn> columns) {
        return Tree.list(columns, column -> Tree.of(column.name, column.type));
    }

    static List<TableColumn> listFrom(Tree tree) {
        return tree.map(column -> new TableColumn(column.text(0), column.text(1)));
    }
}
