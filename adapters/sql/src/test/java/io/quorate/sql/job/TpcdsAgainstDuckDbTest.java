package io.quorate.sql.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.job.Warehouse.Cutting;
import io.trino.tpcds.Results;
import io.trino.tpcds.Session;
import io.trino.tpcds.Table;
import io.trino.tpcds.column.Column;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** The queries are Spark's wording of TPC-DS. At the usual scale some find no rows; the thorough one leaves few of those. */
class TpcdsAgainstDuckDbTest {
    private static final boolean THOROUGH = Boolean.getBoolean("quorate.thorough");
    private static final List<Cutting> CUTTINGS =
            THOROUGH ? List.of(Cutting.USUAL, new Cutting(4, 1 << 30, 100)) : List.of(new Cutting(2, 1 << 30, 2_000));

    private static Warehouse warehouse;

    @BeforeAll
    static void generate(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 8);
        for (Table table : Table.getBaseTables()) {
            if (table == Table.DBGEN_VERSION) {
                continue;
            }
            Path lines = folder.resolve("lines");
            Session session =
                    Session.getDefaultSession().withScale(THOROUGH ? 1 : 0.01).withTable(table);
            // This table has two million rows at any scale.
            long rows = table == Table.CUSTOMER_DEMOGRAPHICS && !THOROUGH
                    ? 400_000
                    : session.getScaling().getRowCount(table);
            try (Writer out = Files.newBufferedWriter(lines)) {
                for (List<List<String>> row : Results.constructResults(table, 1, rows, session)) {
                    out.write(String.join("|", row.get(0)) + "\n");
                }
            }
            String columns = Stream.of(table.getColumns())
                    .map(TpcdsAgainstDuckDbTest::define)
                    .collect(Collectors.joining(", "));
            warehouse.create(
                    table.getName(),
                    table.getName().endsWith("_sales") ? 2 : 1,
                    "FROM read_csv('" + lines + "', delim = '|', nullstr = 'null', auto_detect = false, columns = {"
                            + columns + "})");
        }
    }

    private static String define(Column column) {
        return column.getName() + ": "
                + switch (column.getType().getBase()) {
                    case IDENTIFIER -> "'BIGINT'";
                    case DECIMAL ->
                        "'DECIMAL(" + column.getType().getPrecision().orElseThrow() + ",2)'";
                    default -> "'" + column.getType().getBase() + "'";
                };
    }

    @AfterAll
    static void close() throws Exception {
        warehouse.close();
    }

    static Stream<String> queries() {
        return IntStream.rangeClosed(1, 99)
                .boxed()
                .flatMap(number -> List.of(14, 23, 24, 39).contains(number)
                        ? Stream.of(number + "a", number + "b")
                        : Stream.of(number.toString()));
    }

    @ParameterizedTest
    @MethodSource("queries")
    void theCutPlanGivesPlainDuckDbsRowsInItsOrder(String name) throws Exception {
        String query;
        try (InputStream text = getClass().getResourceAsStream("/tpcds/q" + name + ".sql")) {
            query = new String(text.readAllBytes(), UTF_8)
                    .replace('`', '"')
                    .replace("c_last_review_date", "c_last_review_date_sk")
                    .replaceAll("\\b(returns|at|year)\\b", "\"$1\"");
        }
        List<String> expected = warehouse.plainRows(withoutTies(query));
        for (Cutting cutting : CUTTINGS) {
            assertThat(warehouse.cutRows(query, cutting))
                    .as("query %s, %s", name, cutting)
                    .isEqualTo(expected);
        }
    }

    /** Adds every column to the last ORDER BY, which is how a cut plan breaks ties. */
    private static String withoutTies(String query) throws SQLException {
        if (!query.contains("\nORDER BY")) {
            return "FROM (" + query + ") ORDER BY ALL";
        }
        String all = IntStream.rangeClosed(
                        1, warehouse.plainRows("DESCRIBE " + query).size())
                .mapToObj(place -> ", " + place)
                .collect(Collectors.joining());
        return query.replaceFirst("(?s)(\\nORDER BY(?!.*\\nORDER BY).*?)(\\sLIMIT \\d+)?\\s*$", "$1" + all + "$2");
    }
}
