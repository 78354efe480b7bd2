package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.sql.RefusedQueryException;
import io.quorate.sql.TableSource;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Which of a dataset's files a table's path selects. */
class TablePathsTest {
    private static final List<String> FILES = List.of("a.csv", "x/b.csv", "x/y/c.csv", "x/y/d.txt", "xy/e.csv");

    @ParameterizedTest
    @CsvSource({
        "**/*.csv, a.csv x/b.csv x/y/c.csv xy/e.csv",
        "x/**/*.csv, x/b.csv x/y/c.csv",
        "x/**, x/b.csv x/y/c.csv x/y/d.txt",
        "**/y, x/y/c.csv x/y/d.txt",
        "*/*.csv, x/b.csv xy/e.csv",
        "*.csv, a.csv",
        "x, x/b.csv x/y/c.csv x/y/d.txt"
    })
    void oneStarStaysInANameAndTwoCrossFolders(String path, String selected) {
        assertThat(FILES).filteredOn(new TableSource("data", path)::holds).containsExactly(selected.split(" "));
    }

    @ParameterizedTest
    @ValueSource(strings = {"**.csv", "x**/c.csv", "***"})
    void twoStarsInsideANameAreRefused(String path) {
        assertThatThrownBy(() -> new TableSource("data", path))
                .isInstanceOf(RefusedQueryException.class)
                .hasMessageContaining(path);
    }
}
