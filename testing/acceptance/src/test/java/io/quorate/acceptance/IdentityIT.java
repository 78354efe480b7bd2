package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import io.quorate.acceptance.harness.Command;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An ID has one result, for ever. */
@Order(14)
class IdentityIT {
    private static Lab lab;

    @BeforeAll
    static void putLines() {
        lab = Lab.shared(Labs.EMBEDDED);
        lab.put("lines", Map.of("lines", "b a\na\n"));
    }

    @Test
    void resubmittingReturnsTheSameReceiptAndRunsNothingEvenAfterAllSitesRestart() {
        Finished.Status first = lab.commit("once", "--input lines --job sort");
        Path receipt = lab.get("once").resolve("_RECEIPT");
        assertIsRepeated(first, receipt);

        List<ProcessHandle> processes = lab.processes();
        lab.run("lab down").expect(0);
        assertThat(processes).isNotEmpty();
        assertThat(lab.processes()).isEmpty();
        lab.run("lab up").expect(0);

        assertIsRepeated(first, receipt);
        assertThat(lab.run("submit once --input lines --job wordcount")
                        .expect(3)
                        .err())
                .contains("Sort", "quorate get once");
    }

    @ParameterizedTest
    @CsvSource({"race1,a,b", "race2,c,a", "race3,d,d"})
    @Execution(CONCURRENT)
    void ofTwoRacingSpecificationsExactlyOneWins(String id, String sortVia, String countVia) {
        Command sort = lab.start("submit %s --input lines --job sort --via %s", id, sortVia);
        Command count = lab.start("submit %s --input lines --job wordcount --via %s", id, countVia);
        List<Finished> both = List.of(sort.await(), count.await());

        assertThat(both).extracting(Finished::exitCode).as("%s", both).containsExactlyInAnyOrder(0, 3);
        assertThat(lab.result(id)).isEqualTo(both.get(0).exitCode() == 0 ? "a\nb a\n" : "a\t2\nb\t1\n");
    }

    private static void assertIsRepeated(Finished.Status first, Path receipt) {
        Finished.Status again = lab.commit("once", "--input lines --job sort --prefer c,d");
        assertThat(again.resultDigest()).isEqualTo(first.resultDigest());
        assertThat(again.attempts()).isEqualTo(first.attempts());
        assertThat(lab.get("once").resolve("_RECEIPT")).hasSameBinaryContentAs(receipt);
    }
}
