package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.job.Warehouse.Cutting;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Queries whose plan hides something that the text says, or that are unusually long or deep. */
class QueryFormsTest {
    private static Warehouse warehouse;

    @BeforeAll
    static void open(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 8);
        warehouse.create("t", 2, """
                SELECT range AS n, range % 4 AS k, (range % 3 * 2.5)::DECIMAL(9,2) AS lot, nullif(range % 7, 3) / 4 AS f,
                  TIMESTAMP '2027-01-04' AS booked, booked + to_hours(range * 6) AS settled,
                  '2027-01-04 10:00:00' || if(range % 3 = 1, ' America/New_York', '') AS written
                FROM range(40)""");
    }

    @AfterAll
    static void close() throws Exception {
        warehouse.close();
    }

    private static void assertPlainDuckDbsRows(String query) throws Exception {
        for (Cutting cutting : List.of(Cutting.USUAL, new Cutting(2, 1 << 30, 0))) {
            assertThat(warehouse.cutRows(query, cutting)).isNotEmpty().isEqualTo(warehouse.plainRows(query));
        }
    }

    private static void assertRefused(String query, String words) {
        assertThatThrownBy(() -> warehouse.plan(query, Cutting.USUAL, ResultFormat.CSV))
                .isInstanceOf(RefusedQueryException.class)
                .hasMessageContaining(words);
    }

    /** The term so many times, with its number in place of each #. */
    private static String repeated(String term, String separator, int times) {
        return IntStream.range(0, times)
                .mapToObj(number -> term.replace("#", Integer.toString(number)))
                .collect(Collectors.joining(separator));
    }

    @ParameterizedTest
    @ValueSource(strings = {"current_date", "current_time", "CURRENT_TIMESTAMP", "localtime", "\"localtimestamp\""})
    void theClockIsRefusedWhereItWouldBecomeAConstant(String keyword) {
        assertRefused("SELECT string_agg(n::VARCHAR, " + keyword + "::VARCHAR) FROM t", "differs between sites");
        assertRefused("SELECT n FROM t LIMIT length(" + keyword + "::VARCHAR)", "differs between sites");
    }

    @Test
    void aGroupsCastMayBeSpeltInTwoWaysBesideARemainder() {
        assertThatCode(() -> assertPlainDuckDbsRows(
                        "SELECT CAST(k AS DOUBLE), sum(n) % 7.5 FROM t GROUP BY k::DOUBLE ORDER BY 1"))
                .doesNotThrowAnyException();
    }

    @Test
    void aColumnMayHaveTheNameOfAClock() throws Exception {
        assertPlainDuckDbsRows("SELECT localtime FROM (SELECT n AS localtime FROM t) ORDER BY 1");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT lot FROM t GROUP BY lot HAVING sum(n) % lot >= 0 ORDER BY 1",
                "SELECT sum(n) % 0.0, sum(n) % 0e0, sum(n) % 7.5 FROM t",
                "SELECT n::HUGEINT % lot, lot % k::DECIMAL(38,0), 7::HUGEINT % lot FROM t ORDER BY n",
                "SELECT n::HUGEINT::DOUBLE % lot, k::HUGEINT % CAST(lot AS DOUBLE), f % lot FROM t ORDER BY n",
                "SELECT n::HUGEINT::DOUBLE AS x, x % lot, k::HUGEINT AS y, y % lot FROM t ORDER BY n",
                "SELECT h::DOUBLE AS x, x % lot FROM (SELECT n::HUGEINT AS h, lot FROM t) WHERE x % lot > 1 ORDER BY h",
                "SELECT h::DOUBLE % lot FROM (SELECT n::HUGEINT AS h, lot FROM t) ORDER BY h",
                "SELECT n::HUGEINT AS y FROM t WHERE y % lot > 0 ORDER BY n",
                "SELECT nullif(n::HUGEINT % lot, 1) AS r, count(*) FROM t GROUP BY r ORDER BY r",
                "SELECT n, n::HUGEINT % lot AS r, r + 1 FROM t WHERE r IS NULL ORDER BY n",
                "SELECT n FROM (SELECT n, n::HUGEINT % lot AS r FROM t) WHERE r > 0 ORDER BY n",
                "SELECT n, CASE WHEN true THEN n::HUGEINT % lot END, (k::HUGEINT % lot)::DOUBLE FROM t ORDER BY n"
            })
    void aRemainderByZeroIsNullForDecimalsAndNanForDoubles(String query) throws Exception {
        assertPlainDuckDbsRows(query);
    }

    @ParameterizedTest
    @ValueSource(strings = {"CAST", "TRY_CAST"})
    void theZoneOfOneTextDoesNotShiftTheNext(String cast) throws Exception {
        assertThat(warehouse.csv(
                        "SELECT DISTINCT n % 3, hour(" + cast + "(written AS TIMESTAMPTZ)) FROM t ORDER BY ALL",
                        Cutting.USUAL))
                .isEqualTo("0,10\n1,15\n2,10\n");
        assertRefused("SELECT " + cast + "([written] AS TIMESTAMPTZ[])[1] FROM t", "cast each value");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "sum(DISTINCT f) OVER ()",
                "avg(DISTINCT f) OVER (PARTITION BY k)",
                "sum(DISTINCT f) FILTER (WHERE n > 25) OVER (PARTITION BY k)"
            })
    void aWindowNeverAsksDuckDbForDistinctAndOrderedValuesAtOnce(String call) throws Exception {
        String query = "SELECT " + call + " FROM t ORDER BY n";
        assertThat(warehouse
                        .plan(query, Cutting.USUAL, ResultFormat.CSV)
                        .result()
                        .sql())
                .doesNotContainPattern("DISTINCT \\w+ ORDER BY");
        assertPlainDuckDbsRows(query);
    }

    @Test
    void longExpressionsRun() throws Exception {
        assertPlainDuckDbsRows("SELECT n FROM t WHERE " + repeated("(k = # AND n = #)", " OR ", 300) + " ORDER BY n");
        assertPlainDuckDbsRows("SELECT " + repeated("n", " + ", 400) + " FROM t ORDER BY n");
    }

    @Test
    void expressionsBeyondTheLimitsAreRefused() {
        assertRefused("SELECT n FROM t WHERE " + repeated("(k = # AND n = #)", " OR ", 2001), "2000 terms");
        assertRefused("SELECT " + repeated("n", " + ", 900) + " FROM t", "expression depth");
        assertRefused("SELECT " + repeated("n", " + ", 5000) + " FROM t", "expression depth");
    }

    @ParameterizedTest
    @ValueSource(strings = {"EXISTS", "NOT EXISTS", "s.k IN"})
    void aCommonTableMayHaveACorrelatedSubquery(String test) throws Exception {
        assertPlainDuckDbsRows("WITH u AS (SELECT * FROM t s WHERE " + test
                + " (SELECT c.k FROM t c WHERE c.n = s.n + 8)) SELECT sum(n) FROM u");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n FROM t WHERE settled - booked > INTERVAL 1 DAY ORDER BY n",
                "SELECT n FROM t WHERE settled - booked BETWEEN INTERVAL 24 HOURS AND INTERVAL 2 DAYS ORDER BY n",
                "SELECT CASE WHEN to_days(n) = INTERVAL 1 MONTH THEN 1 END, to_hours(n) IN (INTERVAL 1 DAY, INTERVAL 1 HOUR) FROM t ORDER BY n",
                "SELECT count(*) FROM t x JOIN t y ON x.k = y.k AND x.settled - y.settled > INTERVAL 1 DAY",
                "SELECT count(*) FROM t x LEFT JOIN t y ON x.k = y.k AND x.settled - x.booked > to_days(y.n)",
                "SELECT count(*) FROM t x JOIN t y ON x.settled - x.booked = to_hours(y.n)",
                "SELECT count(*) FROM t x JOIN t y ON to_days(x.n - 9) - to_hours(x.k * 9) < to_months(y.k - 1) - to_hours(nullif(y.n, 3) * 7)"
            })
    void intervalsAreCompared(String query) throws Exception {
        assertPlainDuckDbsRows(query);
    }

    @Test
    void aQueryMayHaveMoreCorrelatedSubqueriesThanAJobHasRounds() throws Exception {
        assertPlainDuckDbsRows("SELECT n, "
                + repeated("(SELECT count(*) FROM t o WHERE o.k = t.k AND o.n > #)", ", ", 12) + " FROM t ORDER BY n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT cast(k /* as */ + length(' as ') as float8), sum(n) % 0.0 FROM t GROUP BY (k + length(' as '))::DOUBLE ORDER BY 1",
                "SELECT CAST(alias AS DOUBLE) % lot, alias % lot FROM (SELECT n::HUGEINT AS alias, lot FROM t) ORDER BY alias",
                "SELECT 'é', CAST(CAST(CAST(n AS HUGEINT) AS DOUBLE)::DOUBLE AS DOUBLE) % lot, n::HUGEINT % lot FROM t ORDER BY n"
            })
    void aCastBesideARemainderMayHoldAnything(String query) throws Exception {
        assertPlainDuckDbsRows(query);
    }

    @ParameterizedTest
    @ValueSource(strings = {"ALL OFFSET 3", "NULL OFFSET 3", "ALL", "4611686018427387903 OFFSET 3"})
    void aLimitMayBeEndless(String limit) throws Exception {
        assertThat(warehouse.cutRows("SELECT n FROM t ORDER BY n LIMIT " + limit, Cutting.USUAL))
                .isEqualTo(warehouse.plainRows("SELECT n FROM t ORDER BY n" + limit.replaceFirst("\\w+", "")));
    }

    /** Tied rows count as sorted by the columns that are read, which a list can say in plain DuckDB. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "ORDER BY lot",
                "PARTITION BY k ORDER BY lot DESC",
                "PARTITION BY lot ORDER BY k RANGE BETWEEN 2 PRECEDING AND 1 PRECEDING",
                "ORDER BY f GROUPS BETWEEN CURRENT ROW AND 1 FOLLOWING"
            })
    void aValueMayBeChosenFromAFrameOfPeers(String window) throws Exception {
        String rest = " FROM t WINDOW w AS (" + window + ") ORDER BY n";
        List<String> expected = warehouse.plainRows("SELECT n, a[1], a[-1], a[3], a[k], b[1], b[-1] FROM (SELECT n, k,"
                + " list(f ORDER BY place) OVER w AS a, list(f ORDER BY place) FILTER (f NOTNULL) OVER w AS b"
                + rest.replace(" t ", " (SELECT *, rank() OVER (" + window + ") * 100 + n AS place FROM t) ") + ")");
        String query =
                "SELECT n, first_value(f) OVER w, last_value(f) OVER w, nth_value(f, 3) OVER w, nth_value(f, k) OVER w,"
                        + " first_value(f IGNORE NULLS) OVER w, last_value(f IGNORE NULLS) OVER w" + rest;
        for (Cutting cutting : List.of(Cutting.USUAL, new Cutting(2, 1 << 30, 0))) {
            assertThat(warehouse.cutRows(query, cutting)).hasSize(40).isEqualTo(expected);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"millennium", "era", "weekday", "weekofyear"})
    void aRarePartOfADateIsExtracted(String part) throws Exception {
        assertPlainDuckDbsRows("SELECT extract(" + part + " FROM settled), " + part + "(settled) FROM t ORDER BY n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"arg_min", "arg_max", "min_by", "max_by", "arg_min_null", "arg_max_null"})
    void aChoiceByWeightTreatsNullsAndTiesAsDuckDbDoes(String function) throws Exception {
        assertPlainDuckDbsRows(
                ("SELECT n % 9, #(f, n), #(n, f), #(f, k ORDER BY n DESC), #(n, lot) FILTER (k = 1), #(f, f),"
                                + " #(n, f) FILTER (f IS NULL), #(f, n) FILTER (f IS NULL), #(n, f / (k - 1)), #(settled, written)"
                                + " FROM t GROUP BY 1 ORDER BY 1")
                        .replace("#", function));
    }
}
