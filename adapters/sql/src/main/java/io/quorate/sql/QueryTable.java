package io.quorate.sql;

/** A table under the name that a query uses for it. */
public record QueryTable(String name, TableSource source, TableSchema schema) {
    public String describe() {
        return name + "(" + TableColumn.describe(schema.columns()) + ")";
    }

    Tree toTree() {
        return Tree.of(name, source.toTree(), schema.toTree());
    }

    static QueryTable from(Tree tree) {
        return new QueryTable(tree.text(0), TableSource.from(tree.get(1)), TableSchema.from(tree.get(2)));
    }
}
