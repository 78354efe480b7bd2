package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Command;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Deliveries that come late or are corrected. Each piece of advice is run as it was printed. */
@Order(11)
class DeliveriesIT {
    private static final Map<String, Path> STORES = new HashMap<>();
    private static Lab lab;

    @BeforeAll
    static void start() {
        lab = Lab.shared(Labs.EMBEDDED);
        for (JsonElement each : lab.describe().getAsJsonArray("sites")) {
            JsonObject site = each.getAsJsonObject();
            STORES.put(
                    site.get("name").getAsString(), Path.of(site.get("storeDir").getAsString()));
        }
    }

    @Test
    void adoptNamesADarkSiteAndAMissingFileAndNoticesTheFilesArrival() throws IOException {
        deliver("late/early", "early\n", "a", "b", "c");
        deliver("late/bank-07", "late\n", "a", "b");
        lab.run("lab kill d:coordinator").expect(0);
        try {
            Command adopt = lab.start("dataset adopt late late --timeout 5m");
            Lab.awaitUntil(
                    "adopt names both causes",
                    () -> adopt.err().contains("waits for site d")
                            && adopt.err().contains("site c: unlike sites a, b, it lacks bank-07"));
            deliver("late/bank-07", "late\n", "c");
            assertThat(adopt.await().expect(0).out()).contains("2 files", "held by a, b, c");
        } finally {
            lab.run("lab restart d --wait").expect(0);
        }
    }

    @Test
    void theAdviceOnAFileCorrectedAtEverySiteLeadsToEitherResult() throws IOException {
        deliver("amended/bank", "wrong\n", "a", "b", "c", "d");
        lab.run("dataset adopt amended amended").expect(0);
        deliver("amended/bank", "right\n", "a", "b", "c", "d");
        lab.run("submit amended --input amended --job wordcount --partitions 1 --detach")
                .expect(0);
        lab.run("submit unwanted --input amended --job wordcount --partitions 1 --detach")
                .expect(0);
        String reason = stallReason("amended");

        String adoptCorrected = commandAfter("to use corrected files", reason);
        assertThat(lab.run("dataset adopt amended amended").expect(3).err()).contains(adoptCorrected);
        lab.run(adoptCorrected).expect(0);
        lab.commit("amended-2", "--input amended-corrected --job wordcount --partitions 1");
        assertThat(lab.result("amended-2")).isEqualTo("right\t1\n");
        lab.run(commandAfter("under a new ID", stallReason("unwanted"))).expect(0);

        deliver("amended/bank", "wrong\n", "a", "b", "c", "d");
        lab.run(commandAfter("to keep dataset", reason)).expect(0);
        lab.run("wait amended").expect(0);
        assertThat(lab.result("amended")).isEqualTo("wrong\t1\n");
    }

    @Test
    void theAdviceOnAFileCorrectedAtOneSiteLeadsToEitherResult() throws IOException {
        deliver("uneven/bank", "mistaken\n", "a", "b", "c", "d");
        lab.run("dataset adopt uneven uneven").expect(0);
        deliver("uneven/bank", "right\n", "a");
        lab.commit("uneven", "--input uneven --job wordcount --partitions 1 --prefer a,b");
        assertThat(lab.result("uneven")).isEqualTo("mistaken\t1\n");
        String advice = adviceOn("uneven");

        deliver("uneven/bank", "mistaken\n", "a");
        assertThat(lab.run(commandAfter("to keep dataset", advice)).expect(0).out())
                .contains("held by a, b, c, d");

        deliver("uneven/bank", "right\n", "a", "b", "c", "d");
        lab.run(commandAfter("to use corrected files", advice)).expect(0);
        lab.commit("uneven-2", "--input uneven-corrected --job wordcount --partitions 1");
        assertThat(lab.result("uneven-2")).isEqualTo("right\t1\n");
        lab.run("dataset rm uneven").expect(0);
    }

    @Test
    void theAdviceOnALostUploadOrCopyOfOutputRefillsIt() throws IOException {
        Path files = lab.write("refilled", Map.of("all", "one two three\n"));
        lab.run("dataset put refilled %s", files).expect(0);
        lab.commit("refilled", "--input refilled --job wordcount --partitions 1");
        lab.run("dataset from-job refilled-counts refilled").expect(0);

        for (Map.Entry<String, String> lost :
                Map.of("refilled", "all", "refilled-counts", "part-r-00000").entrySet()) {
            String name = lost.getKey();
            String root =
                    lab.run("dataset show %s --json", name).json().get("root").getAsString();
            Files.delete(STORES.get("a").resolve(root).resolve(lost.getValue()));
            lab.commit("on-" + name, "--input %s --job sort --prefer b,c", name);
            String advice = commandAfter("run", adviceOn(name));
            assertThat(lab.run(advice.replace("DIR", "%s"), files).expect(0).out())
                    .contains("held by a, b, c, d");
        }
    }

    private static String stallReason(String id) {
        Lab.awaitUntil("job " + id + " stalls", () -> lab.status(id).state().equals("stalled"));
        return lab.status(id).reason();
    }

    private static String adviceOn(String dataset) {
        Lab.awaitUntil(
                "a site says that it lacks " + dataset,
                () -> lab.run("dataset show %s", dataset).out().contains("`quorate"));
        return lab.run("dataset show %s", dataset).out();
    }

    /** The first command that the text prints after these words, without the program's name. */
    private static String commandAfter(String words, String text) {
        Matcher command = Pattern.compile(words + "[^`]*`quorate ([^`]+)`").matcher(text);
        assertThat(command.find())
                .as("a command after '%s' in: %s", words, text)
                .isTrue();
        return command.group(1);
    }

    private static void deliver(String path, String content, String... sites) throws IOException {
        for (String site : sites) {
            Path file = STORES.get(site).resolve(path);
            Files.createDirectories(file.getParent());
            Files.writeString(file, content);
        }
    }
}
