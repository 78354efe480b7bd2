package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.jobs.Watched;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Killing or pausing a process, or swapping a disk for an old or empty one, costs time only. */
@Order(100)
class RestartIT {
    private static final List<String> SITES = List.of("a", "b", "c", "d");
    private static final Map<String, String> FILES = Map.of("1", "x\n", "2", "z\n", "3", "y\n");
    private static final String SORTED = "x\ny\nz\n";

    private static final String NIGHT = "--size 64M";

    /** How to refill each dataset so far, since the tests share a lab. */
    private static final List<Runnable> refills = new ArrayList<>();

    private static Lab lab;

    @BeforeAll
    static void startSites() {
        lab = Lab.fresh(Labs.EMBEDDED);
    }

    @AfterEach
    void heal() {
        lab.run("lab heal").expect(0);
    }

    @AfterAll
    static void takeDownTheWipedSites() {
        Lab.takeDown();
    }

    @Test
    void aRestartedCoordinatorKeepsItsEnginesFinishedTasks() {
        startAndMap("kept");

        lab.run("lab kill a:coordinator").expect(0);
        lab.run("lab restart a:coordinator").expect(0);

        finishAt("kept", "a", "b");
        assertThat(mapsRun("kept", "a")).isEqualTo(FILES.size());
    }

    @Test
    void aKilledEngineIsReplacedAndRecomputesWhatItLost() {
        startAndMap("redone");

        lab.run("lab kill a:engine").expect(0);

        finishAt("redone", "a", "b");
        assertThat(mapsRun("redone", "a")).isEqualTo(2 * FILES.size());
    }

    @Test
    void aStandbyTakesOverFromAPausedEngine() {
        startAndMap("passed");

        lab.run("lab pause a:engine").expect(0);

        finishAt("passed", "b", "c", "d");
    }

    @Test
    void aWaitThatRunsOutAcknowledgesNoOutcomeThatTooFewStoresHold() {
        startAndMap("unsaved");
        lab.run("lab fill c --only store").expect(0);
        lab.run("lab fill d --only store").expect(0);
        Stream.of("a", "b").forEach(site -> lab.write("unsaved-watch", Map.of("open-" + site, "")));
        Lab.awaitUntil(
                "the outcome is decided", () -> lab.status("unsaved").state().equals("committed"));

        assertThat(lab.run("wait unsaved --timeout 1s").expect(4).err()).contains("not seen in the stores of 3 sites");

        lab.run("lab heal").expect(0);
        finishAt("unsaved", "a", "b");
        refillAndAwaitReady();
    }

    @Test
    void aStoppedCoordinatorTakesItsEngineWithIt() throws IOException {
        ProcessHandle coordinator = process("c", "coordinator.pid");
        ProcessHandle engine = process("c", "engine/engine.pid");

        coordinator.destroy();

        Lab.awaitUntil("both have ended", () -> hasEnded(coordinator) && hasEnded(engine));
        lab.run("lab restart c").expect(0);
    }

    @Test
    void aSiteWithAnOldDiskLearnsWhatItMissedAndVotesAgain() {
        put("old");
        lab.run("lab snapshot a").expect(0);
        Finished.Status missed = lab.commit("missed", "--input old --job sort --prefer a,b");

        lab.run("lab rollback a").expect(0);

        lab.run("submit missed --input old --job wordcount --via a").expect(3);
        lab.commit("through-a", "--input old --job sort --via a");
        // Without b there is no quorum unless a votes, and no copy of the output unless one was restored.
        Lab.awaitUntil(
                "the output has a copy beside b's", () -> holders("missed").anyMatch(site -> !site.equals("b")));
        lab.run("lab cut b").expect(0);
        assertThat(lab.commit("later", "--input old --job sort").resultDigest()).isEqualTo(missed.resultDigest());
        assertThat(lab.result("missed")).isEqualTo(SORTED);
    }

    @Test
    void jobIdsThatALiarNamedWhileADiskWasReplacedStillOutlastTheLossOfASite() {
        lab.run("lab lie d --how invent-names").expect(0);
        lab.run("lab wipe a").expect(0);
        Lab.awaitUntil("a has restored its output", () -> hasRestoredOutput("a"));
        lab.run("lab heal").expect(0);
        refillAndAwaitReady();
        put("future");

        lab.run("lab cut b").expect(0);

        lab.commit("future-1", "--input future --job sort");
    }

