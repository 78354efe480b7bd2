package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.job.Warehouse.Cutting;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Parts of a query that broke ties each in their own way would put together a row that is in no table. */
class TiesAgainstDuckDbTest {
    /** All tie in the day, and each other column orders them differently. */
    private static final String ROWS = "SELECT 1 AS k, 5 AS day, cur, amt, rate::DOUBLE AS rate FROM"
            + " (VALUES ('EUR', 900, 2), ('GBP', 500, 1), ('USD', 100, 3)) v(cur, amt, rate)";

    private static final String QUERIES = """
            SELECT k, arg_max(cur, day), arg_max(amt, day), arg_min(rate, day) FROM t GROUP BY k
            SELECT first(cur), any_value(amt), last(rate), last(amt) FROM t
            SELECT first(cur ORDER BY day), first(amt ORDER BY day DESC) FROM t
            SELECT first(DISTINCT cur), first(DISTINCT amt) FROM t
            SELECT string_agg(cur), string_agg(amt), first(rate) FILTER (WHERE amt < 900) FROM t GROUP BY k
            WITH c AS (FROM t ORDER BY day LIMIT 1) SELECT x.cur, y.amt FROM c x, c y LIMIT 10
            WITH c AS NOT MATERIALIZED (SELECT *, row_number() OVER () n FROM t) SELECT x.cur, y.amt FROM c x JOIN c y USING (n) ORDER BY 1
            WITH c AS MATERIALIZED (FROM t) SELECT (SELECT cur FROM c LIMIT 1), (SELECT amt FROM c LIMIT 1)
            SELECT (SELECT cur FROM t ORDER BY day LIMIT 1), (SELECT amt FROM t ORDER BY day LIMIT 1)
            SELECT (SELECT arg_max(cur, day) FROM t WHERE t.k = o.k), (SELECT arg_max(amt, day) FROM t WHERE t.k = o.k) FROM (SELECT 1 AS k) o
            SELECT (SELECT first(amt) FROM t WHERE cur <> 'GBP'), (SELECT first(cur) FROM t)
            SELECT first_value(cur) OVER (PARTITION BY k ORDER BY day), first_value(amt) OVER (ORDER BY day) FROM t
            SELECT c, first_value(amt) OVER () FROM (SELECT *, first_value(cur) OVER () AS c FROM t)
            SELECT DISTINCT ON (k) amt, first_value(cur) OVER () FROM t
            SELECT first(amt), arg_min(cur, n) FROM (SELECT *, row_number() OVER () AS n FROM t)
            SELECT amt, cur, row_number() OVER () FROM t LIMIT 1
            SELECT amt, cur, sum(amt) OVER (ORDER BY day ROWS UNBOUNDED PRECEDING) FROM t ORDER BY day
            SELECT cur, row_number() OVER (ORDER BY amt) FROM t LIMIT 1
            SELECT DISTINCT cur FROM (FROM t ORDER BY cur DESC) LIMIT 1
            SELECT lag(k) OVER (), row_number() OVER () FROM t LIMIT 1
            SELECT string_agg(cur), string_agg(amt) FROM (SELECT cur, amt FROM t UNION ALL (SELECT cur, -amt FROM t ORDER BY rate DESC) UNION ALL SELECT 'CHF', 7)
            SELECT first(a), first(b) FROM (VALUES (3, 1), (1, 3), (2, 2)) v(a, b)
            SELECT first(x.cur), first(y.amt) FROM t x JOIN t y USING (rate)
            SELECT first(l), first(r) FROM (SELECT 'l' AS l FROM t HAVING count(*) > 0) FULL JOIN (SELECT 'r' AS r FROM t HAVING count(*) > 0) ON l = r
            SELECT first(cur), first(total) FROM (SELECT cur, sum(amt)::INTEGER AS total FROM t GROUP BY cur)
            SELECT first(cur), first(amt) FROM (FROM t INTERSECT FROM t)
            """;

    private static Warehouse warehouse;

    @BeforeAll
    static void open(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 8);
        warehouse.create("t", 2, ROWS);
    }

    @AfterAll
    static void close() throws Exception {
        warehouse.close();
    }

    static Stream<String> queries() {
        return QUERIES.lines();
    }

    @ParameterizedTest
    @MethodSource("queries")
    void theAnswerIsPlainDuckDbsForOneOrderOfTheRows(String query) throws Exception {
        Set<List<String>> possible = new HashSet<>();
        for (String initials : List.of("EGU", "EUG", "GEU", "GUE", "UEG", "UGE")) {
            warehouse.execute("CREATE OR REPLACE TABLE t AS " + ROWS + " ORDER BY strpos('" + initials + "', cur[1])");
            possible.add(warehouse.plainRows(query));
        }
        List<String> answer = warehouse.cutRows(query, Cutting.USUAL);
        assertThat(possible).as("%s", query).contains(answer);
        assertThat(warehouse.cutRows(query, new Cutting(2, 1 << 30, 0)))
                .as("%s", query)
                .isEqualTo(answer);
    }
}
