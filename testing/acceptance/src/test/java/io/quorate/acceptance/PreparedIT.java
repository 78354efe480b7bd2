package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.common.io.MoreFiles;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Nights whose maps run before the close. Each file is one map, and each site owns three of the six stripes. A test that
 * must not find another's maps has a split size of its own.
 */
@Order(14)
class PreparedIT {
    private static final String JOB = " --job settlement";
    private static final String LAYOUT = JOB + " --partitions 12";
    private static final SortedMap<String, Path> STORES = new TreeMap<>();

    /** A delivery may keep the sender's time of modification. */
    private static final FileTime LONG_AGO = FileTime.fromMillis(1_700_000_000_000L);

    private static Lab lab;
    private static String expected;
    private static List<Path> files;

    @BeforeAll
    static void generateANight() throws IOException {
        lab = Lab.shared(Labs.EMBEDDED);
        expected = lab.generate("to-prepare", "--size 8M --night dirty --seed 19");
        for (JsonElement each : lab.describe().getAsJsonArray("sites")) {
            JsonObject site = each.getAsJsonObject();
            STORES.put(
                    site.get("name").getAsString(), Path.of(site.get("storeDir").getAsString()));
        }
        String root = lab.run("dataset show to-prepare --json")
                .expect(0)
                .json()
                .get("root")
                .getAsString();
        try (Stream<Path> all = Files.walk(STORES.get("a").resolve(root))) {
            files = all.filter(Files::isRegularFile).sorted().toList();
        }
    }

    @AfterEach
    void restore() {
        Drill.restore(lab);
    }

    @Test
    void theJobAtTheCloseMapsOnlyTheLateFile() throws IOException {
        int early = files.size() - 1;
        deliver("evening", files.subList(0, 1));
        assertThat(maps(prepare("evening", LAYOUT), "new").values()).containsOnly(3);
        deliver("evening", files.subList(1, early));
        JsonObject second = prepare("evening", JOB);
        int earlier = lab.remembersDigests() ? 3 : 0;
        assertThat(maps(second, "earlier").values()).containsOnly(earlier);
        assertThat(maps(second, "new").values()).containsOnly(3 * early - earlier);
        assertThat(lab.run("sites").expect(0).out()).containsPattern("B of .*B, for 0 h \\d+ min");
        deliver("evening", files.subList(early, files.size()));
        lab.run("dataset adopt evening evening").expect(0);

        Finished.Status status = lab.commit("evening", "--input evening" + JOB);

        assertThat(lab.result("evening")).isEqualTo(expected);
        assertThat(status.reusedMaps().values()).containsOnly(3 * early);
        assertThat(status.attempts().values()).containsOnly(3 + status.reduces().total() / 2);

        Finished.Status audit = lab.commit("evening-audit", "--input evening --no-reuse" + JOB);
        assertThat(audit.reusedMaps().values()).containsOnly(0);
        assertThat(audit.resultDigest()).isEqualTo(status.resultDigest());
        assertThat(audit.counters()).isEqualTo(status.counters());
        assertThat(lab.run("submit evening-other --input evening --partitions 6" + JOB)
                        .expect(0)
                        .err())
                .contains("cannot be used", "differs in: partitions");
        assertThat(lab.commit("evening", "--input evening --no-reuse" + JOB).resultDigest())
                .isEqualTo(status.resultDigest());
    }

    /** Lines that are rejected leave next to no records, so all that an engine reads for them is input. */
    @Test
    void prepareAdoptAndSubmitReadFreshFilesOnce() throws IOException {
        String options = LAYOUT + " --split-size 70M -D max.rejected=999999";
        deliver("once", files);
        prepare("once", options);
        // The engines load their classes, which counts as reading.
        lab.run("dataset adopt once-early once").expect(0);
        lab.commit("once-early", "--input once-early" + options);
        Map<Long, Long> before = bytesReadByEngines();
        long deliveredBytes = deliverNoise("once");

        prepare("once", options);
        lab.run("dataset adopt once once").expect(0);
        lab.commit("once", "--input once" + options);

        double mostReads = lab.remembersDigests() ? 1.25 : 2.5;
        Map<Long, Long> after = bytesReadByEngines();
        assertThat(after).hasSize(STORES.size()).containsOnlyKeys(before.keySet());
        after.forEach((pid, bytes) ->
                assertThat((double) (bytes - before.get(pid)) / deliveredBytes).isBetween(1.0, mostReads));
        assertThat(lab.result("once").replaceFirst("REJECTED.*", ""))
                .isEqualTo(expected.replaceFirst("REJECTED.*", ""));
    }

