package io.quorate.bench.report;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
    @Test
    void aBarIsJudgedOnTheWorstMomentAndNeverMetByDefault(@TempDir Path folder) throws IOException {
        Path file = Files.writeString(folder.resolve("results.txt"), """
                dark/none s=10,9,14
                dark/at-10 s=15,16,17
                dark/at-90 s=29,31,35
                dark/silence-noticed s=4,5,6
                garbage/from-10 s=1,1,1
                """);
        assertThat(new Report(Results.read(file)).write(file))
                .contains("| Site dark, worst moment: 2 x + 10 s | 30 | 31 | 35 | **missed** |")
                .contains("| Silence noticed: 10 s | 10 | 5 | 6 | met |")
                .contains("| Garbage, worst moment: 2 x + 10 s |  | 1 | 1 | not measured |");
    }
}
