package io.quorate.check.judge;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import java.util.List;
import org.junit.jupiter.api.Test;

class DoctoredChangesTest extends Doctoring {
    DoctoredChangesTest() {
        super(RealRun.changesOfTheSites());
    }

    @Test
    void theRecordAsItWasPassesThese() {
        Judgement judgement = judge();
        assertThat(List.of(Promise.CHANGED, Promise.OUTLIVED, Promise.UPGRADED, Promise.VOTED, Promise.RIGHT_BYTES))
                .allMatch(promise -> judgement.on(promise).word().equals("held"));
    }

    @Test
    void changesThatGoOtherwiseThanTheyShould() {
        change("retire-site a", "REFUSED").addProperty("exit", 0);
        change("site withdraw at a, c and d", "NOT_MADE").addProperty("exit", 4);
        change("tolerate 2", "MADE").addProperty("faults", 3);
        first("Order", order -> is(order, "command", "dataset refill h")).addProperty("exit", 4);
        last("Followed", any -> true).add("named", JsonParser.parseString("[a, b, c, d]"));

        assertThat(judge().on(Promise.CHANGED).violations())
                .hasSize(5)
                .anyMatch(words -> words.contains("(REFUSED) exits with 0"))
                .anyMatch(words -> words.contains("(NOT_MADE) exits with 4"))
                .anyMatch(words -> words.contains("with f=2"))
                .anyMatch(words -> words.contains("refill h` fails"))
                .anyMatch(words -> words.contains("has not followed"));
    }

    @Test
    void copiesThatCountOnlyWithTheLeaver() {
        JsonObject change = change("add-site h --replacing d", "MADE");
        JsonObject copies = change.getAsJsonObject("copies");
        replaceFirst(copies.getAsJsonObject(copies.keySet().iterator().next()), "[d, e]");
        replaceFirst(change.getAsJsonObject("sealed"), "[d, e, f]");

        assertThat(judge().on(Promise.OUTLIVED).violations())
                .hasSize(2)
                .anyMatch(words -> words.contains("lacks f+1 copies"))
                .anyMatch(words -> words.contains("is only at [d, e, f]"));
    }

    @Test
    void aFileThatHasForgottenAnEpoch() {
        JsonObject change = change("add-site h --replacing d", "MADE");
        change.addProperty("federation", change.get("federation").getAsString().replace("[epochs.", "[former."));
        assertBroken(Promise.OUTLIVED, "an earlier receipt does not verify");
    }

    @Test
    void aSiteThatStaysAtTheFormerLevel() {
        first("Upgraded", any -> true).add("after", JsonParser.parseString("[10, 10, 9, 10]"));
        assertBroken(Promise.UPGRADED, "has not risen");
    }

    private static void replaceFirst(JsonObject holders, String sites) {
        holders.add(holders.keySet().iterator().next(), JsonParser.parseString(sites));
    }

    private JsonObject change(String command, String kind) {
        return first("Change", change -> is(change, "command", command) && is(change, "kind", kind));
    }
}
