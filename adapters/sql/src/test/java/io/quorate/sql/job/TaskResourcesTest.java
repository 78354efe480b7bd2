package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.DuckDb;
import io.quorate.sql.ResultFormat;
import io.quorate.sql.job.Warehouse.Cutting;
import io.quorate.sql.planner.QueryPlanner;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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

    @Test
    void wideRowsGiveTheSameBytesWithLittleMemory(@TempDir Path folder) throws Exception {
        try (Warehouse warehouse = new Warehouse(folder, 8)) {
            warehouse.create("t", 1, "SELECT if(range % 3 = 0, 0, nullif(range, 7)) AS n FROM range(150000)");
            String query = "SELECT n % 5 AS k, repeat(md5(n::VARCHAR), 40) AS k FROM t ORDER BY n % 2 DESC";
            assertThat(checksum(warehouse, query, 150 << 20)).isEqualTo(checksum(warehouse, query, 2L << 30));
        }
    }

    private static long checksum(Warehouse warehouse, String query, long memoryBytes) throws Exception {
        return warehouse
                .run(query, new Cutting(1, 1 << 30, QueryPlanner.FEW_ROWS, memoryBytes), ResultFormat.PARQUET)
                .checksum
                .getValue();
    }
}