    @Test
    void oneCommandPreparesAdoptsAndSubmitsAndItsRepeatReadsNothing(@TempDir Path folder) throws IOException {
        deliver("all-in-one", files);
        Path list = Files.writeString(folder.resolve("expected"), "absent.csv");
        String options = "--input all-in-one" + LAYOUT + " --split-size 71M --from all-in-one";
        lab.run("submit all-in-one " + options + " --expect " + list).expect(2);
        lab.run("dataset show all-in-one").expect(2);

        lab.commit("all-in-one", options);
        assertThat(lab.result("all-in-one")).isEqualTo(expected);
        assertThat(lab.run("explain all-in-one").expect(0).out()).contains("reused maps");

        // A late file is in no repeat, and no new job runs without it.
        rewrite("all-in-one", Path.of("late"), new byte[] {'x'});
        lab.run("submit all-in-two " + options).expect(3);
        lab.commit("all-in-one", options);
        lab.run("submit all-in-one " + options + " --expect " + list).expect(2);
        lab.run("submit all-in-one " + options + "/other").expect(3);
        lab.run("submit all-in-two " + options + " --delivered 2027-01-04").expect(2);
        lab.run("dataset rm all-in-one").expect(0);
    }

    @Test
    void checksumsThatWerePreparedCostNoReadAtTheClose() throws IOException {
        deliver("summed", files);
        long deliveredBytes = deliverNoise("summed");
        prepare("summed", LAYOUT + " --split-size 71M -D max.rejected=999999 --checksums");
        StringBuilder sums = new StringBuilder();
        for (Path file : MoreFiles.listFiles(STORES.get("a").resolve("summed"))) {
            sums.append(MoreFiles.asByteSource(file).hash(Hashing.sha256()) + "  " + file.getFileName() + "\n");
        }
        Path lists = lab.write("sums", Map.of("right", sums.toString(), "wrong", "0".repeat(64) + "  large.csv\n"));
        assertThat(lab.run("dataset adopt summed summed --expect " + lists.resolve("wrong"))
                        .expect(2)
                        .err())
                .contains("other bytes than the checksums say in large.csv");
        Map<Long, Long> before = bytesReadByEngines();

        lab.run("dataset adopt summed summed --expect " + lists.resolve("right"))
                .expect(0);

        double mostReads = lab.remembersDigests() ? 0.25 : 1.5;
        bytesReadByEngines()
                .forEach((pid, bytes) -> assertThat((double) (bytes - before.get(pid)) / deliveredBytes)
                        .isLessThan(mostReads));
    }

    /** A third each in a large file, a compressed one and small ones, all written just now. Returns their bytes. */
    private static long deliverNoise(String root) throws IOException {
        byte[] random = new byte[192 << 10];
        new Random(1).nextBytes(random);
        String lines = Base64.getMimeEncoder(1_000, new byte[] {'\n'}).encodeToString(random) + "\n";
        Map<String, String> plain = new TreeMap<>(Map.of("large.csv", lines.repeat(256)));
        IntStream.range(0, 64).forEach(index -> plain.put("small-" + index, lines.repeat(4)));
        Path folder = lab.write("noise-" + root, plain);
        try (OutputStream out = new GZIPOutputStream(Files.newOutputStream(folder.resolve("packed.gz")))) {
            out.write(lines.repeat(340).getBytes(StandardCharsets.UTF_8));
        }
        long bytes = 0;
        for (Path file : MoreFiles.listFiles(folder)) {
            bytes += Files.size(Files.setLastModifiedTime(file, FileTime.from(Instant.now())));
            for (Path store : STORES.values()) {
                Files.createLink(store.resolve(root).resolve(file.getFileName()), file);
            }
        }
        return bytes;
    }

    /** By process, as Linux counts them: from files and sockets alike. */
    private static Map<Long, Long> bytesReadByEngines() throws IOException {
        Map<Long, Long> counts = new TreeMap<>();
        for (ProcessHandle process : lab.processes()) {
            if (Lab.commandLine(process).contains("io.quorate.engine.Main")) {
                String line = Files.readAllLines(Path.of("/proc/" + process.pid() + "/io"))
                        .get(0);
                counts.put(process.pid(), Long.parseLong(line.substring("rchar: ".length())));
            }
        }
        return counts;
    }

    @Test
    void aMapThatWasPreparedWronglyLosesItsVoteAndIsNotReusedAgain() throws IOException {
        deliver("spoiled", files);
        lab.run("prepare nothing-there" + JOB).expect(2);
        lab.run("lab corrupt a --at map --count 1").expect(0);
        prepare("spoiled", LAYOUT + " --split-size 65M");
        lab.run("dataset adopt spoiled spoiled").expect(0);

        Finished.Status status = lab.commit("spoiled", "--input spoiled --split-size 65M" + JOB);

        assertThat(lab.result("spoiled")).isEqualTo(expected);
        assertThat(status.disputes()).isPositive();
        assertThat(lab.run("explain spoiled").expect(0).out()).doesNotContain("takes over");
        assertThat(lab.commit("spoiled-again", "--input spoiled --split-size 65M" + JOB)
                        .disputes())
                .isZero();
    }

