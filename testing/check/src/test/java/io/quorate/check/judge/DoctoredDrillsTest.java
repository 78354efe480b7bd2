package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.Base64;
import java.util.HexFormat;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** As {@link DoctoredRecordTest}, for the verdicts of {@code --drills}. */
class DoctoredDrillsTest extends Doctoring {
    DoctoredDrillsTest() {
        super(RealRun.drills());
    }

    @Test
    void theRecordAsItWasPassesThem() {
        Judgement judgement = judge();
        assertThat(Promise.values())
                .filteredOn(promise -> promise.needsDrills() && promise != Promise.SEALED)
                .isNotEmpty()
                .allMatch(promise -> judgement.on(promise).word().equals("held"));
    }

    @ParameterizedTest
    @CsvSource({
        "SET_ASIDE, scanned",
        "SET_ASIDE, prepared",
        "RANGES, ranges",
        "PREPARED, prepared-reusing",
        "PRIORITY, low",
        "INPUTS, inputs",
        "QUERIES, query",
        "REBUILT, during-loss"
    })
    void aWrongAnswer(Promise promise, String job) {
        spoil(call("GET", job));
        assertBroken(promise, "no right result");
    }

    @Test
    void aFaultThatNeverStruckTestsNothing() {
        first("Drill", drill -> is(drill, "aim", "DISPUTED_RANGE")).addProperty("faults", 0);
        assertThat(judge().on(Promise.RANGES).word()).isEqualTo("untested");
    }

    @Test
    void aWholeRangeThatIsDisputed() {
        call("SUBMIT", "ranges").getAsJsonObject("reply").addProperty("disputes", 14);
        assertBroken(Promise.RANGES, "2 wrong tasks made 14 disputes");
    }

    @Test
    void aShortDeliveryThatIsAdopted() {
        answer(call("ADOPT_UNFIT", "prepared"), 0, "{}");
        assertBroken(Promise.PREPARED, "not refused");
    }

    @ParameterizedTest
    @CsvSource({"prepared-anew, {a: 1}, maps were reused", "prepared-reusing, {a: 0}, no map was reused"})
    void reuseAgainstTheRequest(String job, String reused, String words) {
        call("SUBMIT", job).getAsJsonObject("reply").add("reusedMaps", JsonParser.parseString(reused));
        assertBroken(Promise.PREPARED, words);
    }

    @Test
    void anAuditWithOtherBytes() {
        spoil(call("GET", "prepared-anew"));
        assertBroken(Promise.RIGHT_BYTES, "not the oracle's answer");
    }

    /** This needs no doctoring: the record is of a build whose audits cut their own stripes. */
    @Test
    void anAuditThatCutsItsPartsElsewhere() {
        assertBroken(Promise.RIGHT_BYTES, "differ, though both are");
    }

    @Test
    void anUrgentJobThatNeverGetsACore() {
        drop(call -> is(call, "verb", "GET") && is(call, "name", "s61101-high"));
        assertBroken(Promise.PRIORITY, "no right result");
    }

    @Test
    void aJobThatStaysBehindAStalledOne() {
        first("Drill", drill -> is(drill, "aim", "URGENT")).addProperty("aim", "BEHIND_STALLED");
        assertThat(judge().on(Promise.QUEUE).word()).isEqualTo("held");
        drop(call -> is(call, "verb", "GET") && is(call, "name", "s61101-high"));
        assertBroken(Promise.QUEUE, "no right result");
    }

    @Test
    void aFolderWithOtherLines() {
        spoil(banks("GET"));
        assertBroken(Promise.FOLDERS, "not the folder");
    }

    @Test
    void aFolderThatLacksAFile() {
        banks("GET").getAsJsonObject("download").getAsJsonArray("parts").remove(0);
        assertBroken(Promise.FOLDERS, "not the folder");
    }

    @Test
    void anotherBanksFolderWithItsOwnProof() {
        JsonObject others = first(
                "Call",
                call -> call.has("download") && call.get("arguments").toString().contains("BANK1001"));
        banks("GET").add("download", others.get("download"));
        assertBroken(Promise.VOTED, "of another folder");
    }

