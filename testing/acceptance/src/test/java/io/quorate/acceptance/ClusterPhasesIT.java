package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.gson.JsonParser;
import io.quorate.acceptance.harness.Browser;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** What {@code explain}, {@code prepare} and the console say of each site's machines. No test here judges how long anything took. */
@Order(112)
class ClusterPhasesIT {
    private final Lab lab = Lab.shared(Labs.CLUSTER);

    @AfterEach
    void leaveTheLabHealthy() {
        Drill.restore(lab);
    }

    private JsonObject site() {
        return lab.describe().getAsJsonArray("sites").get(0).getAsJsonObject();
    }

    /** By name, in their order. Each is checked to be whole. */
    private Map<String, JsonObject> phasesAt(String site, String command) {
        JsonObject document = JsonParser.parseString(
                        lab.run(command + " --json").expect(0).out())
                .getAsJsonObject();
        Map<String, JsonObject> phases = new LinkedHashMap<>();
        for (JsonElement element : document.getAsJsonObject("time").getAsJsonArray(site)) {
            JsonObject phase = element.getAsJsonObject();
            JsonObject shares = phase.getAsJsonObject("shares");
            assertThat(Stream.of("began", "half", "ninety", "last")
                            .map(moment -> phase.get(moment).getAsDouble()))
                    .isSorted();
            assertThat(Stream.of("computing", "sending", "disk", "waiting")
                            .mapToDouble(name -> shares.get(name).getAsDouble())
                            .sum())
                    .isCloseTo(1, within(1e-9));
            assertThat(lastMachinesOf(phase))
                    .isNotEmpty()
                    .allMatch(named -> named.matches(site + "\\d: (slower|more work|fault|waiting)"));
            phases.put(phase.get("phase").getAsString(), phase);
        }
        return phases;
    }

    private static List<String> lastMachinesOf(JsonObject phase) {
        return phase.getAsJsonArray("lastMachines").asList().stream()
                .map(JsonElement::getAsJsonObject)
                .map(late -> late.get("machine").getAsString() + ": "
                        + late.get("why").getAsString())
                .toList();
    }

    @Test
    void aMachineAtATwentyFifthOfItsSpeedIsNamed() throws IOException {
        lab.generate("slowed", "--size 100M");
        lab.run("lab slow a2 --speed 0.04").expect(0);
        lab.commit("slowed", "--input slowed --job settlement --split-size 2M --partitions 2 --prefer a,b");

        Map<String, JsonObject> phases = phasesAt("a", "explain slowed");

        assertThat(phases.keySet()).startsWith("maps");
        assertThat(lastMachinesOf(phases.get("maps"))).contains("a2: slower");
        assertThat(phases.get("maps").getAsJsonObject("shares").get("computing").getAsDouble())
                .isPositive();
        assertThat(phases.get("maps").get("bytes").getAsLong()).isPositive();
        assertThat(lab.run("explain slowed").expect(0).out()).containsPattern("a +maps .*a2: slower");
        try (Browser browser = new Browser()) {
            browser.open(site().get("console").getAsString() + "/#/jobs/slowed");
            browser.awaitText("#phases .lane:has(.loud)", "a2\nslower");
            assertThat(browser.complaints()).isEmpty();
            browser.script("document.getElementById('phases').scrollIntoView()");
            browser.photograph("phases");
        }
    }

    @Test
    void prepareTellsOfItsScanAndItsJobOfTheReusedMaps() throws IOException {
        lab.generate("early", "--size 20M");
        String root = "generated/early";

        Map<String, JsonObject> prepared =
                phasesAt("a", "prepare " + root + " --job settlement --stripes 1 --partitions 2 --prefer a,b");
        lab.run("dataset adopt prepared %s", root).expect(0);
        lab.commit("early", "--input prepared --job settlement --prefer a,b");

        assertThat(prepared.keySet()).startsWith("scan");
        assertThat(phasesAt("a", "explain early").keySet()).containsExactly("reused maps", "reduces 1", "reduces 2");
        try (Browser browser = new Browser()) {
            browser.open(site().get("console").getAsString() + "/#/jobs");
            browser.awaitText("#preparation", "Scan");
            assertThat(browser.text("#preparation h2")).contains(root);
        }
    }

    @Test
    void aTakeoverHasPhasesOfItsOwn() {
        Drill drill = new Drill(lab);
        drill.startAndHold(Drill.Moment.BEFORE_LAST_VOTE);
        lab.run("lab cut b").expect(0);
        drill.release().expectRightResult();

        assertThat(phasesAt("a", "explain " + drill.id()).keySet())
                .startsWith("maps")
                .noneMatch(name -> name.startsWith("takeover"));
        assertThat(phasesAt("c", "explain " + drill.id()).keySet())
                .startsWith("takeover maps")
                .hasSizeGreaterThan(1)
                .allMatch(name -> name.startsWith("takeover"));
    }
}