    @Test
    void aFileThatIsChangedInPlaceAfterItWasPreparedIsMappedAgain() throws IOException {
        deliver("rewritten", files);
        byte[] right = Files.readAllBytes(files.get(0));
        byte[] wrong = right.clone();
        for (int index = 0; index < wrong.length; index += 100) {
            wrong[index] = '#';
        }
        rewrite("rewritten", files.get(0), wrong);
        prepare("rewritten", LAYOUT + " --split-size 66M");
        rewrite("rewritten", files.get(0), right);
        lab.run("dataset adopt rewritten rewritten").expect(0);

        Finished.Status status = lab.commit("rewritten", "--input rewritten --split-size 66M" + JOB);

        assertThat(lab.result("rewritten")).isEqualTo(expected);
        assertThat(status.reusedMaps().values()).containsOnly(3 * (files.size() - 1));
    }

    @Test
    void theThirdPreparedSiteReplacesADarkOneWithoutRunningAMap() throws IOException {
        deliver("dark", files);
        prepare("dark", LAYOUT + " --replicas 3 --split-size 67M");
        lab.run("lab cut b").expect(0);
        JsonObject repeat = prepare("dark", JOB + " --split-size 67M");
        assertThat(repeat.getAsJsonObject("others").keySet()).containsExactly("b");
        assertThat(maps(repeat, lab.remembersDigests() ? "new" : "earlier").values())
                .containsOnly(0);
        lab.run("dataset adopt dark dark").expect(0);

        Finished.Status status = lab.commit("dark", "--input dark --split-size 67M" + JOB);

        assertThat(lab.result("dark")).isEqualTo(expected);
        assertThat(sum(status.reusedMaps())).isEqualTo(2 * status.maps().total());
        assertThat(sum(status.attempts())).isEqualTo(2 * status.reduces().total());
    }

    @Test
    void aSiteThatHasLostItsOutputsJoinsAgainAndCannotStallTheJob() throws IOException {
        deliver("forgotten", files);
        String options = " --job wordcount --partitions 2 --prefer c,d";
        assertThat(maps(prepare("forgotten", options), "new"))
                .isEqualTo(Map.of("a", 0, "b", 0, "c", files.size(), "d", files.size()));
        restartWithoutOutputs("c");
        assertThat(maps(prepare("forgotten", " --job wordcount"), "new"))
                .isEqualTo(Map.of("a", 0, "b", 0, "c", files.size(), "d", lab.remembersDigests() ? 0 : files.size()));
        restartWithoutOutputs("d");
        lab.run("dataset adopt forgotten forgotten").expect(0);

        Finished.Status status = lab.commit("forgotten", "--input forgotten --job wordcount");

        assertThat(status.reusedMaps()).containsEntry("c", files.size()).containsEntry("d", 0);
        lab.commit("forgotten-audit", "--input forgotten --no-reuse" + options);
        assertThat(lab.result("forgotten")).isEqualTo(lab.result("forgotten-audit"));
    }

    @Test
    void aCorrectionOfALargeJobMapsOnlyTheChangedFile() {
        lab.generate("unprepared", "--size 260M --seed 19");
        Finished.Status base = lab.commit("unprepared", "--input unprepared" + JOB);
        assertThat(lab.commit("unprepared-repeat", "--input unprepared" + JOB)
                        .reusedMaps()
                        .values())
                .containsOnly(0);
        lab.run(
                        "dataset derive unprepared-c1 --from unprepared --put %s",
                        lab.write("addition", Map.of("addition", "\n")))
                .expect(0);

        Finished.Status corrected = lab.commit("unprepared-c1", "--input unprepared-c1" + JOB);

        assertThat(sum(corrected.reusedMaps())).isEqualTo(2 * base.maps().total());
        lab.commit("unprepared-c1-audit", "--input unprepared-c1 --no-reuse" + JOB);
        assertThat(lab.result("unprepared-c1"))
                .isEqualTo(lab.result("unprepared-c1-audit"))
                .isNotEqualTo(lab.result("unprepared"));
    }

