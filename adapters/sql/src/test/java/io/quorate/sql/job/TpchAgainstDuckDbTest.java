package io.quorate.sql.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.job.Warehouse.Cutting;
import io.trino.tpch.TpchColumn;
import io.trino.tpch.TpchEntity;
import io.trino.tpch.TpchTable;
import java.io.InputStream;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TpchAgainstDuckDbTest {
    private static final double SCALE = Boolean.getBoolean("quorate.thorough") ? 0.3 : 0.01;
    private static final List<Cutting> CUTTINGS =
            List.of(Cutting.USUAL, new Cutting(2, 500_000, 0), new Cutting(5, 1 << 30, 500));

    private static Warehouse warehouse;

    @BeforeAll
    static void generate(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 8);
        for (TpchTable<?> table : TpchTable.getTables()) {
            Path lines = folder.resolve("lines");
            try (Writer out = Files.newBufferedWriter(lines)) {
                for (TpchEntity row : table.createGenerator(SCALE, 1, 1)) {
                    out.write(row.toLine() + "\n");
                }
            }
            String columns = table.getColumns().stream()
                    .map(TpchAgainstDuckDbTest::define)
                    .collect(Collectors.joining(", "));
            warehouse.create(
                    table.getTableName(),
                    2,
                    "FROM read_csv('" + lines + "', delim = '|', auto_detect = false, columns = {" + columns + "})");
        }
    }

    private static String define(TpchColumn<?> column) {
        return column.getColumnName() + ": "
                + switch (column.getType().getBase()) {
                    case IDENTIFIER -> "'BIGINT'";
                    case DOUBLE -> "'DECIMAL(15,2)'";
                    default -> "'" + column.getType().getBase() + "'";
                };
    }

    @AfterAll
    static void close() throws Exception {
        warehouse.close();
    }

    static IntStream queries() {
        return IntStream.rangeClosed(1, 22);
    }

    @ParameterizedTest
    @MethodSource("queries")
    void everyCuttingGivesPlainDuckDbsRowsInItsOrder(int number) throws Exception {
        String query;
        try (InputStream text = TpchTable.class.getResourceAsStream("queries/q" + number + ".sql")) {
            query = new String(text.readAllBytes(), UTF_8)
                    .replaceFirst("(?s)CREATE OR REPLACE VIEW (\\w+) AS(.*?);", "WITH $1 AS ($2)");
        }
        List<String> expected = warehouse.plainRows(query);
        assertThat(expected).isNotEmpty();
        for (Cutting cutting : CUTTINGS) {
            assertThat(warehouse.cutRows(query, cutting))
                    .as("query %d, %s", number, cutting)
                    .isEqualTo(expected);
        }
    }
}
