package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.EnumSet;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** As {@link DoctoredRecordTest}, for the other kinds of job, datasets, removals and the queue. */
class DoctoredErrandsTest extends Doctoring {
    private static final String REMOVED_JOB = "s501-keeper-source2";
    private static final String REMOVED_DATASET = "s501-keeper-doomed0";
    private static final String PLUG = "s501-job90";
    private static final String WAITING = "s501-job91";
    private static final String REFUSED = "s501-job93";

    DoctoredErrandsTest() {
        super(RealRun.withErrands());
    }

    @Test
    void theRecordAsItWasPassesEveryVerdict() {
        Judgement judgement = judge();
        assertThat(EnumSet.range(Promise.VOTED, Promise.REMEMBERED))
                .allMatch(promise -> judgement.on(promise).word().equals("held"));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                ".* TABLE .*",
                ".* STREAMING .*",
                ".* HADOOP .*",
                ".* SETTLEMENT \\d\\d+ .*",
                ".*-chained.*",
                ".*-delivered.*"
            })
    void aCertifiedWrongAnswer(String key) {
        specification(key).addProperty("answerSha256", OTHER_DIGEST);
        assertBroken(Promise.RIGHT_BYTES, "not the oracle's answer");
    }

    @ParameterizedTest
    @ValueSource(strings = {".* TABLE .*", ".* STREAMING .*", ".* HADOOP .*"})
    void aReceiptForAnotherShippedFile(String key) {
        specification(key).getAsJsonObject("files").addProperty("weight.txt", OTHER_DIGEST);
        assertBroken(Promise.VOTED, "nobody submitted");
    }

    @ParameterizedTest
    @ValueSource(strings = {"ADOPT", "FROM_JOB"})
    void aDatasetOfOtherBytes(String verb) {
        call(verb, ".*", 0).getAsJsonObject("reply").addProperty("manifestDigest", OTHER_DIGEST);
        assertBroken(Promise.DATASETS, "bound to other bytes");
    }

    @Test
    void anOutputThatNeverBecomesADataset() {
        call("FROM_JOB", ".*", 0).addProperty("exit", 4);
        assertBroken(Promise.DATASETS, "never bound");
    }

    @Test
    void removedOutputThatIsServedAgain() {
        JsonObject get = call("GET", REMOVED_JOB, 2);
        get.addProperty("exit", 0);
        get.add("download", call("GET", REMOVED_JOB, 0).get("download"));
        assertBroken(Promise.REMOVED, "does not say so");
    }

    @Test
    void outputThatIsGoneThoughNobodyRemovedIt() {
        drop(call -> is(call, "verb", "REMOVE_OUTPUT"));
        assertBroken(Promise.SAVED, "not served");
    }

    @Test
    void removedOutputThatStaysInAStore() {
        first("Remains", any -> true)
                .getAsJsonObject("holders")
                .getAsJsonArray(REMOVED_JOB)
                .add("a");
        assertBroken(Promise.REMOVED, "still at [a]");
    }

    @Test
    void anIdThatARemovalFrees() {
        JsonObject rival = call("SUBMIT", REMOVED_JOB, 3);
        rival.addProperty("exit", 4);
        rival.add("reply", JsonParser.parseString("{state: running}"));
        assertBroken(Promise.REMOVED, "no longer bound");
        assertBroken(Promise.ONE_RESULT, "accepted as each of");
    }

    @Test
    void aDatasetsNameThatARemovalFrees() {
        call("PUT", REMOVED_DATASET, 3).addProperty("exit", 0);
        assertBroken(Promise.REMOVED, "free again");
    }

    @Test
    void aNewJobOnARemovedDataset() {
        call("SUBMIT_LATE", ".*", 2).getAsJsonObject("reply").addProperty("state", "running");
        assertBroken(Promise.REMOVED, "reads a removed dataset");
    }

    @Test
    void aRemovedDatasetThatIsListed() {
        last("Call", call -> is(call, "verb", "DATASETS"))
                .getAsJsonObject("reply")
                .getAsJsonArray("datasets")
                .get(0)
                .getAsJsonObject()
                .addProperty("name", REMOVED_DATASET);
        assertBroken(Promise.REMOVED, "is listed");
    }

    @ParameterizedTest
    @ValueSource(strings = {REMOVED_JOB, WAITING})
    void aJobThatStallsOnceItsInputIsRemovedOrInTheQueue(String id) {
        call("WAIT", id, 0).addProperty("exit", 4);
        assertBroken(Promise.COMPLETES, "no answer within f");
    }

    @Test
    void aFullQueueThatBlamesTheRequest() {
        call("SUBMIT", REFUSED, 4).addProperty("exit", 2);
        assertBroken(Promise.QUEUE, "not exit 4");
    }

    @Test
    void aFullQueueThatRefusesABoundJob() {
        call("SUBMIT", REFUSED, 4).addProperty("name", PLUG);
        assertBroken(Promise.QUEUE, "a bound job is refused");
    }

    @Test
    void aRefusedJobThatIsNeverLetIn() {
        drop(call -> is(call, "name", REFUSED) && is(call, "exit", "0"));
        assertBroken(Promise.QUEUE, "never gave a result");
    }

    private JsonObject specification(String key) {
        return first("Specification", found -> found.get("key").getAsString().matches(key));
    }

    /** The last, since the first questions after this run's removal fell beyond f, where stale answers are allowed. */
    private JsonObject call(String verb, String name, int exit) {
        return last(
                "Call",
                call -> is(call, "verb", verb)
                        && is(call, "exit", "" + exit)
                        && call.get("name").getAsString().matches(name));
    }
}