    @Test
    void aFileThatIsChangedInTheProofToo() {
        JsonObject download = banks("GET").getAsJsonObject("download");
        JsonObject file = download.getAsJsonArray("parts").get(0).getAsJsonObject();
        String receipt = HexFormat.of()
                .formatHex(
                        Base64.getDecoder().decode(download.get("receiptBase64").getAsString()))
                .replace(file.get("sha256").getAsString(), OTHER_DIGEST);
        download.addProperty(
                "receiptBase64",
                Base64.getEncoder().encodeToString(HexFormat.of().parseHex(receipt)));
        file.addProperty("sha256", OTHER_DIGEST);
        assertBroken(Promise.VOTED, "leads to another root");
        assertBroken(Promise.FOLDERS, "not the folder");
    }

    @Test
    void aConfinedClientThatGetsMore() {
        answer(banks("TRESPASS"), 0, "{}");
        assertBroken(Promise.CONFINED, "not refused");
    }

    @Test
    void sitesThatDoNotHearANewClient() {
        answer(banks("GET"), 4, "{error: 'no answer'}");
        assertBroken(Promise.CONFINED, "denied its own folder");
    }

    @Test
    void inputsInAnotherOrderThatPassForTheSame() {
        answer(call("SUBMIT", "inputs"), 0, "{state: committed}");
        assertBroken(Promise.INPUTS, "another order");
    }

    @ParameterizedTest
    @CsvSource({"INPUTS, s61101-first", "QUERIES, s61101-query-transfers"})
    void aReceiptOfAnotherSecondInput(Promise promise, String firstInput) {
        first("Specification", asked -> is(asked, "dataset", firstInput))
                .getAsJsonArray("moreInputs")
                .get(0)
                .getAsJsonObject()
                .addProperty("manifestSha256", OTHER_DIGEST);
        assertBroken(promise, "no right result");
    }

    @Test
    void aReceiptOfAnotherQuery() {
        first("Specification", asked -> asked.has("query")).addProperty("query", "SELECT 1");
        assertBroken(Promise.QUERIES, "no right result");
    }

    @Test
    void aRandomQueryThatRuns() {
        answer(call("QUERY_UNFIT", "query"), 4, "{state: stalled}");
        assertBroken(Promise.QUERIES, "not refused by name");
    }

    @Test
    void aNameThatIsBoundWithoutTheJournals() {
        answer(refusedDuringTheLoss(), 4, "{state: running}");
        assertBroken(Promise.REBUILT, "bound without the journals");
    }

    @Test
    void aRefusalThatHidesTheLoss() {
        answer(refusedDuringTheLoss(), 4, "{error: 'no answer'}");
        assertBroken(Promise.REBUILT, "never told");
    }

    @Test
    void anOldIdThatGetsASecondJob() {
        answer(
                last("Call", call -> is(call, "name", "s61101-before-loss") && is(call, "exit", "3")),
                0,
                "{state: committed}");
        assertBroken(Promise.REBUILT, "free again");
    }

    @Test
    void aResultThatTheRebuildLoses() {
        call("GET", "before-loss").remove("download");
        assertBroken(Promise.REBUILT, "did not outlive");
    }

    private JsonObject refusedDuringTheLoss() {
        return first("Call", call -> is(call, "name", "s61101-during-loss"));
    }

    private JsonObject call(String verb, String name) {
        return last("Call", call -> is(call, "verb", verb) && is(call, "name", "s61101-" + name));
    }

    private JsonObject banks(String verb) {
        return first("Call", call -> is(call, "verb", verb) && is(call, "client", "bank"));
    }

    private static void spoil(JsonObject get) {
        get.getAsJsonObject("download").addProperty("joinedSha256", OTHER_DIGEST);
        get.getAsJsonObject("download").addProperty("sortedSha256", OTHER_DIGEST);
    }
}
