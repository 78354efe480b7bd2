package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.job.Warehouse.Cutting;
import io.quorate.sql.planner.AllowedFunctions;
import java.nio.file.Path;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Every allowed function, type and constant, and the traps that are known. */
class FunctionsAgainstDuckDbTest {
    private static final Cutting HASHED = new Cutting(2, 1 << 30, 0);

    private static final String SCALARS = """
            a + b, a - d, -a, d * d * d, a / 3, d / 7, a // 2, a % 3, d % 2, a & b, a | b, ~a, 1 << abs(a), b >> 1, xor(a, b)
            sign(d), ceil(d), ceiling(f), floor(d), round(d), round(d, 1), round(f, 1), round(d * 100, -2), trunc(d), sqrt(abs(f))
            greatest(a, d), least(s, 'b'), isnan(f / f), isinf(1 / f), isfinite(f), nullif(a, 1), ifnull(a, 0), if(a > 1, d, f)
            s || a, concat(s, a, NULL), concat_ws('|', s, s), length(s), len(s), char_length(s), strlen(s), lower(s), lcase(s), upper(s), ucase(s)
            trim(s), trim(s, 'x'), ltrim(s), rtrim(s), lpad(s, 9, '*'), rpad(s, 3, '*'), left(s, a), right(s, 2), substring(s, 2, a), substr(s, 2)
            replace(s, 'x', ''''), translate(s, 'x', 'y'), repeat(s, 2), reverse(s), contains(s, 'x'), starts_with(s, ' É'), prefix(s, 'x'), ends_with(s, 'x'), suffix(s, 'x')
            position('x' IN s), strpos(s, 'x'), instr(s, 'x'), ascii(s), chr(66 + a), md5(s), sha256(s), hex(s), s || chr(0) || 'z', s[2]
            s LIKE '%x_', s NOT LIKE '%xx', s ILIKE '%X', s NOT ILIKE '%X_', s ~~ s, s !~~ s, s ~~* s, s !~~* s, s SIMILAR TO '.*xx'
            s LIKE '%!_%' ESCAPE '!', like_escape(s, '%x', '!'), not_like_escape(s, '%x', '!'), ilike_escape(s, '%X', '!'), not_ilike_escape(s, '%X', '!')
            regexp_matches(s, 'X', 'i'), regexp_matches(s, 'xx$'), regexp_full_match(s, '.*X', 'i'), regexp_extract(s, '(,)(x*)', 2), regexp_replace(s, 'x', 'y', 'g')
            split_part(s, ',', 2), array_extract(string_split(s, ','), 1), json_extract_string('{"k":' || a || '}', '$.k'), ('[' || b || ']') ->> 0
            year(day), quarter(day), month(day), week(day), day(day), dayofmonth(day), dayofweek(day), isodow(day), dayofyear(day), isoyear(day), yearweek(day), decade(day), century(day)
            millennium(day), era(day), weekday(day), weekofyear(day)
            hour(ts), minute(ts), second(ts), millisecond(ts), microsecond(ts), epoch(ts), epoch_ms(ts), epoch_us(ts), dayname(day), monthname(day), last_day(day), hour(zoned)
            date_part('year', ts), datepart('epoch', day), extract(dow FROM day), date_trunc('month', day), datetrunc('hour', zoned), date_diff('day', day, ts), datediff('month', day, ts), date_sub('day', day, ts)
            make_date(2027, 1, a + 2), make_timestamp(b), to_timestamp(b), strftime(ts, '%d.%m.%Y %H'), strptime(day::VARCHAR, list_value('%d.%m.%Y', '%Y-%m-%d')), try_strptime(s, '%Y')
            day + to_years(a) + to_months(a) + to_weeks(a) + to_days(a) + to_hours(a) + to_minutes(a) + to_seconds(a), date_add(day, INTERVAL '1 month -2 days 3 seconds'), day + a, (ts - day)::VARCHAR, normalized_interval(ts - day)::VARCHAR
            day, ts, zoned, nanos, clock, id, bytes, small, unsigned, single, flag, b::HUGEINT * 10000000000000000000000 // 3 || '', TRY_CAST(s AS INTEGER), NULL
            DATE '0044-03-15 (BC)', DATE 'infinity'::VARCHAR, day < DATE 'infinity', ts > TIMESTAMP '-infinity', TIMESTAMP '1969-12-31 23:59:59.999999', TIMESTAMPTZ '2027-01-04 10:00:00+05', '2027-01-04 01:02:03.123456789'::TIMESTAMP_NS, TIME '23:01:02.5'
            'ffa47d06-b5e1-0c7d-8a96-f3b83f2b8c1e'::UUID, '00000000-0000-0000-0000-000000000001'::UUID, hex(bytes || 'a\\x00\\xFF'::BLOB), -12345678901234567890.123456789, -0.001, 18446744073709551615::UBIGINT
            (f + 0.1e0)::VARCHAR, (single * 0.1::FLOAT)::VARCHAR, f + 'nan'::DOUBLE, f + '-inf'::DOUBLE, f * 5e-324, 'c1 fragment0 "\\', a BETWEEN b AND 3, a IS DISTINCT FROM b, CASE a WHEN 1 THEN 'one' END
            """;

