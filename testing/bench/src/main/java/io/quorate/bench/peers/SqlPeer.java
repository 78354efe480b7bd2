package io.quorate.bench.peers;

import io.quorate.bench.data.Workload;
import java.nio.file.Path;
import org.apache.spark.api.java.function.MapPartitionsFunction;
import org.apache.spark.sql.Encoders;
import org.apache.spark.sql.SparkSession;

/**
 * Spark SQL. For settlement the job's own parser turns lines into rows: Spark's CSV reader cannot reject what the job's
 * rules reject, and a regular expression would cost more than all the rest.
 */
final class SqlPeer implements Peer {
    private static final String WORD_COUNT = """
            SELECT concat(word, '\\t', count(*))
            FROM (SELECT explode(split(value, ' ')) AS word FROM lines) WHERE word != '' GROUP BY word
            """;

    private static final String SORT = "SELECT value FROM lines ORDER BY value";

    /**
     * The words of a row are laid out as the job's NettingSet and Reports describe. The hint's shuffle comes before the
     * first grouping, since hardly any payment has both its reports in one map.
     */
    private static final String SETTLEMENT = """
            WITH reports AS (
              SELECT /*+ REPARTITION(%d, %s) */ * FROM parsed),
            merged AS (
              SELECT setHigh, setLow, bit_or(word) AS anyBits, bit_and(word) AS allBits,
                sum(if(setHigh = -1, word, 0)) AS rejected
              FROM reports GROUP BY setHigh, setLow, uetrHigh, uetrLow),
            payments AS (
              SELECT setHigh, setLow, rejected, anyBits < 0 AS cancelled, bit_get(anyBits, 60) = 1 AS a_pays,
                shiftrightunsigned(anyBits, 61) = 3 AND shiftleft(anyBits ^ allBits, 3) = 0 AS settled,
                cast(shiftrightunsigned(shiftleft(anyBits, 4), 4) AS DECIMAL(20)) AS amount
              FROM merged),
            totals AS (
              SELECT setHigh, setLow, sum(rejected) AS rejected, count(*) AS payments, count_if(settled) AS settled,
                count_if(cancelled) AS cancelled, sum(if(settled AND a_pays, amount, 0)) AS a_to_b,
                sum(if(settled AND NOT a_pays, amount, 0)) AS b_to_a
              FROM payments GROUP BY setHigh, setLow)
            SELECT if(setHigh = -1, concat('REJECTED,', rejected), concat_ws(',',
              format_string('%%04d-%%02d-%%02d', shiftrightunsigned(setHigh, 50), shiftright(setHigh, 46) & 15,
                shiftright(setHigh, 41) & 31),
              concat(char(64 + (shiftright(setHigh, 36) & 31)), char(64 + (shiftright(setHigh, 31) & 31)),
                char(64 + (shiftright(setHigh, 26) & 31))),
              lpad(conv(shiftleft(setHigh & 67108863, 16) | shiftright(setLow, 42), 10, 36), 8, '0'),
              lpad(conv(setLow & 4398046511103, 10, 36), 8, '0'),
              string(settled), string(a_to_b), string(b_to_a), string(a_to_b - b_to_a),
              string(payments - settled - cancelled), string(cancelled)))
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
            default -> {
                spark.sql("SELECT cast(value AS BINARY) FROM lines")
                        .as(Encoders.BINARY())
                        .mapPartitions(
                                (MapPartitionsFunction<byte[], ReportRow>) lines -> ReportRow.parse(job, lines),
                                Encoders.bean(ReportRow.class))
                        .createOrReplaceTempView("parsed");
                yield SETTLEMENT.formatted(job.partitions(), job.bySet() ? "setHigh, setLow" : "uetrHigh");
            }
        };
        spark.sql(query).write().text(output.toString());
    }

    @Override
    public void tidy() throws InterruptedException {
        Sparks.tidy();
    }
}
