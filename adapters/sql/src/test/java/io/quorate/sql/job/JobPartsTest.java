package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.SqlText;
import io.quorate.sql.job.Warehouse.Cutting;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A job's parts give the rows that the job wrote, or are refused. */
class JobPartsTest extends TableFixture {
    @Test
    void quotesBetweenTabsAreText() throws Exception {
        write("part-r-00000", "\"Hello\t1\n\"so\"\t4\nand\t2\nworld\"\t1\n");
        assertTable(
                "", "column0 VARCHAR, column1 BIGINT", "\"\"\"Hello\",1\n\"\"\"so\"\"\",4\nand,2\n\"world\"\"\",1\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\"Hello,1\nand,2\nworld\",1\n", "\"Hello\nand\nworld\"\n", "\"so\",1\nso,2\n"})
    void quotesThatAJobMayHaveMeantAsTextAreRefused(String part) throws Exception {
        write("part-r-00000", part);
        assertFails("", "SELECT count(DISTINCT column0) FROM t", "t/part-r-00000, line 1:", "quotes could");
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {"'' | a VARCHAR", ", | a VARCHAR, b VARCHAR"})
    void aPartOfOnlyNullsKeepsItsRows(String row, String columns) throws Exception {
        write("part-r-00000", (row + "\n").repeat(3));
        assertTable(columns, columns, (row + "\n").repeat(3));
    }

    @Test
    void aPartOfBlankLinesIsReadAsTheOtherPartsAre() throws Exception {
        write("part-r-00000", "\n\n");
        write("part-r-00001", "5\n");
        assertTable("", "column0 BIGINT", "5\n\n\n");
        write("part-r-00001", "a\t5\n");
        assertTable("", "column0 VARCHAR, column1 BIGINT", "a,5\n");
        write("part-r-00001", "{\"n\": 5}\n");
        assertTable("", "n BIGINT", "5\n");
    }

    @Test
    void aFirstRowThatCouldBeDataIsNeverDropped() throws Exception {
        write("part-r-00000", "credit,debit\nfee,none\n");
        assertFails("debit text, credit text", "FROM t", "t/part-r-00000", "--no-header");
        warehouse.adopt("t", "debit text, credit text", true);
        assertThat(warehouse.csv("FROM t", Cutting.USUAL)).isEqualTo("credit,debit\nfee,none\n");
    }

    @Test
    void norIsOneThatHasTheNamesOfUnnamedColumns() throws Exception {
        write("part-r-00000", "column0\nother\n");
        assertTable("", "column0 VARCHAR", "column0\nother\n");
    }

    @Test
    void emptyObjectsAreJsonOnlyBesideOtherObjects() throws Exception {
        write("part-r-00000", "{}\n{}\n");
        assertFails("a text", "FROM t", "t/part-r-00000", "only empty objects");
        write("part-r-00000", "{}\n{\"a\":\"x\"}\n");
        assertTable("a text", "a VARCHAR", "x\n\n");
        write("part-r-00000", "{}\n\"{\"\"a\"\":1}\"\n");
        assertTable("a text", "a VARCHAR", "\"{\"\"a\"\":1}\"\n{}\n");
    }

    @ParameterizedTest
    @ValueSource(strings = {"{}", "[]", "v", "column0", "a\tb", "a;b", " ", "\uFEFFa", "a\nb", "#a", "a\0b"})
    void aQuerysResultNeedsNoGuess(String value) throws Exception {
        warehouse.create("source", 1, "SELECT " + SqlText.literal(value) + " AS v FROM range(2)");
        for (String declared : List.of("v text", "")) {
            warehouse.adoptResult("t", "FROM source", declared);
            assertThat(warehouse.cutRows("FROM t", Cutting.USUAL)).containsExactly(value, value);
        }
    }
}