    @Test
    void aFileInAnotherFormatIsReportedWhenItArrivesAndStopsTheNightUntilALimitLetsItThrough() throws IOException {
        // The refusal quotes these words, which must not be taken for the machine's own.
        String lines = "No space left on device;b;c;d;e;f;g;h;i;j;k\n".repeat(300);
        Path odd = lab.write("odd", Map.of("odd-bank.csv", lines)).resolve("odd-bank.csv");
        String[] objection = {"file odd-bank.csv", "300 of its 300 lines", "line 1: ", "semicolons"};
        String layout = LAYOUT + " --split-size 68M";
        deliver("odd", List.of(odd));
        assertThat(lab.run("prepare odd" + layout).expect(0).err())
                .contains(objection)
                .contains("max.rejected");
        deliver("odd", files);
        for (int call = 0; call < 2; call++) {
            assertThat(prepare("odd", layout).get("invalidFiles").toString())
                    .contains(objection)
                    .contains("\"count\":1");
        }
        assertThat(prepare("odd", JOB + " -D max.rejected=9000")
                        .get("invalidFiles")
                        .toString())
                .contains("\"count\":0");
        deliver("odd", List.of(lab.write("late", Map.of("late.csv", "\n")).resolve("late.csv")));
        lab.run("dataset adopt odd odd").expect(0);

        Finished.Status stopped =
                lab.run("submit odd --input odd --json" + JOB).expect(1).status();
        lab.run("submit odd --input odd -D max.rejected=9000" + JOB).expect(3);
        Finished.Status allowed = lab.commit("odd-2", "--input odd -D max.rejected=9000" + JOB);

        assertThat(stopped.reason()).contains(objection).contains("corrected file", "max.rejected", "new ID");
        assertThat(allowed.reusedMaps().values()).containsOnly(3 * (files.size() + 2));
        assertThat(lab.result("odd-2").replaceFirst("REJECTED.*", ""))
                .isEqualTo(expected.replaceFirst("REJECTED.*", ""));
        assertThat(allowed.crossSiteBytes()).isLessThan(256_000 + 1_000L * allowed.tasks());
        for (String command : List.of("status odd-2", "explain odd-2", "explain odd-2 --json")) {
            assertThat(lab.run(command).expect(0).out()).contains("odd-bank.csv: fields are separated by semicolons");
        }
    }

    @Test
    void theJobAfterOneThatWasStoppedReusesItsMapsUnderAnotherLimitOrOnACorrection() {
        lab.run("dataset derive stopped --from to-prepare --put %s", lab.write("stopping", Map.of("z.csv", "bad\n")))
                .expect(0);
        lab.run("dataset derive mended --from stopped --put %s", lab.write("mending", Map.of("z.csv", "")))
                .expect(0);
        String options = JOB + " --split-size 69M --separate-splits";
        Finished.Status stopped = lab.run("submit stopped --input stopped --json -D max.rejected=0" + options)
                .expect(1)
                .status();
        assertThat(stopped.reason()).contains("over max.rejected=0", "files stop the job");
        assertThat(stopped.crossSiteBytes()).isLessThan(256_000 + 1_000L * stopped.tasks());

        Finished.Status allowed = lab.commit("stopped-2", "--input stopped -D max.rejected=9000" + options);
        Finished.Status corrected = lab.commit("mended", "--input mended" + options);

        assertThat(sum(allowed.reusedMaps())).isEqualTo(2 * (files.size() + 1));
        assertThat(sum(corrected.reusedMaps())).isEqualTo(2 * files.size());
        assertThat(lab.result("mended")).isEqualTo(expected);
    }

    private static void restartWithoutOutputs(String site) throws IOException {
        lab.run("lab kill %s", site).expect(0);
        Files.deleteIfExists(lab.home().resolve("sites/%s/machines/%s1/kept".formatted(site, site)));
        Drill.restore(lab);
    }

    private static JsonObject prepare(String root, String options) {
        return lab.run("prepare %s --json" + options, root).expect(0).json();
    }

    private static Map<String, Integer> maps(JsonObject prepared, String which) {
        Map<String, Integer> counts = new TreeMap<>();
        prepared.getAsJsonObject("sites")
                .asMap()
                .forEach((site, copy) -> counts.put(
                        site,
                        copy.getAsJsonObject()
                                .getAsJsonObject("maps")
                                .get(which)
                                .getAsInt()));
        return counts;
    }

    private static int sum(Map<String, Integer> bySite) {
        return bySite.values().stream().mapToInt(Integer::intValue).sum();
    }

    private static void deliver(String root, List<Path> sources) throws IOException {
        for (Path store : STORES.values()) {
            Path folder = Files.createDirectories(store.resolve(root));
            for (Path source : sources) {
                Files.setLastModifiedTime(Files.copy(source, folder.resolve(source.getFileName())), LONG_AGO);
            }
        }
    }

    /** At every site, with the same length and the same old time. */
    private static void rewrite(String root, Path source, byte[] content) throws IOException {
        for (Path store : STORES.values()) {
            Path file = Files.write(store.resolve(root).resolve(source.getFileName()), content);
            Files.setLastModifiedTime(file, LONG_AGO);
        }
    }
}
