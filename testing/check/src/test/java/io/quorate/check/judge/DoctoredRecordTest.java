package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.Base64;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;

/** Each verdict can fail: one thing is changed in the record of a real run, and the judge must name it. */
class DoctoredRecordTest extends Doctoring {
    /** The large job, which is submitted, awaited, fetched and verified before any fault. */
    private static final String FIRST = "s1-job0";

    DoctoredRecordTest() {
        super(RealRun.lines());
    }

    @Test
    void theRecordAsItWasPassesEveryVerdict() {
        Judgement judgement = judge();
        assertThat(EnumSet.range(Promise.VOTED, Promise.COMMAND_LINE).stream()
                        .map(promise -> judgement.on(promise).word()))
                .containsOnly("held");
        assertThat(EnumSet.range(Promise.DATASETS, Promise.QUEUE))
                .as("what this run did not try")
                .allMatch(promise -> judgement.on(promise).word().equals("untested"));
        assertThat(judgement.isWhole()).isTrue();
        assertThat(judgement.timeline()).contains("<svg", FIRST, "class=\"beyond\"");
    }

    @Test
    void aFalseSignature() {
        JsonObject download = call("GET").getAsJsonObject("download");
        byte[] receipt =
                Base64.getDecoder().decode(download.get("receiptBase64").getAsString());
        receipt[receipt.length - 40] ^= 1;
        download.addProperty("receiptBase64", Base64.getEncoder().encodeToString(receipt));
        assertBroken(Promise.VOTED, "signature");
    }

    @Test
    void aPartThatNobodySigned() {
        JsonArray parts = call("GET").getAsJsonObject("download").getAsJsonArray("parts");
        parts.get(0).getAsJsonObject().addProperty("sha256", OTHER_DIGEST);
        assertBroken(Promise.VOTED, "not those of the receipt");
    }

    @Test
    void aReceiptForOtherInput() {
        first("Specification", any -> true).addProperty("manifestSha256", OTHER_DIGEST);
        assertBroken(Promise.VOTED, "nobody submitted");
    }

    @Test
    void aSecondResultUnderOneId() {
        call("WAIT").getAsJsonObject("reply").addProperty("resultDigest", OTHER_DIGEST);
        assertBroken(Promise.ONE_RESULT, "has ended as each of");
        assertBroken(Promise.VOTED, "no receipt backs");
    }

    @Test
    void signedBytesThatAreWrong() {
        first("Specification", any -> true).addProperty("answerSha256", OTHER_DIGEST);
        assertBroken(Promise.RIGHT_BYTES, "not the oracle's answer");
    }

    @Test
    void aWaitThatRunsOutWithinF() {
        call("WAIT").addProperty("exit", 4);
        assertBroken(Promise.COMPLETES, "no answer within f");
    }

    @Test
    void aJobThatNeverEnds() {
        again(call("SUBMIT")).addProperty("name", "forgotten");
        assertBroken(Promise.COMPLETES, "forgotten never ended");
    }

    @Test
    void aGoodJobThatFails() {
        call("WAIT").getAsJsonObject("reply").addProperty("state", "failed");
        assertBroken(Promise.COMPLETES, "its code cannot");
    }

    @Test
    void aStallWithoutAReason() {
        stalledStatus().getAsJsonObject("reply").remove("reason");
        assertBroken(Promise.STALLS, "without a reason");
    }

    @Test
    void aJobThatOnlyEverRunsBeyondF() {
        JsonObject status = stalledStatus();
        status.getAsJsonObject("reply").addProperty("state", "running");
        delay(status, 200_000, "startMillis", "endMillis");
        delay(beyondF(), 200_000, "healedMillis", "endMillis");
        assertBroken(Promise.STALLS, "neither ends nor stalls");
    }

    @Test
    void aJobAcceptedWhileTwoSitesAreDark() {
        beyondF().addProperty("noQuorum", true);
        assertBroken(Promise.STALLS, "accepted without a quorum");
    }

