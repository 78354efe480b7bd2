package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import com.google.protobuf.ByteString;
import io.grpc.ManagedChannel;
import io.quorate.acceptance.harness.Browser;
import io.quorate.acceptance.harness.Command;
import io.quorate.acceptance.harness.CronScript;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import io.quorate.client.Client;
import io.quorate.client.Delivered;
import io.quorate.client.DeliveryClient;
import io.quorate.client.DeliveryRequest;
import io.quorate.client.Refilled;
import io.quorate.client.SmallParts;
import io.quorate.protocol.model.Digests;
import io.quorate.protocol.wire.FileSeal;
import io.quorate.protocol.wire.Signed;
import io.quorate.transport.Channels;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import io.quorate.transport.wire.BankServiceGrpc;
import io.quorate.transport.wire.ReceiverServiceGrpc;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.GZIPOutputStream;
import java.util.zip.ZipEntry;
import java.util.zip.ZipOutputStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Forty banks deliver sealed files. Site d is a cluster on HDFS, whose machines receive them. */
@Order(15)
class SealedNightIT {
    private static final String A = "BK01DEFF";
    private static final String B = "BK02GB2L";

    /** Its quota takes three files, one of which is for the night of the forty. */
    private static final String SMALL_BANK = "BK40SESS";

    private static Lab lab;
    private static List<Path> night;

    @BeforeAll
    static void admitTheBanks() throws IOException {
        lab = Lab.shared("--cores 2 --heap 768M --rtt 10ms --site d:workers=2,store=hdfs --set deliveries.quotas."
                + SMALL_BANK + "=3M");
        lab.run("lab write-night %s --size 24M --night dirty --expected %s", lab.file("night"), lab.file("expected"))
                .expect(0);
        try (Stream<Path> files = Files.list(lab.file("night"))) {
            night = files.sorted().toList();
        }
        // The command's own wait, for the last two, covers all.
        Path shared = lab.home().resolve(FederationFile.NAME);
        FederationFile federation = FederationFile.read(shared);
        for (Path file : night.subList(2, night.size())) {
            Identity client = Identity.create(home(bankOf(file)).resolve(Identity.CLIENT_FOLDER), bankOf(file));
            federation = federation.withBank(client.member(), bankOf(file));
            federation.write(home(bankOf(file)).resolve(FederationFile.NAME));
        }
        federation.write(shared);
        for (String bank : List.of(A, B)) {
            lab.run("lab add-bank %s %s", bank, home(bank)).expect(0);
        }
    }

