package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Map;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** The commands that work on all of a federation's datasets and results. */
@Order(48)
class UpkeepIT {
    private final Lab lab = Lab.shared(Labs.EMBEDDED);

    @Test
    void aWipedSiteIsRefilledByOneCommandAndWhatIsOldIsPruned() throws IOException {
        lab.put("put", Map.of("one", "b a\n", "deep/two", "a\n", "empty", ""));
        lab.run("dataset derive derived --from put --put %s", lab.write("fix", Map.of("one", "c\n")))
                .expect(0);
        for (int site = 0; site < 4; site++) {
            deliver(site);
        }
        lab.run("dataset adopt adopted inbox").expect(0);
        lab.run("lab wipe d").expect(0);
        lab.run("lab restart d --wait").expect(0);

        JsonObject first = lab.run("dataset refill d --json").expect(0).json();
        assertThat(first.get("refilled")).hasToString("[\"adopted\",\"derived\",\"put\"]");
        assertThat(store(3).resolve("inbox/bank")).hasContent("x\n");
        Files.writeString(store(3).resolve("inbox/bank"), "y\n");
        JsonObject second = lab.run("dataset refill d --json").expect(4).json();
        assertThat(second.getAsJsonObject("lacking").get("adopted").getAsString())
                .contains("deliver its files to inbox");
        assertThat(store(3).resolve("inbox/bank")).hasContent("y\n");
        deliver(3);
        lab.run("dataset refill d").expect(0);
        lab.run("dataset refill nowhere").expect(2);
        String root =
                lab.run("dataset show put --json").expect(0).json().get("root").getAsString();
        assertThat(store(3).resolve(root).resolve("deep/two")).hasContent("a\n");

        // Damage of the same length shows in no listing, so the site still calls itself a holder.
        Files.writeString(store(3).resolve(root).resolve("deep/two"), "z\n");
        lab.run("dataset refill d").expect(0);
        assertThat(store(3).resolve(root).resolve("deep/two")).hasContent("a\n");
        Files.delete(store(3).resolve(root).resolve("empty"));
        lab.run("dataset refill d").expect(0);
        assertThat(store(3).resolve(root).resolve("empty")).isEmptyFile();

        lab.commit("counted", "--input derived --job wordcount");
        JsonObject job = lab.run("jobs --json")
                .expect(0)
                .json()
                .getAsJsonArray("jobs")
                .get(0)
                .getAsJsonObject();
        assertThat(Instant.parse(job.get("endedAt").getAsString()))
                .isAfter(job.get("submittedAt").getAsString());
        assertThat(lab.run("prune --older-than 1d --remove").expect(0).out()).startsWith("nothing is older");
        assertThat(lab.run("prune --older-than 0").expect(0).out()).contains("job counted would be removed");
        JsonObject pruned =
                lab.run("prune --older-than 0 --remove --json").expect(0).json();
        assertThat(pruned.get("outputs")).hasToString("[\"counted\"]");
        assertThat(pruned.get("datasets")).hasToString("[\"adopted\",\"derived\",\"put\"]");
        assertThat(lab.run("get counted %s", lab.file("gone")).expect(2).err()).contains("was removed");
        assertThat(lab.run("prune --older-than 0 --remove").expect(0).out()).startsWith("nothing is older");
    }

    private void deliver(int site) throws IOException {
        Files.writeString(Files.createDirectories(store(site).resolve("inbox")).resolve("bank"), "x\n");
    }

    private Path store(int site) {
        return Path.of(lab.describe()
                .getAsJsonArray("sites")
                .get(site)
                .getAsJsonObject()
                .get("storeDir")
                .getAsString());
    }
}