    private static final String AGGREGATES = """
            count(*), count_star(), count(s), count_if(flag), sum(b), sum(d), sum(f), sum(flag), sum(single), sum(unsigned), avg(small), avg(d), mean(f), avg(unsigned)
            min(s), max(day), min(zoned), max(id), max(bytes), bool_and(flag), bool_or(flag), bit_and(b), bit_or(b), bit_xor(b)
            string_agg(s, '|' ORDER BY s DESC), group_concat(s ORDER BY s), listagg(DISTINCT s, '' ORDER BY s), string_agg(s, '''' ORDER BY n) FILTER (WHERE flag)
            first(s ORDER BY n), last(s ORDER BY n), any_value(s ORDER BY n DESC), arbitrary(a ORDER BY n), arg_min(s, n), arg_max(s, n), min_by(d, n), max_by(d, n)
            arg_min_null(s, n), arg_max_null(s, create_sort_key(n, 'DESC NULLS LAST')), median(b), median(d), median(f), count(DISTINCT s), sum(DISTINCT b), avg(DISTINCT d)
            stddev(f), stddev_samp(d), stddev_pop(b), variance(f), var_samp(DISTINCT f), var_pop(f) FILTER (WHERE flag)
            """;

    private static final String WINDOWS = """
            rank() OVER v, dense_rank() OVER v, rank_dense() OVER v, percent_rank() OVER v, cume_dist() OVER v, avg(d) OVER v, avg(f) OVER (PARTITION BY a)
            row_number() OVER w, ntile(2) OVER w, lag(s) OVER w, lead(b, 2, -1) OVER w, lag(b IGNORE NULLS) OVER w, first_value(s) OVER w, last_value(s) OVER (w ROWS 1 PRECEDING), nth_value(s, 2) OVER (w ROWS 2 PRECEDING)
            count(*) OVER (ORDER BY day RANGE INTERVAL 100 DAYS PRECEDING), sum(d) OVER (ORDER BY d DESC RANGE BETWEEN 0.5 PRECEDING AND 1 FOLLOWING), sum(b) FILTER (WHERE flag) OVER v, sum(f) FILTER (WHERE flag) OVER ()
            """;

    private static Warehouse warehouse;

