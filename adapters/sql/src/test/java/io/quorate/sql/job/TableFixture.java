package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.job.Warehouse.Cutting;
import io.quorate.sql.planner.QueryPlanner;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** For tests that write the files of one table, {@code t}, and query it. */
abstract class TableFixture {
    private static final List<Cutting> SPLITS = List.of(Cutting.USUAL, new Cutting(1, 11, QueryPlanner.FEW_ROWS));

    Warehouse warehouse;

    @BeforeEach
    void open(@TempDir Path folder) throws Exception {
        warehouse = new Warehouse(folder, 8);
        Files.createDirectories(warehouse.files.resolve("t"));
    }

    @AfterEach
    void close() throws Exception {
        warehouse.close();
    }

    Path file(String name) {
        return warehouse.files.resolve("t").resolve(name);
    }

    void write(String name, String content) throws IOException {
        Files.createDirectories(file(name).getParent());
        Files.writeString(file(name), content);
    }

    void assertTable(String declared, String columns, String rows) throws Exception {
        warehouse.adopt("t", declared);
        assertThat(warehouse.describe("t")).isEqualTo("t(" + columns + ")");
        for (Cutting cutting : SPLITS) {
            assertThat(warehouse.csv("FROM t", cutting)).as("%s", cutting).isEqualTo(rows);
        }
        assertThat(warehouse.csv("SELECT count(*) FROM t", Cutting.USUAL))
                .isEqualTo(warehouse.cutRows("FROM t", Cutting.USUAL).size() + "\n");
    }

    void assertFails(String declared, String query, String... words) {
        assertThatThrownBy(() -> {
                    warehouse.adopt("t", declared);
                    warehouse.csv(query, new Cutting(1, 70_000, QueryPlanner.FEW_ROWS));
                })
                .isInstanceOf(InvalidInputException.class)
                .hasMessageContainingAll(words);
    }
}
