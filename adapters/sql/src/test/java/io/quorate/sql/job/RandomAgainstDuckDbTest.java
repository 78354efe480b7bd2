package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.job.Warehouse.Cutting;
import java.nio.file.Path;
import java.sql.SQLException;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** {@code -Dquorate.sql.firstSeed=N} draws other queries. */
class RandomAgainstDuckDbTest {
    private static final long FIRST_SEED = Long.getLong("quorate.sql.firstSeed", 0);
    private static final int QUERIES = Boolean.getBoolean("quorate.thorough") ? 1_000 : 120;

    private static Warehouse warehouse;

    @BeforeAll
    static void generate(@TempDir Path folder) throws Exception {
        // With many rounds, so that no exchange is saved.
        warehouse = new Warehouse(folder, 100);
        // The planner shares DuckDB's optimiser, so the reference goes without it.
        warehouse.execute("PRAGMA disable_optimizer");
        warehouse.create("large", 3, RandomQueries.table(120, 9, 8));
        warehouse.create(
                "medium",
                2,
                "FROM (" + RandomQueries.table(20, 4, 4) + "), (SELECT 1 FROM range(2)) SELECT a, b, d, f, s");
        warehouse.create("small", 1, RandomQueries.table(4, 5, 5));
        warehouse.create("solid", 2, RandomQueries.table(15, 7, 1_000_000));
        warehouse.create("vacant", 1, RandomQueries.table(0, 1, 1));
    }

    @AfterAll
    static void close() throws Exception {
        warehouse.close();
    }

    static LongStream seeds() {
        return LongStream.range(FIRST_SEED, FIRST_SEED + QUERIES);
    }

    @ParameterizedTest
    @MethodSource("seeds")
    void theCutPlanGivesPlainDuckDbsRows(long seed) throws Exception {
        RandomQueries queries = new RandomQueries(seed);
        Cutting cutting = new Cutting(
                List.of(2, 3, 2, 5, 1, 3, 4).get((int) (seed % 7)),
                1 << 30,
                List.of(0, 0, 2, 10, 1_000).get((int) (seed % 5)));
        boolean ordered = seed % 3 == 0;
        String query =
                ordered ? "SELECT * FROM (" + queries.query() + ") ORDER BY " + queries.totalOrder() : queries.query();
        String what = "seed " + seed + ", " + cutting + ": " + query;
        try {
            List<String> expected = warehouse.plainRows(query);
            List<String> found = warehouse.cutRows(query, cutting);
            if (!ordered) {
                Collections.sort(expected);
                Collections.sort(found);
            }
            assertThat(found).as("%s", what).isEqualTo(expected);
        } catch (RuntimeException | SQLException e) {
            throw new AssertionError(what + "\n" + e, e);
        }
    }
}