    @Test
    void fortyBanksDeliverThroughKillsAndALossAndTheNightIsTheGenerators() throws Exception {
        Command killed = lab.start("--home %s deliver 2027-01-04 %s --close", home(A), night.get(0));
        Lab.awaitUntil("the first file is admitted", () -> Files.exists(stored("a", "2027-01-04/parts/" + A)));
        killed.process().destroyForcibly().waitFor();
        lab.runAs(home(A), "deliver 2027-01-04 %s --close", night.get(0)).expect(0);

        lab.run("lab kill a:coordinator").expect(0);
        assertThat(deliverAll(night.subList(1, 5)))
                .allMatch(file -> file.missed().keySet().equals(Set.of("a")));
        lab.run("lab restart a").expect(0);
        lab.run("lab cut b").expect(0);
        assertThat(deliverAll(night.subList(5, 9)))
                .allMatch(file -> file.missed().keySet().equals(Set.of("b")));
        lab.run("lab heal").expect(0);
        assertRefused(lab.run("dataset adopt night-2027-01-04 --delivered 2027-01-04"), 2, bankOf(night.get(39)));

        lab.run("lab lie c --how false-seals").expect(0);
        Command outage = lab.start("lab kill d:coordinator");
        deliverAll(night.subList(9, 40));
        outage.await().expect(0);
        lab.run("lab restart d").expect(0);
        assertRefused(lab.runAs(home(A), "deliver 2027-01-03 %s", night.get(0)), 2, "duplicate");
        assertThat(lab.run("dataset adopt lied --delivered 2027-01-04")
                        .expect(0)
                        .out())
                .contains("held by a, b, d");
        assertThat(stored("c", "2027-01-04/held")).doesNotExist();
        lab.commit("lied", "--input lied --job settlement --prefer c,a");
        assertThat(lab.result("lied")).isEqualTo(Files.readString(lab.file("expected")));
        lab.run("lab heal").expect(0);
        lab.run("dataset refill c").expect(0);

        // Site c has signed for what it no longer has.
        String lost = A;
        MoreFiles.deleteRecursively(stored("c", "2027-01-04/parts/" + lost), RecursiveDeleteOption.ALLOW_INSECURE);
        assertThat(bankIn(lab.run("deliveries 2027-01-04 --json"), lost)
                        .getAsJsonObject("lacking")
                        .keySet())
                .containsExactly("c");

        lab.run("dataset adopt night-2027-01-04 --delivered 2027-01-04").expect(0);
        assertThat(lab.run("deliveries 2027-01-04").expect(0).out())
                .doesNotContain("open", "site a lacks", "site b lacks", "site c lacks");
        lab.run("lab lie c --how forge").expect(0);
        lab.commit("full", "--input night-2027-01-04 --job settlement --prefer d,c --split-size 300K");
        lab.run("lab heal").expect(0);
        assertThat(lab.result("full")).isEqualTo(Files.readString(lab.file("expected")));

        CronScript.run(lab, 0, "prepare", "2027-01-04");
        lab.runAs(home(A), "deliver 2027-01-04 %s --correction", file("late/empty.csv", ""))
                .expect(0);
        CronScript.run(lab, 0, "correct", lab.file("results"), "2027-01-04", 1, A + "/empty.csv");
        assertThat(Lab.joinParts(lab.file("results/2027-01-04-c1"))).isEqualTo(Files.readString(lab.file("expected")));
    }

    @Test
    void aBadDeliveryIsRefusedWithItsCauseAndChangesNothing() throws IOException {
        Path first = file("bad-1/day.csv", lines(A, 0, 200));
        Finished done = lab.runAs(home(A), "deliver bad %s --json", first).expect(0);
        Path acknowledgement = Path.of(done.json()
                .getAsJsonArray("files")
                .get(0)
                .getAsJsonObject()
                .get("acknowledgement")
                .getAsString());
        Path fresh = file("bad-1/fresh.csv", lines(A, 200, 10));
        Path other = file("bad-2/day.csv", lines(A, 300, 10));
        byte[] packed = gzip(lines(A, 400, 2_000));
        Path half = Files.write(lab.file("bad-1/half.csv.gz"), Arrays.copyOf(packed, packed.length / 2));

        assertRefused(lab.runAs(home(A), "deliver bad %s %s", fresh, other), 3, "--replace");
        assertRefused(lab.runAs(home(A), "deliver next %s %s", fresh, first), 2, "duplicate");
        assertRefused(lab.runAs(home(A), "deliver bad %s %s", fresh, half), 2, "cut short");
        assertRefused(lab.runAs(home(B), "deliver bad %s", fresh), 2, "line 1 is rejected: reporter is not the bank");
        assertRefused(lab.run("deliver bad %s", fresh), 2, "the role 'bank'");
        assertRefused(
                lab.runAs(home(A), "deliver bad %s", file("bad-1/x.csv", "a;b;c\n")), 2, "not in the job's format");
        assertRefused(lab.runAs(home(A), "deliver bad %s", file("bad-1/a.csv.part", "")), 2, "still being written");
        Path zip = lab.file("bad-1/day.zip");
        try (ZipOutputStream out = new ZipOutputStream(Files.newOutputStream(zip))) {
            out.putNextEntry(new ZipEntry("day.csv"));
            out.write(lines(A, 500, 10).getBytes(UTF_8));
        }
        assertThatThrownBy(() -> deliver(A, "bad", List.of(zip))).hasMessageContaining("is a zip archive");
        assertThat(stored("a", "next")).doesNotExist();
        JsonObject bank = bankIn(lab.run("deliveries bad --json"), A);
        assertThat(bank.getAsJsonArray("files")).hasSize(1);
        assertThat(bank.get("totals").toString()).isEqualTo("{\"EUR\":{\"lines\":200,\"amount\":\"25000\"}}");
        assertThat(lab.runAs(home(B), "deliveries bad").expect(0).out())
                .contains(B)
                .doesNotContain(A);

        Path offline = Files.createDirectories(lab.file("offline"));
        Files.copy(lab.home().resolve(FederationFile.NAME), offline.resolve(FederationFile.NAME));
        lab.runAs(offline, "verify %s --file %s", acknowledgement, first).expect(0);
        assertRefused(lab.runAs(offline, "verify %s --file %s", acknowledgement, other), 5, "other bytes");
    }

