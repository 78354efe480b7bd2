package io.quorate.check.data;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class OracleTest {
    @Test
    void settlesANightWorkedByHand() {
        List<String> lines = List.of(
                report(1, "A", "A", "B", "100", "NEW"),
                report(1, "B", "A", "B", "100", "NEW"),
                report(1, "B", "A", "B", "100", "NEW"),
                report(2, "A", "B", "A", "130", "NEW"),
                report(2, "B", "B", "A", "130", "NEW"),
                report(3, "A", "A", "B", "5", "NEW"),
                report(3, "B", "A", "B", "6", "NEW"),
                report(4, "A", "A", "B", "5", "NEW"),
                report(5, "A", "A", "B", "5", "NEW"),
                report(5, "B", "A", "B", "5", "CXL"),
                report(6, "C", "A", "B", "5", "NEW"),
                report(7, "A", "A", "B", "05", "NEW"),
                "");

        assertThat(Oracle.settlement(lines))
                .containsExactlyInAnyOrder("2027-01-05,EUR,AAAAAAAA,BBBBBBBB,2,100,130,-30,2,1", "REJECTED,3");
    }

    @Test
    void aFileStopsTheNightWithoutAValidLineOrWithOverAHundredBadOnesThatAreOverATenth() {
        assertThat(List.of(file(0, 1), file(908, 101))).allMatch(Oracle::stopsTheNight);
        assertThat(List.of(file(0, 0), file(1, 100), file(909, 101))).noneMatch(Oracle::stopsTheNight);
    }

    private static List<String> file(int valid, int bad) {
        String line = report(1, "A", "A", "B", "5", "NEW") + "\n";
        return Oracle.lines((line.repeat(valid) + "bad\n".repeat(bad) + "\n".repeat(500)).getBytes(ISO_8859_1));
    }

    private static String report(
            int payment, String reporter, String debtor, String creditor, String amount, String status) {
        return "00000000-0000-0000-0000-%012d,%s,%s,%s,EUR,%s,2027-01-05,%s,,,"
                .formatted(payment, reporter.repeat(8), debtor.repeat(8), creditor.repeat(8), amount, status);
    }
}