    @Test
    void namesAndOutputSurviveWhenEachSiteIsWipedAsSoonAsTheLastHasRestoredItsOutput() {
        String settled = lab.generate("night", NIGHT);
        refills.add(() -> lab.generate("night", NIGHT));
        assertThat(settled.length()).as("a result beyond the budget for copies").isGreaterThan(1_000_000);
        lab.commit("settled", "--input night --job settlement");
        put("doomed");
        Finished.Status first = lab.commit("survivor", "--input doomed --job sort");

        for (String site : SITES) {
            lab.run("lab wipe %s", site).expect(0);
            Lab.awaitUntil(site + " has restored its output", () -> hasRestoredOutput(site));
            assertThat(holders("survivor")).hasSizeGreaterThanOrEqualTo(2);
            assertThat(holders("settled")).hasSizeGreaterThanOrEqualTo(2);
        }
        assertThat(lab.run("lab restart d --wait").expect(0).err()).contains("needs input");
        assertThat(lab.run("sites").expect(0).out()).containsPattern("d +needs input");

        lab.run("submit survivor --input doomed --job wordcount").expect(3);
        assertThat(lab.status("survivor").resultDigest()).isEqualTo(first.resultDigest());
        assertThat(lab.result("survivor")).isEqualTo(SORTED);
        assertThat(lab.result("settled")).isEqualTo(settled);

        refillAndAwaitReady();
    }

    @Test
    void aSiteThatIsRolledBackToBeforeItWasRefilledNeedsInput() {
        put("refilled");
        refillAndAwaitReady();
        lab.run("lab wipe d").expect(0);
        Lab.awaitUntil("d is ready", () -> is("ready", "d"));
        lab.run("lab snapshot d").expect(0);
        refillAndAwaitReady();
        lab.run("lab wipe a").expect(0);
        Lab.awaitUntil("a is ready", () -> is("ready", "a"));

        lab.run("lab rollback d").expect(0);

        assertThat(lab.run("lab restart d --wait").expect(0).err()).contains("needs input");
        refillAndAwaitReady();
    }

    private static void put(String dataset) {
        lab.put(dataset, FILES);
        refills.add(() -> lab.put(dataset, FILES));
    }

    private static void refillAndAwaitReady() {
        refills.parallelStream().forEach(Runnable::run);
        Lab.awaitUntil("every site is ready", () -> SITES.stream().allMatch(site -> is("ready", site)));
    }

    /** Returns when a and b have run every map. No site can reduce yet. */
    private static void startAndMap(String id) {
        put(id);
        Path folder = lab.write(id + "-watch", Map.of("made", ""));
        lab.run(
                        "submit %s --input %s --jar %s --class %s -D %s --partitions 1 --prefer a,b --detach",
                        id, id, JobJar.PATH, Watched.class.getName(), "folder=" + folder)
                .expect(0);
        Lab.awaitUntil("the maps are agreed", () -> lab.status(id).maps().agreed() == FILES.size());
        Lab.awaitUntil("a has run the maps", () -> mapsRun(id, "a") == FILES.size());
    }

    /** Lets only these sites reduce until the job has committed, so that they must have done the work. */
    private static void finishAt(String id, String... sites) {
        Stream.of(sites).forEach(site -> lab.write(id + "-watch", Map.of("open-" + site, "")));
        lab.run("wait %s --timeout 3m", id).expect(0);
        SITES.forEach(site -> lab.write(id + "-watch", Map.of("open-" + site, "")));
        assertThat(lab.result(id)).isEqualTo(SORTED);
    }

    private static int mapsRun(String id, String site) {
        return names(lab.file(id + "-watch")).stream()
                .filter(name -> name.startsWith("mapped-" + site))
                .toList()
                .size();
    }

    private static Stream<String> holders(String id) {
        return SITES.stream()
                .filter(site -> !names(lab.home().resolve("sites/" + site + "/store/outputs/" + id))
                        .isEmpty());
    }

    private static List<String> names(Path folder) {
        return List.of(Objects.requireNonNullElse(folder.toFile().list(), new String[0]));
    }

    /** Without a refill, a site stops short of being ready from the second wipe on. */
    private static boolean hasRestoredOutput(String site) {
        return is("needsInput", site) || is("ready", site);
    }

    private static boolean is(String state, String site) {
        JsonObject status =
                lab.describe().getAsJsonArray("sites").get(SITES.indexOf(site)).getAsJsonObject();
        return status.get(state).getAsBoolean();
    }

    private static ProcessHandle process(String site, String pidFile) throws IOException {
        String pid = Files.readString(lab.home().resolve("sites/" + site + "/state/" + pidFile));
        return ProcessHandle.of(Long.parseLong(pid.strip())).orElseThrow();
    }

    /** A process that nobody has reaped still counts as alive, but has no command. */
    private static boolean hasEnded(ProcessHandle process) {
        return process.info().command().isEmpty();
    }
}