    @Test
    void acknowledgedOutputThatIsNotServed() {
        JsonObject get = again(call("GET"));
        get.addProperty("exit", 4);
        get.remove("download");
        assertBroken(Promise.SAVED, "not served");
    }

    @Test
    void aPartLeftWithOneCopy() {
        JsonObject parts =
                first("Census", any -> true).getAsJsonObject("holders").getAsJsonObject(FIRST);
        parts.add(parts.keySet().iterator().next(), JsonParser.parseString("[\"a\"]"));
        assertBroken(Promise.SAVED, "lacks f+1 copies");
    }

    @Test
    void bothRivalsAccepted() {
        JsonObject rival = first("Specification", found -> found.get("ordered").getAsBoolean());
        again(call("SUBMIT")).add("specification", rival.get("key"));
        assertBroken(Promise.ONE_RESULT, "accepted as each of");
    }

    @Test
    void aResubmissionThatIsRefused() {
        again(call("SUBMIT")).addProperty("exit", 3);
        assertBroken(Promise.ONE_RESULT, "bound to nothing else");
    }

    @Test
    void anIdThatIsForgotten() {
        again(call("WAIT")).addProperty("exit", 2);
        assertBroken(Promise.ONE_RESULT, "is denied");
    }

    @Test
    void aCancellationAfterTheCommit() {
        JsonObject cancel = again(call("WAIT"));
        cancel.addProperty("verb", "CANCEL");
        assertBroken(Promise.ONE_RESULT, "has ended as each of");
    }

    @Test
    void aDatasetBoundTwice() {
        again(first("Call", call -> is(call, "verb", "PUT"))).addProperty("specification", OTHER_DIGEST);
        assertBroken(Promise.ONE_RESULT, "bound twice");
    }

    @Test
    void trafficJustOverOnePercent() {
        JsonObject metered = first("Metered", any -> true);
        long onePercent = first("Specification", any -> true).get("pairBytes").getAsLong() / 100;
        metered.addProperty("idleBytesPerSecond", 0);
        metered.addProperty("linkBytes", onePercent);
        assertThat(judge().isBroken()).isFalse();
        metered.addProperty("linkBytes", onePercent + 1);
        assertBroken(Promise.TRAFFIC, FIRST);
    }

    @Test
    void linksThatCountNothing() {
        first("Metered", any -> true).addProperty("linkBytes", 0);
        assertBroken(Promise.TRAFFIC, "counted nothing");
    }

    @Test
    void tooMuchTrafficUnderLoad() {
        first("Traffic", any -> true).addProperty("linkBytes", 17_000_000);
        assertBroken(Promise.TRAFFIC, "under load");
    }

    @Test
    void aMarkerAtAPeer() {
        first("Tap", any -> true).getAsJsonArray("sightings").add("byte 7");
        assertBroken(Promise.NO_LEAK, "received the marker");
    }

    @Test
    void aTapThatHeardNothing() {
        first("Tap", any -> true).addProperty("messages", 0);
        assertBroken(Promise.NO_LEAK, "shows nothing");
    }

    @Test
    void aSiteThatNeverCatchesUp() {
        first("Order", order -> order.get("command").getAsString().startsWith("await"))
                .addProperty("exit", 4);
        assertBroken(Promise.RECOVERS, "healed at");
    }

    @Test
    void aVerifyThatPassesAFlippedBit() {
        call("VERIFY_SPOILT").addProperty("exit", 0);
        assertBroken(Promise.COMMAND_LINE, "verify");
    }

    @Test
    void aCommandThatHangs() {
        call("GET").addProperty("ending", "HUNG");
        assertBroken(Promise.COMMAND_LINE, "HUNG");
    }

    private JsonObject call(String verb) {
        return first("Call", call -> is(call, "verb", verb) && is(call, "name", FIRST));
    }

    private JsonObject stalledStatus() {
        return first(
                "Call",
                call -> is(call, "client", "auditor")
                        && is(call, "verb", "STATUS")
                        && is(call.getAsJsonObject("reply"), "state", "stalled"));
    }

    private JsonObject beyondF() {
        return first("Stretch", stretch -> stretch.get("beyondF").getAsBoolean());
    }
}
