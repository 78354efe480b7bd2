package io.quorate.client;

import static io.quorate.client.QuorateException.Kind.NO_ANSWER;
import static io.quorate.client.QuorateException.Kind.REFUSED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Splitter;
import io.quorate.protocol.model.Manifests;
import io.quorate.protocol.wire.Kept;
import io.quorate.protocol.wire.ManifestFile;
import io.quorate.protocol.wire.PreparationProgress;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a call says while it waits, and what {@code adopt} makes of files that change meanwhile. */
class WaitingTest extends WithFakeSites {
    private static final Patience BRISK =
            new Patience(Duration.ofSeconds(4), Duration.ofSeconds(4), Duration.ofMillis(50), Duration.ofSeconds(1));

    private final List<String> lines = new CopyOnWriteArrayList<>();

    @ParameterizedTest
    @CsvSource({
        "x1, 'unlike sites a, b, it lacks y'",
        "x1 y1, 'unlike sites a, b, it has other bytes in y'",
        "x1 y3, 'unlike sites a, b, it has other bytes in y'",
        "x1 t2, 'unlike sites a, b, it lacks y; has in addition t'",
        "'', no such folder"
    })
    void adoptSaysWhatItWaitsForAndNoticesWhenThatIsMended(String atC, String reason) throws InterruptedException {
        CompletableFuture<Holding> adoption = adoptWithDDark("x1 y2", atC);
        assertThat(lines).contains("dataset second waits for site c: " + reason);

        deliver("x1 y2", "c");
        assertThat(Sites.join(adoption).holders()).containsExactly("a", "b", "c");
        assertThat(lines).filteredOn(line -> line.contains("site d")).hasSize(1);
        assertThat(federation.site("a").hashings).hasValue(1);
    }

    @Test
    void aFileThatReachedOneSiteFirstIsBoundOnceItReachesTheOthers() throws InterruptedException {
        CompletableFuture<Holding> adoption = adoptWithDDark("x1", "x1 y2");
        deliver("x1 y2", "a", "b");
        assertThat(Sites.join(adoption).dataset().files()).isEqualTo(2);
    }

    /** In each case a, b and c come to agree, on a night that may lack a file or a part of one. */
    @ParameterizedTest
    @CsvSource({
        "x1 y2, x1, x1, fewer files than when this began",
        "x1, x1 y2, x1, fewer files than when this began",
        "x1 y2, x1, x1 y2 z0, a copy that no site had",
        "x1 y2, x1 y0, x1 y0, gone or shorter",
        "x1 y2, x1 z2, x1 z2, gone or shorter"
    })
    void waitingNeverBindsWhatSitesAgreeOnInTheMiddleOfADelivery(String atAAndB, String atC, String later, String why)
            throws InterruptedException {
        CompletableFuture<Holding> adoption = adoptWithDDark(atAAndB, atC);
        deliver(later, "a", "b", "c");
        assertFails(REFUSED, why, () -> Sites.join(adoption));
        assertThat(federation.register).doesNotContainKey("dataset/second");
    }

    @Test
    void theTimeoutNamesEveryCause() {
        deliver("x1 y2", "a", "b");
        deliver("x1", "c");
        federation.site("d").dark = true;
        assertFails(
                NO_ANSWER,
                "site c: unlike sites a, b, it lacks y; site d: does not answer",
                () -> federation.client().adopt("second", "inbox", Duration.ofSeconds(5)));
    }

    @Test
    void aSiteThatIsLeftHashingIsNotSaidToBeDark() {
        deliver("x1", "a", "b", "c", "d");
        federation.site("d").hashed = new CompletableFuture<>();
        assertThat(federation.client().hash("inbox", AMPLE).others()).containsEntry("d", "still hashing");
        assertThat(federation.client().adopt("second", "inbox", AMPLE).others()).containsEntry("d", "still hashing");
    }

    @Test
    void aSiteThatIsLeftPreparingIsToldToGoOnUnlessTheCallRanOutOfTime() {
        deliver("x1", "a", "b", "c", "d");
        federation.site("d").hashed = new CompletableFuture<>();
        JobRequest request = request("any").stripes(1);

        Client impatient = federation.client(new Patience(AMPLE, AMPLE, Duration.ofMillis(300), AMPLE));
        assertThat(impatient
                        .prepare("inbox", request, Duration.ofSeconds(5))
                        .hashing()
                        .others())
                .containsOnlyKeys("d");
        assertThat(federation.site("d").letGoOn).isEmpty();

        assertThat(federation
                        .client()
                        .prepare("inbox", request, AMPLE)
                        .hashing()
                        .others())
                .containsEntry("d", "still hashing and mapping");
        assertThat(federation.site("d").letGoOn).containsExactly("inbox");
        assertThat(federation.site("a").letGoOn).isEmpty();
    }