    @Test
    void aNightIsPreparedClosedCorrectedAndStated() throws IOException {
        lab.runAs(
                        home(A),
                        "deliver small %s %s",
                        file("small-1/day.csv", lines(A, 5_000, 1)),
                        file("small-1/slip.csv", lines(A, 5_100, 1)))
                .expect(0);
        // Its last line is the other bank's report, which would settle a payment that the other bank never made.
        Path day = Files.write(lab.file("small-1/day.csv.gz"), gzip(lines(A, 5_000, 3) + lines(B, 5_002, 1)));
        assertThat(lab.runAs(home(A), "deliver small %s --replace --close --without slip.csv", day)
                        .expect(0)
                        .err())
                .contains("line 4 is rejected");
        lab.runAs(home(B), "deliver small %s --close", file("small-2/day.csv", lines(B, 5_000, 2)))
                .expect(0);
        Path late = file("small-3/day.csv", lines(B, 5_000, 3));
        assertRefused(lab.runAs(home(B), "deliver small %s --replace", late), 3, "--correction");
        lab.run("prepare --delivered small --job settlement --stripes 1").expect(0);

        List<String> absent = night.stream().skip(2).map(SealedNightIT::bankOf).toList();
        String adopt =
                "dataset adopt small --delivered small --without-bank " + String.join(" --without-bank ", absent);
        lab.run(adopt).expect(0);
        Finished.Status job = lab.commit("small", "--input small --job settlement");
        assertThat(job.reusedMaps().values()).anyMatch(maps -> maps > 0);
        Path result = lab.get("small");
        assertThat(Lab.joinParts(result)).isEqualTo("2027-01-05,EUR," + A + "," + B + ",2,250,0,250,1,0\nREJECTED,1\n");
        assertThat(lab.run("verify %s --json", result).json().getAsJsonArray("withoutBanks"))
                .map(JsonElement::getAsString)
                .isEqualTo(absent);

        String atOnce = "--input small-at-once --job settlement --delivered ";
        assertRefused(lab.run("submit at-once " + atOnce + "small"), 2, "not closed by " + absent.get(0));
        lab.commit("at-once", atOnce + "small --without-bank " + String.join(" --without-bank ", absent));
        assertThat(lab.result("at-once")).isEqualTo(Lab.joinParts(result));
        assertRefused(lab.run("submit at-once " + atOnce + "another"), 3, "bound to other files");

        assertRefused(lab.run("dataset derive slipped --from small --put %s", late.getParent()), 2, "no unsealed file");
        assertRefused(lab.run("dataset adopt slipped quorate-deliveries/small"), 2, "--delivered");
        lab.runAs(home(B), "deliver small %s --correction --replace", late).expect(0);
        assertRefused(lab.run("deliveries small --remove"), 2, "dataset small");
        lab.run("dataset derive small-c1 --from small --correction %s", B + "/day.csv")
                .expect(0);
        lab.commit("stated", "--input small-c1 --job statements");
        Path statement = lab.file("statement");
        lab.runAs(home(A), "get stated %s --only %s", statement, "bank=" + A).expect(0);
        assertThat(Map.of(
                        "positions", "2027-01-05,EUR,-375\n",
                        "files", "day.csv~2,EUR,3,375\nday.csv~2,rejected,1,\n",
                        "rejected",
                                "day.csv~2," + lines(A, 0, 3).length()
                                        + ",reporter is not the bank that sealed the file\n"))
                .allSatisfy((folder, lines) -> assertThat(Lab.joinParts(statement.resolve("bank=" + A + "/" + folder)))
                        .isEqualTo(lines));
        assertRefused(
                lab.runAs(home(A), "get stated %s --only %s", lab.file("others"), "bank=" + B), 2, "not authorised");

        List<Path> parts = partsOf("a", "small/parts/" + B);
        List<byte[]> sound = new ArrayList<>();
        for (Path each : parts) {
            sound.add(Files.readAllBytes(each));
            byte[] rotten = Files.readAllBytes(each);
            rotten[20] ^= 1;
            Files.write(each, rotten);
        }
        lab.run(adopt).expect(0);
        lab.runAs(home(B), "deliver small %s --correction --replace", late).expect(0);
        for (int index = 0; index < parts.size(); index++) {
            assertThat(parts.get(index)).hasBinaryContent(sound.get(index));
        }
    }

