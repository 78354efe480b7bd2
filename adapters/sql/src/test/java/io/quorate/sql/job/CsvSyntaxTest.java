package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.job.Warehouse.Cutting;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Widths, quotes and line ends of CSV are judged alike, wherever in a file they stand. */
class CsvSyntaxTest extends TableFixture {
    @ParameterizedTest
    @ValueSource(strings = {"2,1,200,", "2,1,200,\"\"", "2,1,200,,,"})
    void anExtraFieldIsRefusedEvenIfItIsEmpty(String row) throws Exception {
        write("a.csv", "id,amount,memo\n1,500,x\n" + row + "\n3,300,y\n");
        assertFails("", "SELECT sum(amount) FROM t", "t/a.csv, line 3:", "Number of Columns: 3");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\r", "\n", "\r\n"})
    void anUnterminatedQuoteIsRefusedWithItsLine(String end) throws Exception {
        write("a.csv", String.join(end, "n,memo", "1,a", "2,\"b", "3,c", ""));
        assertFails("", "SELECT count(*) FROM t", "t/a.csv, line 3:", "unterminated quote");
    }

    @ParameterizedTest
    @ValueSource(strings = {"\r", "\n", "\r\n"})
    void theFirstRowsMayHoldAnyLineBreak(String inner) throws Exception {
        write("a.csv", "price,\"unit" + inner + "name\"\r\n5,\"a" + inner + "b\"\r\n6,box\r\n");
        assertTable("", "price BIGINT, unit" + inner + "name VARCHAR", "5,\"a" + inner + "b\"\n6,box\n");
    }

    @Test
    void spacesAroundQuotesArePaddingAndALineOfThemIsNoRow() throws Exception {
        write("a.csv", "n,s\n1, \"a,b\" \n   \n2, c\n");
        assertTable("", "n BIGINT, s VARCHAR", "1,\"a,b\"\n2, c\n");
    }

    @Test
    void aRowIsReadUpToItsLimitAndRefusedBeyond() throws Exception {
        int quotes = (4 << 20) - 10;
        write("a.csv", "n,s\n1,x" + "\"".repeat(quotes) + "\n");
        warehouse.adopt("t", "n int, s text");
        assertThat(warehouse.csv("SELECT length(s) - 1 FROM t", Cutting.USUAL)).isEqualTo(quotes + "\n");
        write("a.csv", "n,s\n1,x" + "\"".repeat(quotes + 20) + "\n");
        assertFails("n int, s text", "FROM t", "t/a.csv, line 2:", "4 MiB");
    }
}
