package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** As {@link DoctoredRecordTest}, for the totals that a receipt vouches for. */
class DoctoredCountersTest extends Doctoring {
    DoctoredCountersTest() {
        super(RealRun.oneHadoopJob());
    }

    @Test
    void theCountersAsTheyWereAreThoseOfTheReceipt() {
        assertThat(judge().on(Promise.VOTED).word()).isEqualTo("held");
    }

    @Test
    void aTotalThatNobodySigned() {
        first("Call", any -> true)
                .getAsJsonObject("reply")
                .getAsJsonArray("jobs")
                .get(0)
                .getAsJsonObject()
                .getAsJsonObject("counters")
                .addProperty("org.apache.hadoop.mapreduce.TaskCounter::MAP_INPUT_RECORDS", 1);
        assertBroken(Promise.VOTED, "not the counters that were signed");
    }
}
