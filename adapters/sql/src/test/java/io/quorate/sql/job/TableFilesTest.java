package io.quorate.sql.job;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.job.Warehouse.Cutting;
import io.quorate.sql.planner.QueryPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Files as people save them give the same rows however they are split, or a message with the file and the line. */
class TableFilesTest {
    private static final List<Cutting> SPLITS = List.of(Cutting.USUAL, new Cutting(1, 11, QueryPlanner.FEW_ROWS));

    /** Rows beyond those from which types are found. */
    private static final int LATE = 30_000;

    private Warehouse warehouse;

    @BeforeEach
    void open(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 8);
        Files.createDirectories(warehouse.files.resolve("t"));
    }

    @AfterEach
    void close() throws Exception {
        warehouse.close();
    }

    private Path file(String name) {
        return warehouse.files.resolve("t").resolve(name);
    }

    private void write(String name, String content) throws IOException {
        Files.createDirectories(file(name).getParent());
        Files.writeString(file(name), content);
    }

    private void assertTable(String declared, String columns, String rows) throws Exception {
        warehouse.adopt("t", declared);
        assertThat(warehouse.describe("t")).isEqualTo("t(" + columns + ")");
        for (Cutting cutting : SPLITS) {
            assertThat(warehouse.csv("FROM t", cutting)).as("%s", cutting).isEqualTo(rows);
        }
        assertThat(warehouse.csv("SELECT count(*) FROM t", Cutting.USUAL))
                .isEqualTo(warehouse.cutRows("FROM t", Cutting.USUAL).size() + "\n");
    }

    private void assertFails(String declared, String query, String... words) {
        assertThatThrownBy(() -> {
                    warehouse.adopt("t", declared);
                    warehouse.csv(query, new Cutting(1, 70_000, QueryPlanner.FEW_ROWS));
                })
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(words);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "id,name\n1,ab\n2,\"c,;\"\"d\"\n",
                "\uFEFFid,name\r\n1,ab\r\n2,\"c,;\"\"d\"",
                "id;name\r\n1;ab\n\n2;\"c,;\"\"d\"\r\n\r\n",
                "\"id\"\t\"name\"\n\"1\"\t\"ab\"\n\"2\"\t\"c,;\"\"d\"\n",
                "id| name\r1|ab\r2|\"c,;\"\"d\"\r",
                "\n\n\n\n\n\n\n\n\n\n\n\n\nid,name\n1,ab\n2,\"c,;\"\"d\"\n"
            })
    void csvIsReadAsProgramsSaveIt(String content) throws Exception {
        write("a.csv", content);
        assertTable("", "id BIGINT, name VARCHAR", "1,ab\n2,\"c,;\"\"d\"\n");
    }

    @Test
    void aValueWithLineBreaksIsNeverCutEvenIfItsLinesLookLikeRows() throws Exception {
        write("a.csv", "id,note\r\n1,\"x\r\n2,two\r\n3,three\r\n4,y\"\r\n5,5\" disk\r\n6,a;b;c;d\r\n");
        assertTable("", "id BIGINT, note VARCHAR", "1,\"x\r\n2,two\r\n3,three\r\n4,y\"\n5,\"5\"\" disk\"\n6,a;b;c;d\n");
    }

    @Test
    void decimalCommasDoNotHideTheSemicolons() throws Exception {
        write("a.csv", "bank;net;fee\nA;1,5;2,5\nB, C;3,5;4,5\n");
        assertTable("", "bank VARCHAR, net VARCHAR, fee VARCHAR", "A,\"1,5\",\"2,5\"\n\"B, C\",\"3,5\",\"4,5\"\n");
    }

    @Test
    void filesAreMatchedByTheirHeadersAndGiveTheWidestType() throws Exception {
        write("a.csv", "n,day,code,big\n1,2027-01-04,12,1\n");
        write("b.csv", "CODE,big,day,n\n007,99999999999999999999,2027-01-05 10:00:00,2.5\n");
        write("c.csv", "n,day,code,big\n");
        write("d.csv", "");
        assertTable(
                "",
                "n DOUBLE, day TIMESTAMP, code VARCHAR, big DECIMAL(38,0)",
                "1.0,2027-01-04 00:00:00,12,1\n2.5,2027-01-05 10:00:00,007,99999999999999999999\n");
    }

    @Test
    void aJobsPartsHaveNoHeader() throws Exception {
        write("part-r-00000", "EUR,euro\n");
        write("part-r-00001", "USD,dollar\n");
        assertTable("", "column0 VARCHAR, column1 VARCHAR", "EUR,euro\nUSD,dollar\n");
    }

    @Test
    void declaredColumnsServeFilesWithAndWithoutAHeader() throws Exception {
        write("a.csv", "rate,currency\n1.5,EUR\n");
        write("b.csv", "USD,2.250\n");
        assertTable("currency text, rate decimal(9,2)", "currency VARCHAR, rate DECIMAL(9,2)", "EUR,1.50\nUSD,2.25\n");
        write("c.csv", "code,price\nGBP,1\n");
        assertFails(
                "currency text, rate decimal(9,2)", "SELECT count(*) FROM t", "t/c.csv, line 1", "neither a header");
    }

    @Test
    void foldersGiveColumns() throws Exception {
        write("day=2027-01-04/bank=A%2FB+1/a.csv", "n\n1\n");
        write("day=__HIVE_DEFAULT_PARTITION__/bank=it's/a.csv", "n\n2\n");
        assertTable("", "n BIGINT, bank VARCHAR, day DATE", "1,A/B+1,2027-01-04\n2,it's,\n");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "1.5,2027-01-04 | '1.5' does not fit column n",
                "one,2027-01-04 | does not fit column n, which is BIGINT",
                "1,2027-01-04 10:00:00 | does not fit column day",
                "1,2027-02-30 | does not fit column day",
                "1 | Expected Number of Columns",
                "1,2027-01-04,x | Expected Number of Columns",
                "1,\"2027 | unterminated quote"
            },
            quoteCharacter = '`')
    void aRowThatDoesNotFitFailsWithItsFileAndLine(String row, String problem) throws Exception {
        write("a.csv", "n,day\r\n" + "1,2027-01-04\r\n".repeat(LATE) + "\r\n" + row + "\r\n1,2027-01-04\r\n");
        assertFails("", "SELECT sum(n), max(day) FROM t", "t/a.csv, line " + (LATE + 3) + ":", problem);
    }

    @Test
    void aDecimalIsNotRounded() throws Exception {
        write("a.csv", "x,1.25\n\"two\nlines\",1.5\nz,1.255\n");
        assertFails("s text, d decimal(9,2)", "SELECT sum(d) FROM t", "t/a.csv, line 4:", "1.255");
    }

    @Test
    void aDecimalInJsonKeepsMoreDigitsThanADouble() throws Exception {
        write(
                "a.jsonl",
                "{\"note\": \"\\\"d\\\": 1.5,\", \"d\": 12345678901234567.89}\n{\"d\": \"0.01\"}\n{\"d\": 7}\n");
        assertTable("d decimal(20,2)", "d DECIMAL(20,2)", "0.01\n7.00\n12345678901234567.89\n");
    }

    @Test
    void textThatIsNotUtf8IsNamed() throws Exception {
        Files.writeString(file("a.csv"), "id,name\n1,Société\n", ISO_8859_1);
        assertFails("", "FROM t", "t/a.csv, line 2:", "utf-8");
    }

    @Test
    void aTitleAboveTheHeaderIsNamed() throws Exception {
        write("a.csv", "Rates of the day\nid,name\n1,a\n2,b\n");
        assertFails("", "SELECT count(*) FROM t", "t/a.csv, line 2:", "Number of Columns");
    }

    @Test
    void filesThatDoNotBelongTogetherAreNamed() throws Exception {
        write("a.csv", "id,name\n1,a\n");
        write("b.csv", "id,city\n1,a\n");
        assertFails("", "FROM t", "t/a.csv and t/b.csv", "headers");
        write("b.csv", "{\"id\": 1}\n");
        assertFails("", "FROM t", "t/a.csv and t/b.csv", "formats");
        write("b.csv", "[\n{\"id\": 1}]\n");
        assertFails("", "FROM t", "t/b.csv is a JSON array");
    }

    @Test
    void jsonLinesHaveTheKeysOfAllFiles() throws Exception {
        write("a.jsonl", "\uFEFF{\"n\": 1, \"code\": \"12\", \"a/b\": true}\r\n\r\n{\"code\": null, \"n\": 2.5}");
        write("b.jsonl", "{\"day\": \"2027-01-04\", \"more\": {\"x\": [1]}}\n");
        assertTable(
                "",
                "n DOUBLE, code VARCHAR, a/b BOOLEAN, day DATE, more VARCHAR",
                "1.0,12,true,,\n2.5,,,,\n,,,2027-01-04,\"{\"\"x\"\":[1]}\"\n");
        assertThat(warehouse.csv("SELECT max(more ->> '$.x[0]') FROM t", Cutting.USUAL))
                .isEqualTo("1\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{\"n\": 1.5}", "{\"n\": 1", "[1]", "{\"n\": 1} {\"n\": 1}", "{\"n\": 1, \"late\": 2}"})
    void aJsonLineThatDoesNotFitFailsWithItsFileAndLine(String line) throws Exception {
        write("a.jsonl", "{\"n\": 1}\n".repeat(LATE) + " \n" + line + "\n{\"n\": 1}\n");
        assertFails("", "SELECT sum(n) FROM t", "t/a.jsonl, line " + (LATE + 2) + ":");
    }

    @Test
    void everyRowGroupBelongsToOneSplit() throws Exception {
        warehouse.create(
                "t",
                1,
                "SELECT range AS n, 'k' || range % 50 AS k, md5(range::VARCHAR) AS h, [range] AS list FROM range(40000)");
        for (String query :
                List.of("SELECT count(*) FROM t", "SELECT count(*), sum(n), max(h) FROM t WHERE k = 'k7'")) {
            for (long splitBytes : List.of(90_000, 400_000)) {
                assertThat(warehouse.cutRows(query, new Cutting(1, splitBytes, 0)))
                        .isEqualTo(warehouse.plainRows(query));
            }
        }
        assertThatThrownBy(() -> warehouse.csv("FROM t", Cutting.USUAL))
                .hasMessageContaining("the column t.list of type BIGINT[]");
    }

    @Test
    void parquetFilesMayDifferOnlyWhereNothingIsLost() throws Exception {
        warehouse.execute("COPY (SELECT 1 AS n, 'a' AS s) TO '" + file("a.parquet") + "'");
        warehouse.execute("COPY (SELECT 'b' AS s, 5000000000 AS n) TO '" + file("b.parquet") + "'");
        warehouse.adopt("t", "");
        assertThat(warehouse.csv("FROM t", Cutting.USUAL)).isEqualTo("1,a\n5000000000,b\n");
        warehouse.execute("COPY (SELECT 1.5 AS n, 'a' AS s) TO '" + file("c.parquet") + "'");
        assertFails("", "FROM t", "t/c.parquet", "types for n");
        Files.write(file("c.parquet"), Arrays.copyOf(Files.readAllBytes(file("a.parquet")), 60));
        assertFails("", "FROM t", "t/c.parquet", "cut short");
    }
}
