package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.quorate.sql.job.Warehouse.Cutting;
import io.quorate.sql.planner.QueryPlanner;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A sum of doubles follows from the values alone. Java's decimals are the judge. */
class DoubleSumsTest extends TableFixture {
    private static final int GROUPS = 500;
    private static final Cutting IN_PIECES = new Cutting(2, 200_000, 0);

    /** Values of everyday sizes are rounded once. Others may be rounded again. */
    @ParameterizedTest
    @CsvSource({"0, 10, 0", "-100, 600, 0", "-1074, 1000, 2", "-1074, -1000, 2", "-160, -130, 2", "690, 710, 2"})
    void itIsTheExactSumWhateverTheSplits(int leastExponent, int mostExponent, int ulps) throws Exception {
        Random random = new Random(leastExponent);
        BigDecimal[] exact = new BigDecimal[GROUPS];
        double[] sizes = new double[GROUPS];
        Arrays.fill(exact, BigDecimal.ZERO);
        StringBuilder table = new StringBuilder("k,x\n");
        for (int row = 0; row < 40 * GROUPS; row++) {
            double mantissa = random.nextInt(4) == 0 ? random.nextInt(-1, 2) : random.nextDouble(-1, 1);
            double value = Math.scalb(mantissa, random.nextInt(leastExponent, mostExponent));
            exact[row % GROUPS] = exact[row % GROUPS].add(new BigDecimal(value));
            sizes[row % GROUPS] += Math.abs(value);
            table.append(row % GROUPS).append(',').append(value).append('\n');
        }
        write("a.csv", table.toString());
        warehouse.adopt("t", "k INT, x DOUBLE");

        String sums = warehouse.csv("SELECT sum(x) FROM t GROUP BY k ORDER BY k", Cutting.USUAL);

        assertThat(warehouse.csv("SELECT sum(x) FROM t GROUP BY k ORDER BY k", IN_PIECES))
                .isEqualTo(sums);
        assertThat(warehouse.csv(
                        "SELECT s FROM (SELECT DISTINCT k, sum(x) OVER (PARTITION BY k) AS s FROM t) ORDER BY k",
                        Cutting.USUAL))
                .isEqualTo(sums);
        double[] found = sums.lines().mapToDouble(Double::parseDouble).toArray();
        for (int group = 0; group < GROUPS; group++) {
            double expected = Double.parseDouble(exact[group].toString());
            assertThat(found[group]).isCloseTo(expected, within(ulps * Math.ulp(sizes[group])));
        }
    }

    @Test
    void specialValuesAddUpAsDoublesDo() throws Exception {
        List<String> groups = List.of(
                "inf 1",
                "inf -inf",
                "nan 1",
                "-inf 1e308",
                "1e308 1e308",
                "1e308 1e308 -1e308",
                "0 -0.0",
                "1e20 1 -1e20",
                "",
                "2.5 2.5");
        StringBuilder table = new StringBuilder("k,x\n");
        for (int group = 0; group < groups.size(); group++) {
            for (String value : groups.get(group).split(" ", -1)) {
                table.append(group).append(',').append(value).append('\n');
            }
        }
        write("a.csv", table.toString());
        warehouse.adopt("t", "k INT, x DOUBLE");
        assertThat(warehouse
                        .csv("SELECT sum(x) FROM t GROUP BY k ORDER BY k", Cutting.USUAL)
                        .lines())
                .containsExactly("inf", "nan", "nan", "-inf", "inf", "1e+308", "0.0", "1.0", "", "5.0");
        assertThat(warehouse.csv("SELECT sum(DISTINCT x), avg(x), sum(x::FLOAT) FROM t WHERE k >= 8", Cutting.USUAL))
                .isEqualTo("2.5,2.5,5.0\n");
    }

    @Test
    void itHoldsNoRowsInMemory() throws Exception {
        warehouse.create("many", 1, "SELECT range % 1000 AS k, range / 4 AS x FROM range(2000000)");
        Cutting small = new Cutting(1, 1 << 30, QueryPlanner.FEW_ROWS, 64 << 20);
        assertThat(warehouse.csv("SELECT sum(x) FROM many GROUP BY k ORDER BY k LIMIT 1", small))
                .isEqualTo("499750000.0\n");
    }
}
