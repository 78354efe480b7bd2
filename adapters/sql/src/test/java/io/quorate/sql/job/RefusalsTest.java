package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.sql.ChainLayout;
import io.quorate.sql.DuckDb;
import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.job.Warehouse.Cutting;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RefusalsTest {
    private static Warehouse warehouse;

    @BeforeAll
    static void open(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 2);
        warehouse.create("t", 1, RandomQueries.table(10, 5, 5));
    }

    @AfterAll
    static void close() throws Exception {
        warehouse.close();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            SELECT random() FROM t | the function random
            SELECT a FROM t LIMIT (random() * 5)::INTEGER | the function random
            SELECT current_date FROM t | the function current_date
            SELECT a FROM t WHERE current_timestamp > '2027-01-01' | the function get_current_timestamp
            SELECT exp(f) FROM t | differs between processors
            SELECT f ** 2 FROM t | differs between processors
            SELECT current_setting('temp_directory') FROM t | the function current_setting
            SELECT quantile_cont(f, 0.9) FROM t | the function quantile_cont
            SELECT list(a) FROM t | the function list
            SELECT max(a, 2) FROM t | INTEGER[]
            SELECT sum(f) OVER (ORDER BY a) FROM t | cast its argument to DECIMAL
            SELECT nth_value(b, 2 IGNORE NULLS) OVER (ORDER BY a) FROM t | a frame of ROWS
            SELECT sum(b) OVER (ORDER BY a ROWS 1 PRECEDING EXCLUDE TIES) FROM t | EXCLUDE
            SELECT to_days(a) FROM t | INTERVAL
            SELECT s FROM t ORDER BY s COLLATE nocase | COLLATE
            SELECT * FROM t USING SAMPLE 3 | SAMPLE
            SELECT * FROM t LIMIT 10% | percentage
            SELECT * FROM t ASOF JOIN t u ON t.a >= u.a | ASOF
            SELECT * FROM t POSITIONAL JOIN t u | POSITIONAL
            WITH RECURSIVE r AS (SELECT a FROM t UNION SELECT a + 1 FROM r) FROM r | RECURSIVE
            SELECT * FROM read_csv('rates.csv') | the table function read_csv
            SELECT * FROM 'rates.csv' | which no --table names
            SELECT * FROM information_schema.tables | which no --table names
            SELECT 1 FROM t; SELECT 2 FROM t | exactly one
            COPY t TO 'out.csv' | a statement other than SELECT
            PIVOT t ON a USING sum(b) | PIVOT
            SELECT count(DISTINCT (a, b)) FROM t | a row such as (a, b)
            LOAD parquet | SELECT
            SELECT nothing FROM t | table t(a INTEGER
            """)
    void whatIsNotOnTheAllowListIsRefusedByName(String query, String words) {
        assertThatThrownBy(() -> warehouse.plan(query, Cutting.USUAL, ResultFormat.CSV))
                .isInstanceOf(RefusedQueryException.class)
                .hasMessageContaining(words);
    }

    @Test
    void aPlanWithTooManyRoundsGivesMoreToSingleTasks() throws Exception {
        String regrouped =
                "SELECT max(a) AS a FROM (SELECT max(b) AS a, min(b) AS b FROM (SELECT max(b) AS a, min(b) AS b FROM t GROUP BY a) GROUP BY a) GROUP BY b ORDER BY 1";
        assertThat(warehouse.cutRows(regrouped, new Cutting(2, 1 << 30, 0))).isEqualTo(warehouse.plainRows(regrouped));
        String shared =
                "WITH u AS MATERIALIZED (FROM t), v AS MATERIALIZED (FROM u), w AS MATERIALIZED (FROM v) FROM w";
        assertThat(new ChainLayout(warehouse.plan(shared, Cutting.USUAL, ResultFormat.CSV)).lastRound())
                .isLessThanOrEqualTo(2);
        assertThat(warehouse.cutRows(shared, Cutting.USUAL))
                .containsExactlyInAnyOrderElementsOf(warehouse.plainRows(shared));
    }

    @Test
    void aTasksDatabaseOpensNoFileOutsideItsFolder(@TempDir Path folder) throws Exception {
        Path secret = Files.writeString(folder.resolve("secret.csv"), "a\n1\n");
        Path own = Files.createDirectory(folder.resolve("own"));
        try (DuckDb db = new DuckDb(own, 100 << 20, () -> {})) {
            for (String sql : List.of(
                    "FROM read_csv('" + secret + "')",
                    "FROM read_csv('" + own + "/../secret.csv')",
                    "COPY (SELECT 1) TO '" + secret + "'",
                    "LOAD '" + own + "/x.duckdb_extension'")) {
                assertThatThrownBy(() -> db.execute(sql)).as(sql).hasMessageContaining("Permission Error");
            }
        }
    }
}
