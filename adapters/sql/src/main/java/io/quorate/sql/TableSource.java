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
 * @param path a file or folder in the dataset, in whose names {@code *} stands for any characters. Empty for all files
 * @param declared the columns of CSV or JSON lines. Empty if they are to be found from the files
 * @param headerless whether the first row of CSV is said to be data
 */
public record TableSource(String dataset, String path, List<TableColumn> declared, boolean headerless) {
    public TableSource(String dataset, String path) {
        this(dataset, path, List.of(), false);
    }

    public TableSource withColumns(List<TableColumn> columns, boolean noHeader) {
        return new TableSource(dataset, path, columns, noHeader);
    }

    public boolean holds(String file) {
        String pattern = Stream.of(path.split("\\*+", -1)).map(Pattern::quote).collect(Collectors.joining("[^/]*"));
        return !HiddenFiles.isHidden(file) && (path.isEmpty() || file.matches("(?s)" + pattern + "(/.*)?"));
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
        return Tree.of(dataset, path, TableColumn.toTree(declared), headerless);
    }

    static TableSource from(Tree tree) {
        return new TableSource(
                tree.text(0), tree.text(1), TableColumn.listFrom(tree.get(2)), Boolean.parseBoolean(tree.text(3)));
    }
}
