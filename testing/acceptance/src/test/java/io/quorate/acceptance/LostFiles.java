package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.hash.Hashing;
import com.google.gson.JsonElement;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damaged input is repaired or set aside, and acknowledged output outlives damaged, lying and wiped holders. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
abstract class LostFiles {
    // Large enough that 1% of the intermediate data, not the floor, is the traffic bound.
    private static final String NIGHT = "--size 256M";
    private static final String SETTLE = "--input night --job settlement --prefer a,b";

    private Lab lab;
    private String expected;
    private List<Path> stores;

    abstract String labOptions();

    @BeforeAll
    void startSites() {
        lab = Lab.fresh(labOptions());
        expected = lab.generate("night", NIGHT);
        stores = lab.describe().getAsJsonArray("sites").asList().stream()
                .map(JsonElement::getAsJsonObject)
                .map(site -> Path.of(site.get("storeDir").getAsString()))
                .toList();
    }

    @AfterEach
    void heal() {
        lab.run("lab heal").expect(0);
    }

    @AfterAll
    void takeDownTheWipedSites() {
        Lab.takeDown();
    }

    @Test
    @Order(1)
    void aChangedChunkIsRepairedWithinOnePercent() {
        lab.run("lab damage a --input night").expect(0);

        settleWithinOnePercent("repaired");

        assertThat(stores.get(0).resolve("repairs")).isNotEmptyDirectory();
        assertThat(lab.run("sites").expect(0).out()).doesNotContain("does not hold");
    }

    @ParameterizedTest
    @ValueSource(strings = {"truncate", "delete"})
    @Order(2)
    void aSiteThatLostTooMuchStepsAsideUntilItIsRefilled(String how) {
        lab.run("lab damage b --input night --how " + how).expect(0);

        Finished.Status status = settleWithinOnePercent("aside-" + how);

        assertThat(status.activeSites()).containsAnyOf("c", "d");
        assertThat(lab.run("sites").expect(0).out()).contains("b: does not hold dataset night");
        lab.generate("night", NIGHT);
        assertThat(lab.run("sites").expect(0).out()).doesNotContain("does not hold");
    }

    @Test
    @Order(3)
    void getPassesOverBadHoldersAndARottenPartIsRestored() {
        lab.commit("rotten", SETTLE);
        for (String liar : List.of("a", "b")) {
            lab.run("lab lie %s --how wrong-bytes", liar).expect(0);
            assertThat(lab.result("rotten")).isEqualTo(expected);
            lab.run("lab heal").expect(0);
        }

        lab.run("lab damage a --output rotten").expect(0);

        assertThat(lab.result("rotten")).isEqualTo(expected);
        awaitTwoCopies("rotten");
    }

    @Test
    @Order(4)
    void aFullDiskNeverSignsForOutput() {
        lab.run("lab fill a --only store").expect(0);

        lab.commit("full", SETTLE);

        assertThat(hasGoodCopy(stores.get(0), "full")).isFalse();
        assertThat(goodCopies("full")).isGreaterThanOrEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"scratch", "store"})
    @Order(4)
    void anIdleSiteThatCannotRunATaskSaysWhyUntilItIsMended(String disk) {
        Lab.awaitUntil("site d is ready", () -> isReady(3));
        lab.run("lab fill d --only " + disk).expect(0);

        Lab.awaitUntil("site d is not ready", () -> !isReady(3));
        assertThat(lab.run("sites").expect(0).out())
                .containsPattern("d +not ready")
                .containsPattern("d: cannot compute: .*" + disk + ".*No space left");
        assertThat(lab.run("doctor").out()).containsPattern("machine d1 .*" + disk + ".*No space left");

        lab.run("lab heal").expect(0);
        Lab.awaitUntil("site d is ready again", () -> isReady(3));
    }

    /** By its {@code /ready}. */
    private boolean isReady(int site) {
        return lab.describe()
                .getAsJsonArray("sites")
                .get(site)
                .getAsJsonObject()
                .get("ready")
                .getAsBoolean();
    }

    @Test
    @Order(5)
    void outputSurvivesOneWipeAfterAnotherByRecomputingAndThenByRescue() {
        lab.commit("wiped", SETTLE);

        wipe("a");
        lab.run("dataset rm night").expect(0);
        wipe("b");

        assertThat(lab.result("wiped")).isEqualTo(expected);
    }

    @Test
    @Order(6)
    void aFileThatIsForgedAlikeInEveryStoreIsNeverComputedOn() throws IOException {
        byte[] delivered = "pay one\n".repeat(50_000).getBytes(UTF_8);
        byte[] forged = delivered.clone();
        // Adding CRC32C's own polynomial to any bytes leaves their CRC as it was.
        byte[] polynomial = {(byte) 0xf1, 0x76, (byte) 0xec, 0x05, 0x01};
        for (int at = 0; at < polynomial.length; at++) {
            forged[100_000 + at] ^= polynomial[at];
        }
        for (Path store : stores) {
            Files.write(Files.createDirectories(store.resolve("inbox")).resolve("bank"), delivered);
        }
        lab.run("dataset adopt forged inbox").expect(0);
        for (Path store : stores) {
            Path file = store.resolve("inbox/bank");
            FileTime time = Files.getLastModifiedTime(file);
            Files.setLastModifiedTime(Files.write(file, forged), time);
        }

        lab.run("submit forged --input forged --job wordcount --detach").expect(0);

        assertThat(Drill.awaitStall(lab, "forged")).contains("forged");
    }

    private void wipe(String site) {
        awaitTwoCopies("wiped");
        lab.run("lab wipe %s", site).expect(0);
        assertThat(lab.result("wiped")).isEqualTo(expected);
        lab.run("lab restart %s", site).expect(0);
        awaitTwoCopies("wiped");
    }

    private Finished.Status settleWithinOnePercent(String id) {
        long before = lab.linkBytes();
        Finished.Status status = lab.commit(id, SETTLE);
        assertThat(lab.linkBytes() - before).isLessThan(status.intermediateBytes() / 100);
        assertThat(lab.result(id)).isEqualTo(expected);
        return status;
    }

    private void awaitTwoCopies(String id) {
        Lab.awaitUntil("two stores have a good copy of " + id, () -> goodCopies(id) >= 2);
    }

    private long goodCopies(String id) {
        return stores.stream().filter(store -> hasGoodCopy(store, id)).count();
    }

    /** Looks at the disk itself. The settlement job's result is one part. */
    private boolean hasGoodCopy(Path store, String id) {
        var wanted = Hashing.sha256().hashString(expected, StandardCharsets.ISO_8859_1);
        try (Stream<Path> files = Files.list(store.resolve("outputs").resolve(id))) {
            for (Path file : files.toList()) {
                if (Hashing.sha256().hashBytes(Files.readAllBytes(file)).equals(wanted)) {
                    return true;
                }
            }
            return false;
        } catch (IOException absentOrJustDeleted) {
            return false;
        }
    }
}
