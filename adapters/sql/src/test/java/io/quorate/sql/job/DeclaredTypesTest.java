package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.sql.job.Warehouse.Cutting;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A text becomes a value of its declared type only in a spelling that is known to be read rightly. */
class DeclaredTypesTest extends TableFixture {
    @ParameterizedTest
    @CsvSource({
        "timestamptz, 31/01/27 09:30",
        "timestamptz, 27-01-04 09:30:00",
        "timestamptz, 2027-01-04 10:00:00 America/New_York",
        "timestamptz, 2027-01-04 10:00:00+99",
        "timestamptz, epoch",
        "'decimal(9,2)', '- '",
        "'decimal(9,2)', '+ '",
        "'decimal(9,2)', '. '",
        "hugeint, 12.000",
        "double, 1_000",
        "double, 1e+400",
        "double, 1e-400",
        "double, '- '",
        "float, 1e39",
        "float, 1e-50",
        "boolean, 2",
        "uuid, 0-0112233445566778899aabbccddee-ff",
        "blob, a\\b"
    })
    void anotherSpellingIsRefused(String type, String text) throws Exception {
        write("a.csv", "n,v\n1," + text + "\n");
        assertFails("n int, v " + type, "FROM t", "t/a.csv, line 2:", "does not fit column v");
        write("a.csv", "{\"v\": \"" + text.replace("\\", "\\\\") + "\"}\n");
        assertFails("v " + type, "FROM t", "t/a.csv, line 1:", "does not fit column v");
    }

    @ParameterizedTest
    @CsvSource({
        "'decimal(9,2)', ' -.5 |7.|+1.250', -0.50|7.00|1.25",
        "hugeint, 12.0|-3, 12|-3",
        "double, 0e5|-Infinity|NaN|+.5|1E3|0.00|5e-324, 0.0|-inf|nan|0.5|1000.0|0.0|5e-324",
        "boolean, TRUE|f|Yes|n|1|0, true|false|true|false|true|false",
        "uuid, 00112233445566778899AABBCCDDEEFF, 00112233-4455-6677-8899-aabbccddeeff",
        "blob, a\\x00\\xff, a\\x00\\xFF",
        "timestamptz, 2027-01-04T10:00:00-0530|2027-01-04 10:00|2027-01-04 10:00:00 UTC|2027-01-04 10:00:00-00:30,"
                + " 2027-01-04 15:30:00+00|2027-01-04 10:00:00+00|2027-01-04 10:00:00+00|2027-01-04 10:30:00+00"
    })
    void aKnownSpellingGivesItsValue(String type, String texts, String values) throws Exception {
        List<String> given = List.of(texts.split("\\|"));
        write(
                "a.csv",
                IntStream.range(0, given.size())
                        .mapToObj(row -> row + "," + given.get(row) + "\n")
                        .collect(Collectors.joining("", "n,v\n", "")));
        warehouse.adopt("t", "n int, v " + type);
        assertThat(warehouse.csv("SELECT v FROM t ORDER BY n", Cutting.USUAL))
                .isEqualTo(values.replace('|', '\n') + "\n");
    }
}
