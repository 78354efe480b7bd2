package io.quorate.sql.job;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.quorate.api.InvalidInputException;
import io.quorate.sql.SqlText;
import io.quorate.sql.job.Warehouse.Cutting;
import io.quorate.sql.planner.QueryPlanner;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.StringJoiner;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Seeded random CSV in every dialect, some of it damaged, gives the rows that Apache Commons CSV finds, and is refused just
 * if that finds it malformed. A query's random result, read again, gives the rows that the query wrote.
 */
class RandomTablesTest extends TableFixture {
    private static final int TABLES = Boolean.getBoolean("quorate.thorough") ? 200 : 40;
    private static final List<String> LINE_ENDS = List.of("\n", "\r\n", "\r");

    /** There is no space among them, since only Quorate takes one before a quote for padding. */
    private static final List<String> PIECES = List.of(
            "a", "bc", "7", "é", "😀", ",", ";", "|", "\t", "\"", "\"", "\n", "\r", "\r\n", "\\", "#", "{}", "'");

    @ParameterizedTest
    @ValueSource(strings = {",", ";", "|", "\t"})
    void aFileGivesTheRowsOfAnotherParserOrIsMalformedForBoth(String delimiter) throws Exception {
        Random random = new Random(delimiter.charAt(0));
        int refused = 0;
        for (int table = 0; table < TABLES; table++) {
            int width = delimiter.equals(",") ? 1 + random.nextInt(4) : 2 + random.nextInt(3);
            String text = csv(random, delimiter, width);
            write("a.csv", (random.nextInt(4) == 0 ? "\uFEFF" : "") + text);
            Cutting cutting = new Cutting(1, 25 + random.nextInt(100), QueryPlanner.FEW_ROWS);
            Optional<List<String>> expected = rowsByCommonsCsv(text, delimiter, width);
            if (expected.isPresent()) {
                assertThat(read(width, cutting)).as("%s", text).containsExactlyInAnyOrderElementsOf(expected.get());
            } else {
                refused++;
                assertThatThrownBy(() -> read(width, cutting), "%s", text)
                        .isInstanceOf(InvalidInputException.class)
                        .hasMessageContaining("t/a.csv, line ");
            }
        }
        assertThat(refused).isBetween(1, TABLES / 2);
    }

    @Test
    void aResultThatIsQueriedAgainGivesItsOwnRows() throws Exception {
        Random random = new Random(1);
        for (int table = 0; table < TABLES; table++) {
            int width = 1 + random.nextInt(3);
            StringJoiner rows = new StringJoiner("), (", "FROM (VALUES (", "))");
            for (int row = random.nextInt(4); row >= 0; row--) {
                rows.add(Stream.generate(() -> random.nextInt(3) == 0
                                ? "NULL::VARCHAR"
                                : SqlText.literal(value(random).replace('7', ' ')))
                        .limit(width)
                        .collect(Collectors.joining(", ")));
            }
            warehouse.execute("DROP TABLE IF EXISTS source");
            warehouse.create("source", 1, rows.toString());
            warehouse.adoptResult("t", "FROM source", columns(width));
            assertThat(warehouse.cutRows("FROM t", new Cutting(1, 20, QueryPlanner.FEW_ROWS)))
                    .as("%s", rows)
                    .containsExactlyInAnyOrderElementsOf(warehouse.plainRows("FROM source"));
        }
    }

    private List<String> read(int width, Cutting cutting) throws Exception {
        warehouse.adopt("t", columns(width));
        return warehouse.cutRows("FROM t", cutting);
    }

    private static String columns(int width) {
        return IntStream.range(0, width)
                .mapToObj(place -> "c" + place + " text")
                .collect(Collectors.joining(", "));
    }

    private static String csv(Random random, String delimiter, int width) {
        String end = pick(random, LINE_ENDS);
        boolean mixesEnds = random.nextInt(5) == 0;
        boolean quotesAll = random.nextInt(3) == 0;
        StringBuilder body = new StringBuilder();
        for (int row = random.nextInt(6); row >= 0; row--) {
            StringJoiner fields = new StringJoiner(delimiter);
            for (int place = 0; place < width; place++) {
                String value = value(random);
                boolean quotes =
                        quotesAll || Stream.of(delimiter, "\"", "\r", "\n").anyMatch(value::contains);
                fields.add(quotes ? '"' + value.replace("\"", "\"\"") + '"' : value);
            }
            body.append(fields).append(mixesEnds ? pick(random, LINE_ENDS) : end);
        }
        return IntStream.range(0, width).mapToObj(place -> "c" + place).collect(Collectors.joining(delimiter, "", end))
                + (random.nextBoolean() ? damaged(random, body.toString(), delimiter) : body);
    }

    /** Cuts the text short, or has it lose or gain one character. */
    private static String damaged(Random random, String text, String delimiter) {
        int place = text.offsetByCodePoints(0, random.nextInt(text.codePointCount(0, text.length())));
        return text.substring(0, place)
                + switch (random.nextInt(4)) {
                    case 0 -> "";
                    case 1 -> text.substring(text.offsetByCodePoints(place, 1));
                    default ->
                        pick(random, List.of(delimiter, delimiter, "\"", "\"", "\r", "\n")) + text.substring(place);
                };
    }

    private static String value(Random random) {
        return Stream.generate(() -> pick(random, PIECES))
                .limit(random.nextInt(4))
                .collect(Collectors.joining());
    }

    private static String pick(Random random, List<String> choices) {
        return choices.get(random.nextInt(choices.size()));
    }

    /** Empty if the text is malformed. As the guide says, an empty field is NULL, and a blank row is skipped. */
    private static Optional<List<String>> rowsByCommonsCsv(String text, String delimiter, int width)
            throws IOException {
        // That parser passes over a tab after a closing quote, so it gets a letter for each tab that is text.
        String tab = delimiter.equals("\t") ? "\t" : "T";
        CSVFormat format = CSVFormat.RFC4180.builder().setDelimiter(delimiter).get();
        try (CSVParser parser = CSVParser.parse(text.replace("\t", tab), format)) {
            List<String> rows = new ArrayList<>();
            for (CSVRecord row : parser.getRecords()) {
                if (row.stream().allMatch(field -> field.replace(tab, "").isEmpty())) {
                    continue;
                }
                if (row.size() != width) {
                    return Optional.empty();
                }
                rows.add(row.stream()
                        .map(field -> field.isEmpty() ? "null" : field.replace(tab, "\t"))
                        .collect(Collectors.joining(" | ")));
            }
            return Optional.of(rows.subList(1, rows.size()));
        } catch (UncheckedIOException malformed) {
            return Optional.empty();
        }
    }
}