    @BeforeAll
    static void open(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 8);
        warehouse.create(
                "t",
                2,
                "SELECT row_number() OVER () AS n, a, b, d, f, ' É_,' || s AS s, DATE '2026-12-30' + a * 47 AS day,"
                        + " make_timestamp(1800000000000000 + b * 987654321987) AS ts, ts::TIMESTAMPTZ AS zoned, make_timestamp_ns(b) AS nanos,"
                        + " ts::TIME AS clock, md5(a::VARCHAR)::UUID AS id, unhex(md5(b::VARCHAR)) AS bytes, a::SMALLINT AS small,"
                        + " (b + 1)::UBIGINT AS unsigned, f::FLOAT AS single, a > b AS flag FROM ("
                        + RandomQueries.table(60, 8, 7) + ")");
        warehouse.create(
                "big",
                1,
                "SELECT range AS n, range % 50000 AS k, md5(range::VARCHAR) || md5((-range)::VARCHAR) AS s,"
                        + " (hash(range) % 1000) / 7 * CASE WHEN range % 2 = 0 THEN 1e9 ELSE -1 END AS f FROM range(600000)");
    }

    @AfterAll
    static void close() throws Exception {
        warehouse.close();
    }

    static Stream<String> queries() {
        return Stream.of(
                        SCALARS.lines().map(list -> "SELECT " + list + " FROM t ORDER BY n"),
                        AGGREGATES
                                .lines()
                                .flatMap(list -> Stream.of("GROUP BY a ORDER BY a", "WHERE n > 99")
                                        .map(rest -> "SELECT " + list + " FROM t " + rest)),
                        WINDOWS.lines()
                                .map(
                                        list -> "SELECT " + list
                                                + " FROM t WINDOW v AS (PARTITION BY a ORDER BY b), w AS (PARTITION BY a ORDER BY n) ORDER BY n"),
                        Stream.of(
                                "SELECT count(*) FROM t x JOIN t y USING (id, bytes, zoned, nanos, clock, single, unsigned, flag, day)",
                                "SELECT n AS c1, s AS c0, a AS part, b AS result FROM t ORDER BY c0, c1 DESC",
                                "SELECT row_number() OVER (), n FROM (FROM t ORDER BY n DESC)",
                                "SELECT string_agg(s), first(n) FROM (FROM t ORDER BY n DESC)",
                                "SELECT n, name FROM t LEFT JOIN (VALUES (1, 'one'), (2, NULL)) v(a, name) USING (a) ORDER BY n",
                                "SELECT name, count(n) FROM (VALUES (1, 'one'), (99, 'none')) v(a, name) LEFT JOIN t USING (a) GROUP BY ALL ORDER BY 1",
                                "SELECT n FROM t UNION ALL SELECT 0 ORDER BY 1",
                                "SELECT n FROM t UNION BY NAME SELECT s FROM t ORDER BY 1, 2",
                                "SELECT n FROM t WHERE (a, b) IN (SELECT b, a FROM t) ORDER BY 1",
                                "SELECT n, (SELECT y.s FROM t y WHERE y.n = x.n + 1) FROM t x ORDER BY 1",
                                "SELECT x.n, y.n FROM t x, LATERAL (FROM t WHERE t.a = x.b ORDER BY n LIMIT 2) y ORDER BY ALL",
                                "SELECT n FROM t QUALIFY row_number() OVER (PARTITION BY a ORDER BY n DESC) = 1 ORDER BY 1",
                                "SELECT count(*), sum(a) FROM t WHERE false",
                                "SELECT count(*) FROM (SELECT max(a) FROM t)",
                                "SELECT count(*) FROM (FROM t LIMIT 7)",
                                "SELECT a, count(DISTINCT s) FROM t GROUP BY a HAVING sum(n / 7) IN (SELECT sum(n / 7) FROM t GROUP BY a) ORDER BY a",
                                "SELECT n FROM t QUALIFY avg(n / 7) OVER (PARTITION BY a) IN (SELECT avg(n / 7) FROM t GROUP BY a) ORDER BY n",
                                "SELECT stddev(n % 20 / 10), var_pop(n % 20 / 10) FROM t GROUP BY n % 20",
                                "SELECT DISTINCT ON (a, b) a FROM t ORDER BY a, b",
                                "SELECT avg(d)::VARCHAR, avg(b)::VARCHAR FROM t GROUP BY a ORDER BY a"))
                .flatMap(Function.identity());
    }

    @ParameterizedTest
    @MethodSource("queries")
    void theCutPlanGivesPlainDuckDbsRows(String query) throws Exception {
        assertThat(warehouse.cutRows(query, HASHED))
                .as("%s", query)
                .isNotEmpty()
                .isEqualTo(warehouse.plainRows(query));
    }

    @Test
    void everyAllowedFunctionIsCompared() {
        assertThat(AllowedFunctions.all())
                .filteredOn(
                        name -> !Pattern.compile("(?<!\\w)" + Pattern.quote(name) + (name.matches("\\w+") ? "\\(" : ""))
                                .matcher(SCALARS + AGGREGATES + WINDOWS)
                                .find())
                .as("those that only DuckDB's own rewrites use")
                .containsExactly("constant_or_null", "error", "row");
    }

    @ParameterizedTest
    @ValueSource(strings = {"SELECT (SELECT n FROM t) FROM t", "SELECT (SELECT y.n FROM t y WHERE y.a = x.a) FROM t x"})
    void aScalarSubqueryWithTwoRowsFails(String query) {
        assertThatThrownBy(() -> warehouse.csv(query, HASHED))
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContaining("ore than one row");
    }

    @Test
    void thereIsOneZeroAndOneNan() throws Exception {
        assertThat(warehouse.csv(
                        "SELECT DISTINCT f * 0, (f * 0)::VARCHAR, concat(f * 0), (f - f) / 0 FROM t WHERE f < 0",
                        HASHED))
                .isEqualTo("0.0,0.0,0.0,nan\n");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n, s FROM t ORDER BY a LIMIT 11",
                "SELECT s, n FROM t LIMIT 5",
                "SELECT DISTINCT ON (a) a, n FROM t",
                "SELECT a, any_value(n), last(n), string_agg(n), arg_min(n, b) FROM t GROUP BY a",
                "SELECT n, row_number() OVER (ORDER BY a), lag(n) OVER (PARTITION BY b), sum(n) OVER (ORDER BY a ROWS 1 PRECEDING) FROM t"
            })
    void whatSqlLeavesOpenDoesNotDependOnTheCutting(String query) throws Exception {
        assertThat(warehouse.csv(query, new Cutting(5, 1 << 30, 0)).lines())
                .containsExactlyInAnyOrderElementsOf(warehouse
                        .csv(query.replace("FROM t", "FROM (SELECT DISTINCT * FROM t)"), Cutting.USUAL)
                        .lines()
                        .toList());
    }

    @Test
    void everyTasksBytesAreTheSameWhenDuckDbSpills() throws Exception {
        String query =
                "SELECT x.k, y.s, sum(x.f) OVER (PARTITION BY x.k), row_number() OVER (PARTITION BY x.k) FROM big x JOIN big y USING (s)";
        long roomy = warehouse.run(query, HASHED, ResultFormat.PARQUET).checksum.getValue();
        assertThat(warehouse
                        .run(query, new Cutting(2, 1 << 30, 0, 130 << 20), ResultFormat.PARQUET)
                        .checksum
                        .getValue())
                .isEqualTo(roomy);
    }

    @Test
    void duckDbsLackOfMemoryIsNotVotedOnAsTheQuerysFailure() {
        assertThatThrownBy(() ->
                        warehouse.csv("SELECT length(string_agg(s)) FROM big", new Cutting(1, 1 << 30, 0, 8 << 20)))
                .isInstanceOf(OutOfMemoryError.class);
    }
}
