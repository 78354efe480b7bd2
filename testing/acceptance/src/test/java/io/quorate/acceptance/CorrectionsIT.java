package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** A night is checked for its banks, corrected by a few files, and superseded. */
@Order(11)
class CorrectionsIT {
    private static final String COUNT = " --job wordcount --partitions 1";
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
    void aCorrectionStoresOnlyItsFilesAndOutlivesItsBase() throws IOException {
        lab.put("base", Map.of("kept", "kept\n", "bank/replaced", "wrong\n", "dropped", "dropped\n"));
        Path first = lab.write("first-fix", Map.of("bank/replaced", "right\n"));
        String derive = "dataset derive fixed --from base --put %s --without dropped --json";
        lab.run("lab kill d:coordinator").expect(0);
        try {
            assertThat(strings(lab.run(derive, first).expect(0).json(), "holders"))
                    .containsExactly("a", "b", "c");
            lab.commit("audit", "--input base" + COUNT);
            lab.run("dataset rm base").expect(0);
        } finally {
            lab.run("lab restart d --wait").expect(0);
        }
        JsonObject fixed = lab.run(derive, first).expect(0).json();
        assertThat(strings(fixed, "holders")).containsExactly("a", "b", "c", "d");
        try (Stream<Path> stored =
                Files.walk(STORES.get("d").resolve(fixed.get("root").getAsString()))) {
            assertThat(stored.filter(Files::isRegularFile))
                    .singleElement()
                    .matches(file -> file.endsWith("bank/replaced"));
        }
        lab.run("dataset derive fixed --from base --put %s", first).expect(3);
        assertThat(lab.run("dataset derive other --from base --without kept")
                        .expect(2)
                        .err())
                .contains("was removed");

        lab.run("dataset derive fixed-again --from fixed --put %s", lab.write("second-fix", Map.of("new", "new\n")))
                .expect(0);
        lab.commit("fixed-again", "--input fixed-again --prefer d,a" + COUNT);
        assertThat(lab.result("fixed-again")).isEqualTo("kept\t1\nnew\t1\nright\t1\n");
        assertThat(lab.result("audit")).isEqualTo("dropped\t1\nkept\t1\nwrong\t1\n");
        assertThat(lab.run("dataset files fixed-again").expect(0).out())
                .matches("NAME.*\nbank/replaced +6 +[0-9a-f]{64}\nkept +5 .*\nnew +4 .*\n");
    }

    @Test
    void aBaseCanBeCorrectedThoughABrokenLinkWasPutBesideIt() throws IOException {
        for (Path store : STORES.values()) {
            Files.writeString(
                    Files.createDirectories(store.resolve("late-link")).resolve("bank"), "paid\n");
        }
        lab.run("dataset adopt late-link late-link").expect(0);
        try {
            for (Path store : STORES.values()) {
                Files.createSymbolicLink(store.resolve("late-link/latest"), Path.of("nowhere"));
            }
            Path fix = lab.write("late-link-fix", Map.of("new", "new\n"));
            lab.run("dataset derive late-link-fixed --from late-link --put %s", fix)
                    .expect(0);
        } finally {
            lab.run("dataset rm late-link").expect(0);
        }
    }

    @Test
    void aBaseCanBeCorrectedThoughAnUploadThatWasBoundWithItHasEnded() throws IOException {
        lab.run("lab deliver %s arriving", lab.write("arriving", Map.of("bank", "paid\n", ".late.csv.part", "la")))
                .expect(0);
        assertThat(lab.run("dataset adopt arriving arriving").expect(2).err()).contains(".late.csv.part");
        lab.run("dataset adopt arriving arriving --with-temporary-files").expect(0);
        for (Path store : STORES.values()) {
            Files.move(store.resolve("arriving/.late.csv.part"), store.resolve("arriving/late.csv"));
        }

        lab.run(
                        "dataset derive arrived --from arriving --put %s",
                        lab.write("arrived-fix", Map.of("late.csv", "late\n")))
                .expect(0);
        lab.commit("arrived", "--input arrived" + COUNT);
        assertThat(lab.result("arrived")).isEqualTo("late\t1\npaid\t1\n");
    }

