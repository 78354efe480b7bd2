package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** As {@link DoctoredRecordTest}, for a job in stripes. */
class DoctoredStripesTest extends Doctoring {
    DoctoredStripesTest() {
        super(RealRun.oneStripedJob());
    }

    @Test
    void theJobAsItWasIsVotedAndRight() {
        assertThat(judge().on(Promise.VOTED).word()).isEqualTo("held");
        assertThat(judge().on(Promise.RIGHT_BYTES).word()).isEqualTo("held");
    }

    @Test
    void anotherNumberOfStripesThanWasAskedFor() {
        first("Specification", any -> true).addProperty("stripes", 3);
        assertBroken(Promise.VOTED, "a job that nobody submitted");
    }

    @Test
    void aTotalThatNoStripeSigned() {
        first("Call", call -> is(call, "verb", "WAIT"))
                .getAsJsonObject("reply")
                .getAsJsonObject("counters")
                .addProperty("rejected lines", 0);
        assertBroken(Promise.VOTED, "not the counters that were signed");
    }
}
