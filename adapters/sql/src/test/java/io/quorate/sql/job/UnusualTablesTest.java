package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.collect.Collections2;
import io.quorate.sql.SqlText;
import io.quorate.sql.job.Warehouse.Cutting;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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
    void parquetIntegersAreWidenedInAnyOrderOfFiles() throws Exception {
        writeParquet("a", "200::UTINYINT");
        writeParquet("b", "(-1)::TINYINT");
        writeParquet("c", "1::BIGINT");
        assertThatCode(() -> assertTable("", "n BIGINT", "-1\n1\n200\n")).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(
            delimiter = '|',
            value = {
                "255::UTINYINT | -1::TINYINT | 2::TINYINT | SMALLINT | -1 2 255",
                "18446744073709551615::UBIGINT | -1::TINYINT | 2::UINTEGER | DECIMAL(20,0) | -1 2 18446744073709551615",
                "255::UTINYINT | -1::TINYINT | 0.5::DECIMAL(2,1) | DECIMAL(4,1) | -1.0 0.5 255.0"
            })
    void theWiderTypeIsTheSameInEveryOrder(String one, String two, String three, String type, String rows)
            throws Exception {
        for (List<String> values : Collections2.permutations(List.of(one, two, three))) {
            for (int place = 0; place < values.size(); place++) {
                writeParquet("file" + place, values.get(place));
            }
            warehouse.adopt("t", "");
            assertThat(warehouse.describe("t")).isEqualTo("t(n " + type + ")");
        }
        assertThat(warehouse.csv("FROM t", Cutting.USUAL)).isEqualTo(rows.replace(' ', '\n') + "\n");
    }

    @ParameterizedTest
    @CsvSource({"1::BIGINT, 1::DOUBLE", "1::INTEGER, 1::VARCHAR", "1::BIGINT, '0.5::DECIMAL(38,20)'"})
    void typesThatNoneHoldsExactlyAreRefused(String one, String other) throws Exception {
        writeParquet("a", one);
        writeParquet("b", other);
        assertFails("", "FROM t", "t/a and t/b", "types for n");
    }

    @Test
    void namesThatDifferInTheCaseOfAGreekLetterStayTwoColumns() throws Exception {
        for (String content : List.of("Δ,δ\n1,200\n", "{\"Δ\":1,\"δ\":200}\n")) {
            write("a", content);
            assertTable("", "Δ BIGINT, δ BIGINT", "1,200\n");
            assertTable("δ INT, Δ INT", "δ INTEGER, Δ INTEGER", "200,1\n");
        }
    }

    /** Java and DuckDB lower some of these differently. */
    @ParameterizedTest
    @CsvSource({"Δ, δ", "İL, il", "ΠΟΣΟΣ, ποσοσ", "ΠΟΣΟΣ, ποσος", "ποσος, ΠΟΣΟΣ"})
    void aKeyThatIsDeclaredInAnotherCaseIsNotReadAsNull(String declared, String key) throws Exception {
        write("a", "{\"" + key + "\":200}\n");
        assertFails(declared + " INT", "FROM t", key, "another case");
    }

    private void writeParquet(String name, String value) throws Exception {
        warehouse.execute("COPY (SELECT " + value + " AS n) TO " + SqlText.literal(file(name)) + " (FORMAT parquet)");
    }
}
