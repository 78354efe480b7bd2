package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

/** As {@link DoctoredRecordTest}, for a receipt with a parameter that the client has added. */
class DoctoredSeedTest extends Doctoring {
    DoctoredSeedTest() {
        super(RealRun.oneSeededJob());
    }

    @Test
    void aWideSettlementMayHaveASeed() {
        assertThat(judge().on(Promise.VOTED).word()).isEqualTo("held");
    }

    @Test
    void butNotInPlaceOfAParameterThatWasAskedFor() {
        first("Specification", any -> true).getAsJsonObject("parameters").addProperty("max.rejected", "1");
        assertBroken(Promise.VOTED, "a job that nobody submitted");
    }
}
