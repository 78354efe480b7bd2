package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.parallel.ExecutionMode.CONCURRENT;

import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Execution;

/** Where datasets come from and where output goes, as a user sees it. */
@Order(11)
class DatasetsIT {
    private static Lab lab;

    @BeforeAll
    static void start() {
        lab = Lab.shared(Labs.EMBEDDED);
    }

    @Test
    @Execution(CONCURRENT)
    void aJobsOutputIsTheNextJobsInput() {
        lab.put("unsorted", Map.of("all", "b\nc\na\nb\n"));
        lab.commit("first-link", "--input unsorted --job sort --partitions 3");
        lab.run("dataset from-job sorted first-link").expect(0);
        lab.commit("second-link", "--input sorted --job wordcount --partitions 1");
        assertThat(lab.result("second-link")).isEqualTo("a\t1\nb\t2\nc\t1\n");

        lab.run("output rm first-link").expect(0);
        lab.run("dataset from-job sorted first-link").expect(0);
        assertThat(lab.run("dataset from-job unsorted first-link").expect(2).err())
                .contains("was removed");
    }

    @Test
    @Execution(CONCURRENT)
    void removedOutputIsGoneEverywhereAndItsIdStaysBound() {
        lab.put("ephemeral", Map.of("all", "b\na\n"));
        String digest = lab.commit("spent", "--input ephemeral --job sort").resultDigest();
        Path fetched = lab.get("spent");
        lab.run("output rm spent").expect(0);

        List<Path> outputs = lab.describe().getAsJsonArray("sites").asList().stream()
                .map(site -> Path.of(site.getAsJsonObject().get("storeDir").getAsString(), "outputs", "spent"))
                .toList();
        Lab.awaitUntil("no site has the output", () -> outputs.stream().noneMatch(Files::exists));
        assertThat(lab.run("get spent %s", lab.file("spent")).expect(2).err()).contains("was removed");
        assertThat(lab.commit("spent", "--input ephemeral --job sort").resultDigest())
                .isEqualTo(digest);
        lab.run("submit spent --input ephemeral --job wordcount").expect(3);
        lab.run("verify %s", fetched).expect(0);
    }

    @Test
    @Execution(CONCURRENT)
    void filesAreHashedOnceAndASiteWhoseCopyDiffersIsToldWhich() throws IOException {
        Map<String, Path> inboxes = new TreeMap<>();
        for (JsonElement each : lab.describe().getAsJsonArray("sites")) {
            JsonObject site = each.getAsJsonObject();
            Path inbox = Path.of(site.get("storeDir").getAsString(), "inbox", "day");
            inboxes.put(site.get("name").getAsString(), inbox);
            deliver(inbox.resolve("morning"), "early early\n");
            deliver(inbox.resolve("noon"), "wrong\n");
        }
        lab.run("dataset hash inbox/day").expect(0);
        for (String site : List.of("a", "b", "c")) {
            deliver(inboxes.get(site).resolve("noon"), "right\n");
        }
        JsonObject sites =
                lab.run("dataset hash inbox/day --json").expect(0).json().getAsJsonObject("sites");
        assertThat(sites.getAsJsonObject("a").get("readBytes").getAsLong())
                .isEqualTo((lab.remembersDigests() ? "right\n" : "early early\nright\n").length());

        assertThat(lab.run("dataset adopt day inbox/day").expect(0).err())
                .containsPattern("site d .*has other bytes in noon");
        Lab.awaitUntil(
                "site d knows which file differs",
                () -> lab.run("dataset show day").out().contains("missing or changed in noon"));
        lab.commit("day", "--input day --job wordcount --partitions 1 --prefer d,a");
        assertThat(lab.result("day")).isEqualTo("early\t2\nright\t1\n");

        deliver(inboxes.get("d").resolve("noon"), "right\n");
        assertThat(lab.run("dataset adopt day inbox/day").expect(0).out()).contains("held by a, b, c, d");
    }

    /** With the sender's time of modification, as rsync leaves it. */
    private static void deliver(Path file, String content) throws IOException {
        Files.createDirectories(file.getParent());
        Files.deleteIfExists(file);
        Files.setLastModifiedTime(Files.writeString(file, content), FileTime.fromMillis(0));
    }
}