    @Test
    void aRepeatSendsOnlyWhatIsMissingAndPassesOverADeadReceiver() throws IOException {
        List<Path> large = List.of(file("large/day.csv", lines(A, 100_000, 40_000)));
        assertThat(deliver(A, "large", large).get(0).missed()).isEmpty();
        List<Path> parts = partsOf("b", "large/parts/" + A);
        assertThat(parts).hasSizeGreaterThan(5);
        Object untouched = Files.getAttribute(parts.get(0), "unix:ino");
        Files.delete(parts.get(3));
        ProcessHandle receiver = lab.processes().stream()
                .filter(process -> Lab.commandLine(process).contains("/d1/receiver/"))
                .findFirst()
                .orElseThrow();
        receiver.destroyForcibly();
        Lab.awaitUntil("the receiver is dead", () -> Lab.commandLine(receiver).isBlank());
        long before = bytesFromClients();
        assertThat(deliver(A, "large", large).get(0).missed()).isEmpty();
        assertThat(parts.get(3)).exists();
        assertThat(Files.getAttribute(parts.get(0), "unix:ino")).isEqualTo(untouched);
        assertThat(bytesFromClients() - before).isLessThan(Files.size(parts.get(0)) * parts.size());
        lab.run("lab restart d").expect(0);
    }

