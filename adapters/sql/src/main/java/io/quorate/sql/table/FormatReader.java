package io.quorate.sql.table;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.QueryTable;
import io.quorate.sql.TableColumn;
import io.quorate.sql.TableSchema;
import io.quorate.sql.TableSource;
import java.io.IOException;
import java.sql.SQLException;
import java.util.List;
import java.util.Optional;
import java.util.StringJoiner;
import java.util.function.Function;

/** Reads one split of a file in one format. What is wrong with the file is thrown as {@link InvalidInputException}. */
interface FormatReader {
    /** The schema of the whole file, without its folders' columns. Text is judged by its first rows. */
    TableSchema describe(TableSource source) throws IOException, SQLException;

    /** A query for the split's rows, if it has any. Its {@link #valueColumn}s can be cast to the columns' types without loss. */
    Optional<String> read(QueryTable table, List<TableColumn> columns) throws IOException, SQLException;

    static String valueColumn(int index) {
        return "value" + index;
    }

    /** A select list that is never empty, with a {@link #valueColumn} for each column. */
    static String selectList(List<TableColumn> columns, Function<TableColumn, String> expression) {
        StringJoiner list = new StringJoiner(", ").add("true AS present");
        for (int index = 0; index < columns.size(); index++) {
            list.add(expression.apply(columns.get(index)) + " AS " + valueColumn(index));
        }
        return list.toString();
    }
}
