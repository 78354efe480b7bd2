package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import org.junit.jupiter.api.Test;

/** As {@link DoctoredRecordTest}, for settlement's counter of rejected lines. The record is older than that counter. */
class DoctoredRejectionsTest extends Doctoring {
    private final JsonObject submission;

    DoctoredRejectionsTest() {
        super(RealRun.lines());
        submission = first(
                "Call",
                call -> is(call, "verb", "SUBMIT")
                        && call.has("reply")
                        && is(call.getAsJsonObject("reply"), "state", "committed")
                        && call.get("specification").getAsString().contains("SETTLEMENT"));
        String key = submission.get("specification").getAsString();
        first("Specification", specification -> is(specification, "key", key)).addProperty("rejectedLines", 7);
        drop(call -> is(call, "verb", "SUBMIT")
                && is(call, "specification", key)
                && !call.equals(submission)
                && call.has("reply")
                && is(call.getAsJsonObject("reply"), "state", "committed"));
    }

    @Test
    void theOraclesCountIsRight() {
        report(7);
        assertThat(judge().on(Promise.RIGHT_BYTES).word()).isEqualTo("held");
    }

    @Test
    void anotherCount() {
        report(6);
        assertBroken(Promise.RIGHT_BYTES, "the oracle rejects 7 lines");
    }

    @Test
    void noCountAndNoWarning() {
        assertBroken(Promise.RIGHT_BYTES, "the oracle rejects 7 lines");
    }

    @Test
    void noCountAndAWarning() {
        JsonArray warnings = new JsonArray();
        warnings.add("the job has counters, but no site that holds them has answered");
        submission.getAsJsonObject("reply").add("warnings", warnings);
        assertBroken(Promise.RIGHT_BYTES, "the oracle rejects 7 lines");
    }

    private void report(long rejectedLines) {
        JsonObject counters = new JsonObject();
        counters.addProperty("rejected lines", rejectedLines);
        submission.getAsJsonObject("reply").add("counters", counters);
    }
}