    @Test
    void anAcknowledgedFileOutlastsTheLossOfItsSitesInTurnAndGoesWithItsNight() throws IOException {
        Path first = file("turns/day.csv", lines(A, 200_000, 5_000));
        lab.run("lab cut d").expect(0);
        assertThat(deliver(A, "turns", List.of(first)).get(0).missed()).containsOnlyKeys("d");
        lab.run("lab heal").expect(0);
        for (String site : List.of("a", "b", "c")) {
            MoreFiles.deleteRecursively(stored(site, "turns"), RecursiveDeleteOption.ALLOW_INSECURE);
            Lab.awaitUntil(
                    "site " + site + " misses the file",
                    () -> lab.run("sites").out().contains("dataset refill " + site));
            try (DeliveryClient house = DeliveryClient.open(lab.home())) {
                assertThat(house.refill("turns", site, Client.FOREVER)).isEqualTo(new Refilled(true, Optional.empty()));
            }
        }
        Lab.awaitUntil("no site misses it", () -> !lab.run("sites").out().contains("sealed file"));
        lab.run("prepare --delivered turns --job settlement --stripes 1").expect(0);
        assertThat(lab.run("deliveries turns").expect(0).out()).doesNotContain("lacks");

        // The payments that a close has listed stay sent, whatever becomes of their file.
        lab.runAs(home(A), "deliver turns --close").expect(0);
        lab.runAs(home(A), "deliver turns %s --correction --replace", file("turns-2/day.csv", lines(A, 210_000, 1)))
                .expect(0);
        assertRefused(lab.runAs(home(A), "deliver after-turns %s", first), 2, "duplicate");
        assertRefused(lab.run("deliveries turn --remove"), 2, "there is no night");
        lab.run("deliveries turns --remove").expect(0);
        Lab.awaitUntil(
                "the files are deleted",
                () -> Stream.of("a", "b", "c").noneMatch(site -> Files.exists(stored(site, "turns"))));
        assertRefused(lab.runAs(home(A), "deliver after-turns %s", first), 2, "duplicate");
        // Nor do they depend on what the stores remember.
        for (String site : List.of("a", "b", "c")) {
            MoreFiles.deleteRecursively(stored(site, ".sent/" + A), RecursiveDeleteOption.ALLOW_INSECURE);
        }
        for (Path settled : List.of(first, lab.file("turns-2/day.csv"))) {
            assertThatThrownBy(() -> deliver(A, "after-turns", List.of(settled)))
                    .hasMessageContaining("duplicate: night turns");
        }
        assertRefused(lab.run("expect --delivered turns"), 2, "was removed");
        assertRefused(lab.runAs(home(B), "deliver turns %s", file("turns-3/b.csv", lines(B, 0, 1))), 2, "was removed");
        Lab.awaitUntil(
                "the bank is told that the night is removed",
                () -> lab.runAs(home(A), "deliveries turns").err().contains("was removed"));
        assertRefused(lab.run("dataset adopt turns --delivered turns"), 2, "was removed");
    }

    @Test
    void twoMachinesOfABankDeliverTheSameFileAtOnce() throws Exception {
        Path second = lab.file("second-home");
        lab.run("lab add-bank %s %s", B, second).expect(0);
        Files.copy(
                second.resolve(FederationFile.NAME),
                home(B).resolve(FederationFile.NAME),
                StandardCopyOption.REPLACE_EXISTING);
        Path day = file("twins/day.csv", lines(B, 400_000, 10));
        ExecutorService machines = Executors.newFixedThreadPool(2);
        try (DeliveryClient one = DeliveryClient.open(home(B));
                DeliveryClient other = DeliveryClient.open(second)) {
            List<Future<List<Delivered>>> both = Stream.of(one, other)
                    .map(machine -> machines.submit(() -> machine.deliver(DeliveryRequest.of(
                            "twins", List.of(day), lab.file("twins/" + (machine == one ? "one" : "other"))))))
                    .toList();
            for (Future<List<Delivered>> each : both) {
                assertThat(each.get()).hasSize(1);
            }
            assertThat(one.closeNight("twins", Set.of(), Client.FOREVER)).isEqualTo(1);
        } finally {
            machines.shutdownNow();
        }
    }

