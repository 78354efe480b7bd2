package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonArray;
import com.google.gson.JsonObject;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link DoctoredRecordTest}, for old jobs, roles, new keys and resumed uploads. */
class DoctoredMemoryTest extends Doctoring {
    DoctoredMemoryTest() {
        super(RealRun.withNewKeys());
    }

    @Test
    void theRecordAsItWasPassesEveryVerdict() {
        Judgement judgement = judge();
        assertThat(Promise.values())
                .filteredOn(Promise::isTestedByEveryRun)
                .allMatch(promise -> judgement.on(promise).word().equals("held"));
    }

    @Test
    void oneSiteThatHasForgottenAJob() {
        answer(call("historian-at-c", "WAIT"), 4, "{error: 'no proven answer'}");
        assertBroken(Promise.REMEMBERED, "is forgotten");
    }

    @ParameterizedTest
    @ValueSource(strings = {"STATUS", "SUBMIT"})
    void anOldJobThatRunsAgain(String verb) {
        answer(call("historian", verb), 0, "{state: running}");
        assertBroken(Promise.REMEMBERED, "is forgotten");
    }

    @Test
    void anOldJobThatIsNotListed() {
        listing("JOBS", "jobs").remove(0);
        assertBroken(Promise.REMEMBERED, "had ended, and is listed as null");
    }

    @Test
    void anOldDatasetThatIsNotListed() {
        listing("DATASETS", "datasets").asList().removeIf(entry -> is(entry.getAsJsonObject(), "name", "s801-data0"));
        assertBroken(Promise.REMEMBERED, "s801-data0 was never removed");
    }

    @ParameterizedTest
    @ValueSource(strings = {"reader", "guest", "stranger"})
    void aClientThatIsHeardBeyondItsRole(String client) {
        answer(call(client, "TRESPASS"), 0, "{}");
        assertBroken(Promise.AUTHORISED, "not refused");
    }

    @Test
    void aRefusedJobThatIsBoundAllTheSame() {
        listing("JOBS", "jobs")
                .get(0)
                .getAsJsonObject()
                .add("id", call("stranger", "TRESPASS").get("name"));
        assertBroken(Promise.AUTHORISED, "bound all the same");
    }

    @Test
    void aRefusedCancelThatEndsTheJobAllTheSame() {
        answer(call("owner", "WAIT"), 1, "{state: cancelled}");
        assertBroken(Promise.AUTHORISED, "cancelled all the same");
    }

    @Test
    void keysThatCannotBeReplaced() {
        answer(call("operator", "AMEND"), 4, "{error: 'no answer'}");
        assertBroken(Promise.AUTHORISED, "cannot be changed");
    }

    @Test
    void oldDecisionsThatTheNewFileDoesNotList() {
        JsonObject amended = last("Amended", any -> true);
        amended.addProperty(
                "federation", amended.get("federation").getAsString().replace("decided =", "other ="));
        assertBroken(Promise.VOTED, "is false");
    }

    @Test
    void aResumedUploadOfOtherBytes() {
        call("porter", "PUT").getAsJsonObject("reply").addProperty("manifestDigest", OTHER_DIGEST);
        assertBroken(Promise.ONE_RESULT, "bound to other bytes");
    }

    private JsonArray listing(String verb, String field) {
        return call("historian", verb).getAsJsonObject("reply").getAsJsonArray(field);
    }

    private JsonObject call(String client, String verb) {
        return last("Call", call -> is(call, "client", client) && is(call, "verb", verb));
    }
}