    @Test
    void aChainOfCorrectionsIsRefilledAfterItsEarlierLinksWereRemoved() throws IOException {
        Map<String, String> earlier = Map.of("link-0", "zero\n", "link-1", "one\n".repeat(50_000), "link-2", "two\n");
        lab.put("link-0", Map.of("link-0", "zero\n"));
        String derive = "dataset derive %s --from %s --put %s --json";
        String root = "";
        for (int link = 1; link <= 2; link++) {
            String name = "link-" + link;
            Path folder = lab.write(name, Map.of(name, earlier.get(name)));
            String own = lab.run(derive, name, "link-" + (link - 1), folder)
                    .expect(0)
                    .json()
                    .get("root")
                    .getAsString();
            root = link == 1 ? own : root;
        }
        Path last = lab.write("link-3", Map.of("link-3", "three\n"));
        lab.run(derive, "link-3", "link-2", last).expect(0);
        earlier.keySet().forEach(name -> lab.run("dataset rm %s", name).expect(0));
        Files.delete(STORES.get("c").resolve(root).resolve("link-1"));
        Path damaged = STORES.get("d").resolve(root).resolve("link-1");
        Files.delete(damaged);
        Files.writeString(damaged, "eno\n".repeat(50_000));

        assertThat(strings(lab.run(derive, "link-3", "link-2", last).expect(0).json(), "holders"))
                .containsExactly("a", "b", "c", "d");
    }

    /** A client needs it to repeat the derive, so it must outlive the disks that are replaced in turn. */
    @Test
    void aSiteGetsBackTheManifestOfARemovedBase() throws IOException {
        lab.put("gone", Map.of("wrong", "gone's wrong\n", "kept", "gone's kept\n"));
        String digest = lab.run("dataset show gone --json")
                .expect(0)
                .json()
                .get("manifestDigest")
                .getAsString();
        lab.run("dataset derive stays --from gone --without wrong").expect(0);
        lab.run("dataset rm gone").expect(0);
        Path manifest = STORES.get("d").resolve("blobs/" + digest);
        lab.run("lab kill d:coordinator").expect(0);
        try {
            Files.delete(manifest);
        } finally {
            lab.run("lab restart d --wait").expect(0);
        }
        Lab.awaitUntil("d has the manifest again", () -> Files.exists(manifest));
    }

    @Test
    void aSiteSignsForACorrectionOnlyIfItHasTheFilesOfTheBase() throws IOException {
        lab.run("lab deliver %s changing", lab.write("changing", Map.of("one", "one\n", "two", "two\n")))
                .expect(0);
        lab.run("dataset adopt changing changing").expect(0);
        for (String site : List.of("a", "b")) {
            Path file = STORES.get(site).resolve("changing/one");
            Files.delete(file);
            Files.writeString(file, "eno\n");
        }

        assertThat(lab.run("dataset derive has-one --from changing --without two")
                        .expect(2)
                        .err())
                .contains("missing or changed in one");
        lab.run("dataset show has-one").expect(2);
        assertThat(lab.run("dataset derive has-two --from changing --without one")
                        .expect(0)
                        .out())
                .contains("held by a, b, c, d");
        lab.run("dataset rm changing").expect(0);
    }

    @Test
    void aCorrectionOfAPreparedNightMapsOnlyTheChangedFile() {
        Map<String, String> files = Map.of("one", "uno\n", "two", "dos\n", "three", "tres\n");
        lab.run("lab deliver %s rectified", lab.write("rectified", files)).expect(0);
        lab.run("prepare rectified" + COUNT).expect(0);
        lab.run("dataset adopt rectified rectified").expect(0);
        Path fix = lab.write("rectified-fix", Map.of("two", "due\n"));
        lab.run("dataset derive rectified-c1 --from rectified --put %s", fix).expect(0);

        JsonObject reused = lab.run("submit rectified-c1 --json --input rectified-c1" + COUNT)
                .expect(0)
                .json()
                .getAsJsonObject("reusedMaps");
        assertThat(reused.asMap().values().stream().map(JsonElement::getAsInt)).containsExactlyInAnyOrder(2, 2, 0, 0);
        assertThat(lab.result("rectified-c1")).isEqualTo("due\t1\ntres\t1\nuno\t1\n");
    }