    @Test
    void sealsOfTheSameBytesThatHaveSplitTheSitesHoldUpNeitherADeliveryNorARefill() throws IOException {
        Map.of("a", 18, "b", 19, "c", 20).forEach((site, bits) -> sealAnEmptyFileAt(site, "split.csv", 1 << bits));
        Map.of("a", 18, "b", 19, "c", 18).forEach((site, bits) -> sealAnEmptyFileAt(site, "won.csv", 1 << bits));
        deliver(A, "raced", List.of(file("raced/split.csv", ""), file("raced/won.csv", "")));
        Path atB = stored("b", "raced/held/" + A + "/won.csv");
        byte[] winner = Files.readAllBytes(stored("a", "raced/held/" + A + "/won.csv"));
        try (DeliveryClient house = DeliveryClient.open(lab.home());
                DeliveryClient bank = DeliveryClient.open(home(A))) {
            Refilled whole = new Refilled(false, Optional.empty());
            assertThat(house.refill("raced", "b", Client.FOREVER)).isEqualTo(whole);
            assertThat(stored("b", "raced/held/" + A + "/split.csv~2")).exists();
            assertThat(Files.readAllBytes(atB)).isNotEqualTo(winner);
            bank.closeNight("raced", Set.of(), Client.FOREVER);
            Lab.awaitUntil("site b knows of the close, and takes its file", () -> {
                assertThat(house.refill("raced", "b", Client.FOREVER)).isEqualTo(whole);
                return Arrays.equals(bytesOf(atB), winner);
            });
            assertThat(lab.run("deliveries raced").expect(0).out()).doesNotContain("site b lacks");
        }
    }

