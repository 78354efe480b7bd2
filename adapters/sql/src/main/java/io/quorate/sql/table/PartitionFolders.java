package io.quorate.sql.table;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.DuckDb;
import io.quorate.sql.SqlText;
import io.quorate.sql.TableColumn;
import java.net.URLDecoder;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The columns that Hive's folders, such as {@code day=2027-01-04/}, give to every row of the files under them. */
final class PartitionFolders {
    private static final Pattern FOLDER = Pattern.compile("(?<![^/])([^/=]+)=([^/]*)/");
    private static final List<String> NULLS = List.of("__HIVE_DEFAULT_PARTITION__", "NULL");

    private PartitionFolders() {}

    /** Each value as SQL, by its column's name. */
    static SortedMap<String, String> literals(String path) {
        SortedMap<String, String> values = new TreeMap<>(Comparator.comparing(TableColumn::fold));
        for (Matcher folder = FOLDER.matcher(path); folder.find(); ) {
            String value = NULLS.contains(folder.group(2)) ? "NULL" : SqlText.literal(unescape(folder.group(2)));
            if (values.put(unescape(folder.group(1)), SqlText.cast(value, TextTypes.TEXT)) != null) {
                throw new InvalidInputException(
                        path + " lies under two folders for " + folder.group(1) + "; rename one");
            }
        }
        return values;
    }

    static List<TableColumn> columnsOf(DuckDb db, String path) throws SQLException {
        List<TableColumn> columns = new ArrayList<>();
        for (Map.Entry<String, String> folder : literals(path).entrySet()) {
            String type = db.value("SELECT " + TextTypes.typeOf(folder.getValue()));
            // As numbers, the folders 1.1 and 1.10 would be one.
            columns.add(new TableColumn(folder.getKey(), type.equals("DOUBLE") ? TextTypes.TEXT : type));
        }
        return columns;
    }

    /** Hive escapes as a URL does, but a plus is a plus, and so is a percent sign that starts no escape. */
    private static String unescape(String text) {
        String plain =
                URLDecoder.decode(text.replaceAll("%(?!\\p{XDigit}{2})", "%25").replace("+", "%2B"), UTF_8);
        if (plain.contains("\uFFFD")) {
            throw new InvalidInputException("the escapes of " + text + " in a folder's name are not UTF-8; rename it");
        }
        return plain;
    }
}
