package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.acceptance.harness.Checkout;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.harness.Tools;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Queries through the command line. What they compute is compared with plain DuckDB in the module's own tests. */
@Order(121)
class SqlIT {
    private static final Pattern BLOCK = Pattern.compile("(?s)```(?:sql|sh)\n(.*?)```");

    /** Enough for the join to be partitioned by hash. */
    private static final int PAYMENTS = 150_000;

    private static final String PAIRS =
            "SELECT x.bank, count(*), sum(y.id) FROM p x JOIN p y ON y.id = x.id + 1 GROUP BY ALL ORDER BY 1 DESC";

    /** The even IDs up to 149,998, and the odd ones up to 149,999. */
    private static final String RIGHT_PAIRS = "B1,74999," + 74_999L * 75_000 + "\nB0,75000," + 75_000L * 75_000 + "\n";

    private static Lab lab;

    @BeforeAll
    static void putPayments() {
        lab = Lab.shared(Labs.EMBEDDED);
        String rows = IntStream.range(0, PAYMENTS)
                .mapToObj(id -> id + ",B" + id % 2 + "\n")
                .collect(Collectors.joining());
        lab.put("sql-payments", Map.of("payments.csv", "id,bank\n" + rows));
    }

    @Test
    void aJoinIsCertifiedWithACorruptMachineAndADarkSite() {
        String command =
                "sql sql-pairs --table p=sql-payments --query %s --partitions 2 --split-size 1M --prefer a,b --json --timeout 4m";
        assertThat(lab.run(command, "SELECT random() FROM p").expect(2).out()).contains("the function random");
        assertThat(lab.run(command, "EXPLAIN " + PAIRS).expect(0).out()).contains("\"routing\":\"hash\"");
        try {
            lab.run("lab corrupt a --at map").expect(0);
            lab.run("lab cut b").expect(0);
            Finished.Status status = lab.run(command, PAIRS).expect(0).status();
            assertThat(status.disputes()).isPositive();
            assertThat(status.attempts()).containsEntry("b", 0);
            assertThat(lab.result("sql-pairs")).isEqualTo(RIGHT_PAIRS);
        } finally {
            Drill.restore(lab);
        }
        lab.run(command, PAIRS).expect(0);
        lab.run(command, "SELECT count(*) FROM p").expect(3);
    }

    /** A part of only empty objects is refused unless a query is known to have written it. */
    @Test
    void aQuerysResultIsKnownAsOneEvenAfterItsDatasetIsRemoved() {
        lab.run("sql sql-braces --table p=sql-payments --query %s --timeout 4m", "SELECT '{}' FROM p WHERE id < 3")
                .expect(0);
        lab.run("dataset from-job sql-braces sql-braces").expect(0);
        String again = "sql sql-braces-again --table b=sql-braces --query %s --timeout 4m";
        lab.run(again, "FROM b").expect(0);
        assertThat(lab.result("sql-braces-again")).isEqualTo("{}\n{}\n{}\n");
        lab.run("dataset rm sql-braces").expect(0);
        lab.run(again, "FROM b").expect(0);
    }

    @Test
    void theGuidesExamplesGiveTheirResults() throws IOException, InterruptedException {
        lab.put("statements-0103", Map.of("bank=A/positions/part-r-00000", "2027-01-03,EUR,100\n2027-01-03,GBP,7\n"));
        lab.put(
                "statements-0104",
                Map.of(
                        "bank=A/positions/part-r-00000", "2027-01-04,EUR,60\n2027-01-04,USD,-1000\n2027-01-05,EUR,40\n",
                        "bank=A/unmatched/part-r-00000", "no position\n",
                        "bank=B/positions/part-r-00000", "2027-01-04,USD,300\n"));
        lab.put("rates", Map.of("rates.csv", "currency,eur_per_unit\r\nEUR,0.01\r\nUSD,0.009\r\n"));
        List<String> blocks = BLOCK.matcher(Files.readString(Checkout.ROOT.resolve("docs/guide/sql.md")))
                .results()
                .map(block -> block.group(1))
                .toList();
        Path folder = lab.write("sql-guide", Map.of("euros.sql", blocks.get(0), "moves.sql", blocks.get(2)));

        ProcessBuilder shell = new ProcessBuilder(
                        "bash", "-ec", "(" + blocks.get(1) + ") &\n" + blocks.get(3) + "wait $!")
                .directory(folder.toFile());
        shell.environment().put("PATH", Checkout.ROOT + ":" + System.getenv("PATH"));
        shell.environment().put("QUORATE_HOME", lab.home().toString());
        shell.environment().put("QUORATE_NO_BUILD", "1");
        Tools.run(shell);

        assertThat(Lab.joinParts(folder.resolve("euros"))).isEqualTo("B,2.70\nA,-8.00\n");
        assertThat(Lab.joinParts(folder.resolve("moves"))).isEqualTo("A,USD,-1000\nB,USD,300\nA,GBP,-7\n");
    }
}