    private static byte[] bytesOf(Path file) {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** As a delivery would that reached no other site first. Seals with parts of different sizes differ, as two clients' do. */
    private static void sealAnEmptyFileAt(String site, String name, int partBytes) {
        FederationFile federation = FederationFile.read(lab.home().resolve(FederationFile.NAME));
        Identity bank = Identity.load(home(A).resolve(Identity.CLIENT_FOLDER));
        Signed seal = bank.signer(federation.verifier())
                .sign(FileSeal.newBuilder()
                        .setBank(A)
                        .setNight("raced")
                        .setName(name)
                        .setSerial(1)
                        .setDigest(Digests.sha256(ByteString.EMPTY))
                        .setPartBytes(partBytes)
                        .build());
        ManagedChannel channel = Channels.toSite(bank, federation.site(site));
        try {
            var unusedReceivers = BankServiceGrpc.newBlockingStub(channel).admitSeal(seal);
            var unusedJoin = ReceiverServiceGrpc.newBlockingStub(channel).joinParts(seal);
            var unusedStatement = BankServiceGrpc.newBlockingStub(channel).acknowledgeSeal(seal);
        } finally {
            channel.shutdownNow();
        }
    }

    @Test
    void aBankStaysWithinItsQuotaUntilANightIsRemoved() throws IOException {
        List<Path> files = new ArrayList<>();
        for (int number = 0; number < 4; number++) {
            files.add(file("quota/" + number + ".csv", ""));
        }
        Finished unknown = lab.run("deliveries quota").expect(0);
        assertThat(unknown.err()).contains("has delivered anything");
        assertThat(unknown.out()).isEqualToIgnoringNewLines("nothing is known of night quota");
        deliver(SMALL_BANK, "quota", files.subList(0, 2));
        assertRefused(
                lab.runAs(home(SMALL_BANK), "deliver quota-2 %s %s", files.get(2), files.get(3)), 2, "quota of 3");
        lab.run("deliveries quota --remove").expect(0);
        Lab.awaitUntil(
                "the files are deleted",
                () -> Stream.of("a", "b", "c").noneMatch(site -> Files.exists(stored(site, "quota"))));
        assertThat(deliver(SMALL_BANK, "quota-2", files.subList(2, 4))).hasSize(2);
    }

    @Test
    void aConsoleShowsWhoHasClosedWhoIsLateAndWhichSiteLacksWhichFile() throws IOException {
        try (Browser browser = new Browser();
                DeliveryClient bank = DeliveryClient.open(home(B))) {
            deliver(B, "shown", List.of(file("shown/day.csv", lines(B, 300_000, 1))));
            bank.closeNight("shown", Set.of(), Client.FOREVER);
            MoreFiles.deleteRecursively(stored("b", "shown/parts"), RecursiveDeleteOption.ALLOW_INSECURE);
            lab.run("expect --delivered shown").expect(0);
            JsonObject site = lab.describe().getAsJsonArray("sites").get(0).getAsJsonObject();
            browser.open(site.get("console").getAsString() + "/#/deliveries");
            browser.awaitText("main", "39 late, 1 in");
            browser.awaitText("main", "Site b lacks " + B + "/day.csv");
            assertThat(browser.complaints()).isEmpty();
            browser.photograph("sealed-night");
            lab.run("deliveries shown --remove").expect(0);
        }
    }

    private static long bytesFromClients() {
        return lab.describe().getAsJsonArray("clientLinks").asList().stream()
                .map(JsonElement::getAsJsonObject)
                .filter(link -> link.get("to").getAsString().equals("b"))
                .mapToLong(link -> link.get("bytes").getAsLong())
                .sum();
    }

    /** Each as its own bank, eight at a time, which then closes. */
    private static List<Delivered> deliverAll(List<Path> files) throws Exception {
        ExecutorService banks = Executors.newFixedThreadPool(8);
        try {
            List<Future<Delivered>> pending = files.stream()
                    .map(file -> banks.submit(() -> {
                        Delivered delivered = deliver(bankOf(file), "2027-01-04", List.of(file))
                                .get(0);
                        try (DeliveryClient client = DeliveryClient.open(home(bankOf(file)))) {
                            assertThat(client.closeNight("2027-01-04", Set.of(), Client.FOREVER))
                                    .isEqualTo(1);
                        }
                        return delivered;
                    }))
                    .toList();
            List<Delivered> all = new ArrayList<>();
            for (Future<Delivered> each : pending) {
                all.add(each.get());
            }
            return all;
        } finally {
            banks.shutdownNow();
        }
    }

    private static List<Delivered> deliver(String bank, String name, List<Path> files) {
        try (DeliveryClient client = DeliveryClient.open(home(bank))) {
            return client.deliver(SmallParts.of(DeliveryRequest.of(name, files, lab.file("acknowledgements"))));
        }
    }

    /** Reports of payments of 125 from A to B. */
    private static String lines(String reporter, int first, int count) {
        StringBuilder text = new StringBuilder();
        IntStream.range(first, first + count)
                .forEach(number -> text.append("%08x-0000-4000-8000-%012x,%s,%s,%s,EUR,125,2027-01-05,NEW,,,\n"
                        .formatted(number, (number * 0x9E3779B97F4A7C15L) >>> 16, reporter, A, B)));
        return text.toString();
    }

    private static byte[] gzip(String text) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (OutputStream out = new GZIPOutputStream(bytes)) {
            out.write(text.getBytes(UTF_8));
        }
        return bytes.toByteArray();
    }

    private static Path file(String path, String content) throws IOException {
        Files.createDirectories(lab.file(path).getParent());
        return Files.writeString(lab.file(path), content);
    }

    private static List<Path> partsOf(String site, String folder) throws IOException {
        try (Stream<Path> files = Files.walk(stored(site, folder))) {
            return files.filter(file -> file.getFileName().toString().matches("\\d{5}"))
                    .sorted()
                    .toList();
        }
    }

    private static Path stored(String site, String path) {
        return lab.home().resolve("sites/" + site + "/store/quorate-seals/" + path);
    }

    private static JsonObject bankIn(Finished deliveries, String bank) {
        return deliveries.expect(0).json().getAsJsonArray("banks").asList().stream()
                .map(JsonElement::getAsJsonObject)
                .filter(each -> each.get("bank").getAsString().equals(bank))
                .findFirst()
                .orElseThrow();
    }

    private static String bankOf(Path file) {
        return file.getFileName().toString().substring(0, 8);
    }

    private static Path home(String bank) {
        return lab.file("home-of-" + bank);
    }

    private static void assertRefused(Finished command, int exitCode, String cause) {
        assertThat(command.expect(exitCode).err()).contains(cause);
    }
}
