package io.quorate.sql.job;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.abort;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.DuckDb;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.job.Warehouse.Cutting;
import io.quorate.sql.planner.QueryPlanner;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What a task does when it is short of memory or of scratch space. */
class TaskResourcesTest {
    /** DuckDB reports a limit of its own as a lack of memory, on which sites vote. */
    @Test
    void onlyTheDiskLimitsWhatDuckDbSpills(@TempDir Path folder) throws Exception {
        try (DuckDb db = new DuckDb(folder, 100 << 20, () -> {})) {
            assertThat(db.value("SELECT current_setting('max_temp_directory_size')"))
                    .endsWith("PiB");
        }
    }

    /** The setting above shows even where it has no effect. Only a mount gives a disk that is small enough to fill. */
    @Test
    void aFullDiskIsReportedAsThatAndNotAsALackOfMemory(@TempDir Path folder) throws Exception {
        List<String> command = new ArrayList<>(List.of(
                "bwrap", "--dev-bind", "/", "/", "--size", Integer.toString(20 << 20), "--tmpfs", folder.toString()));
        Process trial = new ProcessBuilder(Stream.of(List.of("env"), command, List.of("true"))
                        .flatMap(List::stream)
                        .toList())
                .start();
        if (trial.waitFor() != 0) {
            System.err.println("SKIPPED: a query on a full disk, since bwrap does not work here");
            abort();
        }
        command.addAll(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Spilling.class.getName(),
                folder.toString()));
        Process spilling = new ProcessBuilder(command).redirectErrorStream(true).start();
        assertThat(new String(spilling.getInputStream().readAllBytes(), UTF_8))
                .contains("UncheckedIOException", "No space left on device")
                .doesNotContain("OutOfMemoryError");
    }

    /** Sorts more than fits in its memory and in the given folder together. */
    public static final class Spilling {
        private Spilling() {}

        public static void main(String[] arguments) throws IOException {
            TaskDatabase.run(
                    new InMemoryRun(Path.of(arguments[0]), "").context(0, 1),
                    64 << 20,
                    "",
                    db -> db.execute(
                            "SELECT max(n) FROM (SELECT row_number() OVER (ORDER BY hash(range)) AS n FROM range(20000000))"));
        }
    }

    @Test
    void wideRowsGiveTheSameBytesWithLittleMemory(@TempDir Path folder) throws Exception {
        try (Warehouse warehouse = new Warehouse(folder, 8)) {
            warehouse.create("t", 1, "SELECT if(range % 3 = 0, 0, nullif(range, 7)) AS n FROM range(150000)");
            String query = "SELECT n % 5 AS k, repeat(md5(n::VARCHAR), 40) AS k FROM t ORDER BY n % 2 DESC";
            assertThat(checksum(warehouse, query, 150 << 20)).isEqualTo(checksum(warehouse, query, 2L << 30));
        }
    }

    /** Sites vote on the text, which names the first bad row that was met. A join that spills meets them in another order. */
    @Test
    void anErrorHasTheSameTextWithAnyMemory(@TempDir Path folder) throws Exception {
        try (Warehouse warehouse = new Warehouse(folder, 8)) {
            warehouse.create("t", 1, "SELECT range AS n, repeat(md5(range::VARCHAR), 4) AS s FROM range(1, 600000)");
            String query = "SELECT max(error(a.n || ' has no rate: ' || a.s || b.s)::INT) FROM t a JOIN t b USING (n)";
            Throwable withLittle = catchThrowable(() -> checksum(warehouse, query, 100 << 20));
            assertThat(withLittle).isInstanceOf(InvalidInputException.class).hasMessageContaining("has no rate");
            assertThat(catchThrowable(() -> checksum(warehouse, query, 2L << 30)))
                    .hasMessage(withLittle.getMessage());
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "SELECT n, md5(lag(s) OVER (ORDER BY k)) FROM wide",
                "SELECT n, md5(lag(s) OVER (PARTITION BY k = 0 ORDER BY s)) FROM wide",
                "SELECT k, arg_max(s, n % 7), arg_min_null(s, n % 3) FROM wide GROUP BY k"
            })
    void soDoWindowsAndChoicesOverThem(String query, @TempDir Path folder) throws Exception {
        assertSameWithLittleMemory(query, folder);
    }

    @Test
    @ExpectedToFail(value = "DuckDB holds the rows of all groups in memory", withExceptions = AssertionError.class)
    void andAnAggregateThatSortsThemInEachGroup(@TempDir Path folder) throws Exception {
        assertSameWithLittleMemory("SELECT k, string_agg(n ORDER BY s) FROM wide GROUP BY k", folder);
    }

    private static void assertSameWithLittleMemory(String select, Path folder) throws Exception {
        try (Warehouse warehouse = new Warehouse(folder, 8)) {
            warehouse.create("t", 1, "SELECT range AS n FROM range(130000)");
            String query = "WITH wide AS (SELECT n, n % 1000 AS k, repeat(md5(n::VARCHAR), 40) AS s FROM t) " + select;
            long expected = checksum(warehouse, query, 2L << 30);
            assertThatCode(() ->
                            assertThat(checksum(warehouse, query, 150 << 20)).isEqualTo(expected))
                    .doesNotThrowAnyException();
        }
    }

    private static long checksum(Warehouse warehouse, String query, long memoryBytes) throws Exception {
        return warehouse
                .run(query, new Cutting(1, 1 << 30, QueryPlanner.FEW_ROWS, memoryBytes), ResultFormat.PARQUET)
                .checksum
                .getValue();
    }
}
