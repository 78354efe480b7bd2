package io.quorate.bench.peers;

import io.quorate.bench.data.Workload;
import java.nio.file.Path;
import org.apache.spark.sql.SparkSession;

/** Spark SQL over lines of text. Its CSV reader is no use here: it cannot reject what the job's rules reject. */
final class SqlPeer implements Peer {
    private static final String WORD_COUNT = """
            SELECT concat(word, '\\t', count(*))
            FROM (SELECT explode(split(value, ' ')) AS word FROM lines) WHERE word != '' GROUP BY word
            """;

    private static final String SORT = "SELECT value FROM lines ORDER BY value";

    /**
     * A rejected line has no set, and is its own payment. The hint's shuffle comes before the first grouping, since
     * hardly any payment has both its reports in one map.
     */
    private static final String SETTLEMENT = """
            WITH fields AS (
              SELECT substr(value, 1, 36) AS uetr, substr(value, 38, 8) AS reporter, substr(value, 47, 8) AS debtor,
                substr(value, 56, 8) AS creditor, substr(value, 65, 3) AS currency, substr(value, 69, 34) AS rest,
                octet_length(value) <= 65536 AND value RLIKE concat(
                  '^[0-9a-f]{8}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{4}-[0-9a-f]{12},[A-Z0-9]{8},[A-Z0-9]{8},[A-Z0-9]{8},',
                  '[A-Z]{3},[1-9][0-9]{0,17}+,(?!0000)[0-9]{4}-[0-9]{2}-[0-9]{2},(?:NEW|CXL),[^,]*+,[^,]*+,[^,]*+$')
                  AS formed
              FROM lines),
            cut AS (SELECT *, instr(rest, ',') AS comma FROM fields),
            dated AS (SELECT *, substr(rest, comma + 1, 10) AS day FROM cut),
            reports AS (
              SELECT /*+ REPARTITION(%d, %s) */ uetr,
                CASE WHEN formed AND debtor != creditor AND reporter IN (debtor, creditor)
                    AND try_cast(day AS DATE) IS NOT NULL
                  THEN concat_ws(',', day, currency, least(debtor, creditor), greatest(debtor, creditor)) END AS net_set,
                try_cast(substr(rest, 1, comma - 1) AS BIGINT) * if(debtor < creditor, 1, -1) AS amount,
                if(substr(rest, comma + 12, 3) = 'CXL', 4, if(reporter = least(debtor, creditor), 1, 2)) AS flags
              FROM dated),
            payments AS (
              SELECT net_set, count(*) AS reports, min(amount) AS amount, bit_or(flags) >= 4 AS cancelled,
                bit_or(flags) = 3 AND min(amount) = max(amount) AS settled
              FROM reports GROUP BY net_set, uetr),
            totals AS (
              SELECT net_set, sum(reports) AS reports, count(*) AS payments, count_if(settled) AS settled,
                count_if(cancelled) AS cancelled,
                sum(cast(if(settled AND amount > 0, amount, 0) AS DECIMAL(20))) AS a_to_b,
                sum(cast(if(settled AND amount < 0, -amount, 0) AS DECIMAL(20))) AS b_to_a
              FROM payments GROUP BY net_set)
            SELECT if(net_set IS NULL, concat('REJECTED,', reports), concat_ws(',', net_set, string(settled),
              string(a_to_b), string(b_to_a), string(a_to_b - b_to_a), string(payments - settled - cancelled),
              string(cancelled)))
            FROM totals
            """;

    private final SparkSession spark;

    SqlPeer(Path scratch) {
        spark = SparkSession.builder().config(Sparks.settings(scratch)).getOrCreate();
    }

    @Override
    public void run(PeerJob job, Path input, Path output) {
        spark.conf().set("spark.sql.shuffle.partitions", job.partitions());
        spark.read().text(input.toString()).createOrReplaceTempView("lines");
        String query = switch (job.name()) {
            case Workload.WORD_COUNT -> WORD_COUNT;
            case Workload.SORT -> SORT;
            default -> SETTLEMENT.formatted(job.partitions(), job.bySet() ? "net_set" : "uetr");
        };
        spark.sql(query).write().text(output.toString());
    }

    @Override
    public void tidy() throws InterruptedException {
        Sparks.tidy();
    }
}