    @Test
    void aNightThatLacksABankIsNotBound() {
        Map<String, String> files = Map.of("07/a.csv", "a\n", "21/a.csv", "", "33/.a.csv", "a\n");
        lab.run("lab deliver %s short", lab.write("short", files)).expect(0);
        Path lists = lab.write("lists", Map.of("all", "07/*\n21/*\n33/*\n40/*\n", "one", "07/*\n", "none", "# x\n"));

        assertThat(lab.run("dataset adopt short short --expect %s", lists.resolve("all"))
                        .expect(2)
                        .err())
                .contains("lacks 21/*, 33/*, 40/* ");
        lab.run("dataset adopt short short --expect %s", lists.resolve("none")).expect(2);
        lab.run("dataset show short").expect(2);
        lab.run("dataset adopt short short --expect %s", lists.resolve("one")).expect(0);
        assertThat(lab.run("dataset adopt short short --expect %s", lists.resolve("all"))
                        .expect(2)
                        .err())
                .contains("is bound already");
    }

    @Test
    void aFileThatWasCutShortAtEverySiteIsCaughtByItsChecksum() throws IOException {
        // Several chunks, so that the manifest's digest is not the checksum.
        String whole = "line\n".repeat(50_000);
        String list = Hashing.sha256().hashString(whole, UTF_8) + "  07/a\n21/*\n";
        Path expected = lab.write("checksums", Map.of("list", list)).resolve("list");
        String adopt = "dataset adopt summed summed --expect %s";
        lab.run("lab deliver %s summed", lab.write("cut", Map.of("07/a", whole.substring(5), "21/b", "b\n")))
                .expect(0);
        assertThat(lab.run(adopt, expected).expect(2).err()).contains("checksums say in 07/a (249995 bytes)");
        lab.run("dataset show summed").expect(2);

        for (Path store : STORES.values()) {
            Files.delete(store.resolve("summed/07/a"));
            Files.writeString(store.resolve("summed/07/a"), whole);
        }
        lab.run(adopt, expected).expect(0);
        lab.run(adopt, expected).expect(0);
    }

    @Test
    void statusAndTheReceiptSayWhichResultIsCurrent() {
        lab.put("linked", Map.of("words", "word\n"));
        String job = "--input linked" + COUNT;
        lab.run("submit second --supersedes first " + job).expect(2);
        lab.commit("first", job);
        lab.commit("second", "--supersedes first " + job);

        assertThat(lab.run("verify %s", lab.get("second")).expect(0).out()).contains("supersedes job first");
        assertThat(lab.run("status first").expect(0).out()).contains("superseded by second");
        assertThat(lab.run("submit second " + job).expect(0).err()).doesNotContain("warning");
        for (String command : List.of(
                "submit first " + job,
                "submit first --detach --json " + job,
                "wait first",
                "get first " + lab.file("superseded") + " --json",
                "dataset from-job of-first first")) {
            assertThat(lab.run(command).expect(0).err()).contains("warning: job first: superseded by second");
        }
        lab.run("submit first --supersedes second " + job).expect(3);

        lab.commit("rival", "--supersedes first " + job);
        assertThat(strings(lab.run("status second --json").expect(0).json(), "current"))
                .containsExactly("rival", "second");
        lab.commit("last", "--supersedes second --supersedes rival " + job);
        assertThat(lab.run("jobs").expect(0).out())
                .containsPattern("first .* superseded by last\n")
                .containsPattern("\nlast .* current\n");
    }

    private static List<String> strings(JsonObject document, String field) {
        return document.getAsJsonArray(field).asList().stream()
                .map(JsonElement::getAsString)
                .toList();
    }
}
