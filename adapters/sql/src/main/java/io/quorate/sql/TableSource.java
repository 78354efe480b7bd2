package io.quorate.sql;

import io.quorate.api.Context;
import io.quorate.api.HiddenFiles;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Where a table's files are, and what the submitter says about them.
 *
 * @param path a file or folder in the dataset, or empty for all files. In a name, {@code *} stands for any characters. In
 *     place of a name, {@code **} stands for any number of folders
 * @param declared the columns of CSV or JSON lines. Empty if they are to be found from the files
 * @param headerless whether the first row of CSV is said to be data
 * @param writtenByQuery whether the dataset is known to be a query's result
 */
public record TableSource(
        String dataset, String path, List<TableColumn> declared, boolean headerless, boolean writtenByQuery) {
    private static final String ANY_FOLDERS = "**";

    public TableSource {
        if (Stream.of(path.split("/", -1)).anyMatch(name -> name.contains(ANY_FOLDERS) && !name.equals(ANY_FOLDERS))) {
            throw new RefusedQueryException("in the path " + path + ", ** is only a part of a name; write * for any"
                    + " characters of one name, or **/ for any number of folders");
        }
    }

    public TableSource(String dataset, String path) {
        this(dataset, path, List.of(), false, false);
    }

    public TableSource withColumns(List<TableColumn> columns, boolean noHeader) {
        return new TableSource(dataset, path, columns, noHeader, writtenByQuery);
    }

    public TableSource asResultOfQuery() {
        return new TableSource(dataset, path, declared, headerless, true);
    }

    public boolean holds(String file) {
        String pattern =
                Stream.of(path.split("/", -1)).map(TableSource::patternOf).collect(Collectors.joining());
        return !HiddenFiles.isHidden(file) && (path.isEmpty() || (file + "/").matches("(?s)" + pattern + ".*"));
    }

    /** The pattern for one name of the path, and the slash after it. */
    private static String patternOf(String name) {
        return name.equals(ANY_FOLDERS)
                ? "(.*/)?"
                : Stream.of(name.split("\\*", -1)).map(Pattern::quote).collect(Collectors.joining("[^/]*", "", "/"));
    }

    /** Whether the split that is being mapped belongs to the table. */
    public boolean holdsSplitOf(Context map) {
        return map.inputDataset().equals(dataset) && holds(map.inputPath());
    }

    public String encode() {
        return toTree().encode();
    }

    public static TableSource decode(String encoded) {
        return from(Tree.decode(encoded));
    }

    Tree toTree() {
        return Tree.of(dataset, path, TableColumn.toTree(declared), headerless, writtenByQuery);
    }

    static TableSource from(Tree tree) {
        return new TableSource(
                tree.text(0),
                tree.text(1),
                TableColumn.listFrom(tree.get(2)),
                Boolean.parseBoolean(tree.text(3)),
                Boolean.parseBoolean(tree.text(4)));
    }
}