    @Test
    void aPreparationDoesNotWaitForTheLastListingIfTheOthersAreAlike() {
        deliver("x1", "a", "b", "c", "d");
        federation.site("d").isListing = true;

        Duration forEver = Duration.ofDays(1);
        Client patient = federation.client(new Patience(AMPLE, AMPLE, forEver, AMPLE));
        CompletableFuture<PreparedInput> prepared =
                start(unused -> patient.prepare("inbox", request("any").stripes(1), forEver));

        assertThat(prepared).succeedsWithin(AMPLE);
        assertThat(prepared.join().hashing().others()).isEmpty();
    }

    @Test
    void aSiteThatIsPreparingTheFolderSaysHowFarItIs() throws InterruptedException {
        deliver("x1", "a", "b", "c", "d");
        CompletableFuture<Boolean> hashed = new CompletableFuture<>();
        federation.site("c").hashed = hashed;
        federation.site("d").hashed = hashed;
        federation.site("d").kept = Kept.newBuilder()
                .setPreparing(PreparationProgress.newBuilder().putTenthsByRoot("inbox", 3))
                .build();

        CompletableFuture<Hashing> hashing = start(client -> client.hash("inbox", AMPLE));
        awaitLine("waits for site d: still hashing (30% mapped)");
        hashed.complete(true);

        assertThat(hashing.join().others()).isEmpty();
    }

    @Test
    void aLiarThatChangesItsCopyNeitherGetsOthersBlamedNorEndsTheWait() throws InterruptedException {
        deliver("x1 invented9", "a");
        deliver("x1", "b", "c", "d");
        CompletableFuture<Boolean> atC = new CompletableFuture<>();
        federation.site("c").hashed = atC;
        federation.site("d").hashed = new CompletableFuture<>();
        CompletableFuture<Holding> adoption = start(client -> client.adopt("second", "inbox", AMPLE));
        awaitLine("waits for sites c, d: still hashing");
        assertThat(lines).noneMatch(line -> line.contains("invented"));

        deliver("x1", "a");
        atC.complete(true);
        awaitLine("site a: has fewer files");
        Thread.sleep(BRISK.answer().toMillis());
        federation.site("d").hashed.complete(true);
        assertThat(Sites.join(adoption).holders()).containsExactly("b", "c", "d");
    }

    @ParameterizedTest
    @ValueSource(strings = {"put", "hash", "from-job", "rm", "list", "submit", "get", "cancel"})
    void everyCallNamesTheSitesThatItWaitsFor(String call) throws InterruptedException {
        federation.commit("job", "first", "other");
        List.of("a", "b").forEach(site -> federation.site(site).dark = true);
        federation.site("c").dark = List.of("rm", "submit", "cancel").contains(call);
        federation.site("d").dark = federation.site("c").dark;
        deliver("x1", "c", "d");
        var unused = start(client -> {
            switch (call) {
                case "put" -> client.put("second", input, AMPLE);
                case "hash" -> client.hash("inbox", AMPLE);
                case "from-job" -> client.datasetFromJob("second", "job", folder.resolve("through"), AMPLE);
                case "rm" -> client.remove("night");
                case "list" -> client.datasets();
                case "submit" -> client.submit(request("other"), AMPLE);
                case "get" -> client.get("job", folder.resolve("result"));
                default -> client.cancel("job");
            }
            return call;
        });
        awaitLine("waits for sites a, b");
    }

    private CompletableFuture<Holding> adoptWithDDark(String atAAndB, String atC) throws InterruptedException {
        deliver(atAAndB, "a", "b");
        deliver(atC, "c");
        federation.site("d").dark = true;
        federation.site("a").hashings.set(0);
        CompletableFuture<Holding> adoption = start(client -> client.adopt("second", "inbox", AMPLE));
        awaitLine("dataset second waits for site d: does not answer");
        awaitLine(atC.isEmpty() ? "site c: no such" : "site c: unlike");
        return adoption;
    }

    private <T> CompletableFuture<T> start(Function<Client, T> call) {
        Client client = federation.client(BRISK);
        client.onWait(lines::add);
        return CompletableFuture.supplyAsync(() -> call.apply(client), work -> new Thread(work).start());
    }

    private void awaitLine(String words) throws InterruptedException {
        while (lines.stream().noneMatch(line -> line.contains(words))) {
            Thread.sleep(20);
        }
    }

    /** Each file is a name and a length of one digit, such as {@code x1}. */
    private void deliver(String files, String... sites) {
        List<ManifestFile> listed = Splitter.on(' ')
                .omitEmptyStrings()
                .splitToStream(files)
                .map(file -> ManifestFile.newBuilder()
                        .setPath(file.substring(0, file.length() - 1))
                        .setLengthBytes(Long.parseLong(file.substring(file.length() - 1)))
                        .build())
                .toList();
        if (!listed.isEmpty()) {
            List.of(sites).forEach(site -> federation.site(site).roots.put("inbox", Manifests.of(listed)));
        }
    }
}
