package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class DoctoredSealsTest extends Doctoring {
    DoctoredSealsTest() {
        super(RealRun.oneSealedNight());
    }

    @Test
    void theRecordAsItWasPasses() {
        assertThat(judge().on(Promise.SEALED).word()).isEqualTo("held");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            GRANTED    | 4 | {}                                                 | not granted
            REFUSED    | 0 | {}                                                 | not refused
            OWN_ONLY   | 0 | {banks: [{bank: BANK1000}, {bank: BANK1002}]}      | just its own
            AFTER_LOSS | 0 | {sites: [{name: a, state: ready}]}                 | does not miss
            HELD       | 0 | {banks: [{files: [{sites: [a, b]}]}]}              | too few copies
            HELD       | 0 | {banks: [{files: []}]}                             | too few copies
            """)
    void anotherAnswer(String step, int exit, String reply, String words) {
        answer(first("Sealing", call -> is(call, "step", step)), exit, reply);
        assertBroken(Promise.SEALED, words);
    }

    @Test
    void aRefusalThatNamesAnotherCause() {
        JsonObject refusal = first("Sealing", call -> is(call, "subject", "duplicate"));
        answer(refusal, 2, "{error: full}");
        refusal.addProperty("errors", "full");
        assertBroken(Promise.SEALED, "with its cause");
    }

    @Test
    void aRefillThatLeavesAHole() {
        JsonObject refill = last("Sealing", call -> is(call, "step", "GRANTED"));
        refill.addProperty("step", "REFILL");
        assertThat(judge().on(Promise.SEALED).word()).isEqualTo("held");
        answer(refill, 4, "{lackingNights: {night: why}}");
        assertBroken(Promise.SEALED, "not refilled");
    }

    @Test
    void aWrongAnswer() {
        first("Specification", any -> true).addProperty("answerSha256", OTHER_DIGEST);
        assertBroken(Promise.SEALED, "no right result");
    }
}
