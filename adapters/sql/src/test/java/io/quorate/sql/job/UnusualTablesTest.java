package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.sql.SqlText;
import io.quorate.sql.job.Warehouse.Cutting;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Sound tables whose names, line ends or values are uncommon. */
class UnusualTablesTest extends TableFixture {
    @Test
    void aPartWhoseLinesEndInCrIsNotTakenForOneRow() throws Exception {
        write("part-00000", "1,a\r2,b\r3,c\r");
        assertThatThrownBy(() -> {
                    warehouse.adopt("t", "");
                    var unused = warehouse.csv("SELECT count(*) FROM t", Cutting.USUAL);
                })
                .hasMessageContainingAll("part-00000", "CR");
    }

    @Test
    void aCompressedPartHasTheRowsOfThePlainOne() throws Exception {
        // The fixture decodes nothing, so this is the content as a site would decode it.
        write("part-r-00000.gz", "\"a\t1\nb\t2\nc\"\t3\n");
        warehouse.adopt("t", "w VARCHAR, n INTEGER");
        assertThat(warehouse.csv("SELECT count(*), sum(n) FROM t", Cutting.USUAL))
                .isEqualTo("3,6\n");
    }

    @Test
    void anOffsetMayHaveSeconds() throws Exception {
        write("a.csv", "x\n1971-01-04 10:00:00-00:44:30\n");
        assertThatCode(() -> assertTable("x TIMESTAMPTZ", "x TIMESTAMP WITH TIME ZONE", "1971-01-04 10:44:30+00\n"))
                .doesNotThrowAnyException();
    }

    @Test
    @ExpectedToFail(
            value = "types are widened in pairs, and the first two share no chain",
            withExceptions = AssertionError.class)
    void parquetIntegersAreWidenedInAnyOrderOfFiles() throws Exception {
        writeParquet("a", "200::UTINYINT");
        writeParquet("b", "(-1)::TINYINT");
        writeParquet("c", "1::BIGINT");
        assertThatCode(() -> assertTable("", "n BIGINT", "-1\n1\n200\n")).doesNotThrowAnyException();
    }

    private void writeParquet(String name, String value) throws Exception {
        warehouse.execute("COPY (SELECT " + value + " AS n) TO " + SqlText.literal(file(name)) + " (FORMAT parquet)");
    }
}
