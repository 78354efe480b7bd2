package io.quorate.acceptance;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.io.MoreFiles;
import com.google.gson.JsonElement;
import io.quorate.acceptance.harness.Command;
import io.quorate.acceptance.harness.Finished;
import io.quorate.acceptance.harness.Lab;
import io.quorate.transport.FederationFile;
import io.quorate.transport.Identity;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** Providers come and go on real processes. */
@Order(100)
class ChangeOfSitesIT {
    private static final String SMALL = "--cores 1 --heap 512M";
    private static final String COUNT = "--input words --job wordcount";
    private static final List<String> COUNTS = List.of("to\t2", "be\t2", "or\t1", "not\t1");
    private static final Map<String, String> WORDS = Map.of("first", "to be\nor not\n", "second", "to be\n");

    private Lab lab;

    @Test
    void fourSitesBecomeSevenAndThenFourOthersUnderLoadAndEverythingOutlivesThat() throws IOException {
        lab = Lab.fresh(SMALL);
        lab.put("words", WORDS);
        lab.put("gone", Map.of("only", "once upon a time\n"));
        lab.commit("founders", "--input gone --job wordcount --prefer a,b");
        String digest = lab.commit("first", COUNT).resultDigest();
        Path early = lab.get("founders");
        lab.run("dataset rm gone").expect(0);
        lab.run("lab write-night %s --size 1M", lab.file("night")).expect(0);
        Path payments = MoreFiles.listFiles(lab.file("night")).stream()
                .sorted()
                .findFirst()
                .orElseThrow();
        String code = payments.getFileName().toString().substring(0, 8);
        Path bank = lab.file("bank");
        lab.run("lab add-bank %s %s", code, bank).expect(0);
        lab.runAs(bank, "deliver sealed %s --close", payments).expect(0);
        Path founding = copyOfHome("founding");
        Path busy = copyOfHome("busy");
        Path sleepy = copyOfHome("sleepy");
        assertThat(lab.run("lab retire-site a").expect(2).err()).contains("at least 4 sites");
        assertThat(lab.run("lab tolerate 2").expect(2).err()).contains("at least 7 sites");

        AtomicBoolean isOver = new AtomicBoolean();
        CompletableFuture<Set<String>> load =
                CompletableFuture.supplyAsync(() -> countUntil(isOver, busy), task -> new Thread(task).start());
        try {
            lab.run("lab lie b --how forge").expect(0);
            List.of("e", "f", "g").forEach(site -> add(site, ""));
            lab.run("lab kill c").expect(0);
            lab.run("lab tolerate 2").expect(0);
            lab.run("lab restart c").expect(0);
            assertThat(sitesSeenFrom(sleepy)).containsExactly("a", "b", "c", "d", "e", "f", "g");
            lab.runAs(bank, "deliveries sealed").expect(0);
            lab.commit("seven", COUNT);
            lab.run("lab tolerate 1").expect(0);
            List.of("b", "a", "c")
                    .forEach(site -> lab.run("lab retire-site " + site).expect(0));
            lab.run("lab kill d").expect(0);
            add("h", " --replacing d");
        } finally {
            isOver.set(true);
        }

        assertThat(load.join()).as("the digests of the counts").containsExactly(digest);
        assertThat(sitesSeenFrom(sleepy)).containsExactly("e", "f", "g", "h");
        assertThat(fingerprintIn(sleepy)).isEqualTo(fingerprintIn(lab.home()));
        lab.run("doctor --wait 60s").expect(0);
        assertThat(lab.run("lab add-site a --replacing e").expect(2).err()).contains("has had, a site a");

        lab.runAs(founding, "verify %s", early).expect(0);
        lab.runAs(sleepy.resolve("epochs/0"), "verify %s", early).expect(0);
        lab.run("verify %s", early).expect(0);
        assertThat(lab.result("founders").lines()).containsExactlyInAnyOrder("once\t1", "upon\t1", "a\t1", "time\t1");
        assertThat(lab.result("seven").lines()).containsExactlyInAnyOrderElementsOf(COUNTS);
        assertThat(lab.run("submit first " + COUNT).expect(0).err()).contains("was submitted before");
        lab.run("submit first --input words --mapper cat --reducer cat").expect(3);
        for (String look : List.of("jobs", "status founders", "explain seven", "logs first", "dataset show words")) {
            lab.run(look).expect(0);
        }
        lab.run("dataset adopt sealed --delivered sealed").expect(0);
        lab.commit("settled", "--input sealed --job statements");
        lab.runAs(bank, "get settled %s --only %s", lab.file("statement"), "bank=" + code)
                .expect(0);
        lab.commit("last", COUNT + " --prefer h");
        lab.runAs(founding, "verify %s", lab.get("last")).expect(5);
    }

    @Test
    void operatorsApproveOnTheirOwnMachinesAndAnOpenJobEndsWhileANewOneWaits() throws IOException {
        lab = Lab.fresh(SMALL + " --sites 5");
        lab.put("words", WORDS);
        Path gate = lab.file("gate");
        lab.run(
                        "submit open --input words --mapper %s --reducer cat --prefer a,e --detach",
                        "until [ -e " + gate + " ]; do sleep 0.2; done; cat")
                .expect(0);
        assertThat(site("approve", "a", "--retire z").expect(2).err()).contains("no site 'z'");
        List.of("a", "b", "c")
                .forEach(name -> site("approve", name, "--retire e").expect(0));
        site("approve", "d", "--retire a").expect(0);
        awaitRemark("a: is about to retire site e: approved by a, b, c; it takes 4");
        lab.commit("before", COUNT + " --prefer b,c");

        site("withdraw", "d", "").expect(0);
        site("approve", "d", "--retire e").expect(0);
        awaitRemark("e: is about to retire site e: new jobs and datasets wait, since job open has not ended");
        Command meanwhile = lab.start("submit meanwhile " + COUNT + " --timeout 10m --prefer e,a");
        Files.createFile(gate);
        awaitRemark("e: is about to retire site e: the epoch has ended");
        // Each has followed by itself, and has ended. The lab's file is still that of the first epoch.
        for (String name : List.of("a", "b", "c", "d")) {
            Lab.awaitUntil(
                    "site " + name + " has ended",
                    () -> lab.processes().stream()
                            .map(Lab::commandLine)
                            .noneMatch(line -> line.contains("coordinator.Main run " + configurationOf(name))));
        }
        assertThat(FederationFile.read(lab.home().resolve(FederationFile.NAME))
                        .federation()
                        .epoch())
                .isZero();
        lab.run("lab retire-site e").expect(0);

        meanwhile.await().expect(0);
        assertThat(lab.result("meanwhile").lines()).containsExactlyInAnyOrderElementsOf(COUNTS);
        assertThat(lab.result("open")).isEqualTo("or not\t\nto be\t\nto be\t\n");
        assertThat(site("run", "e", "").expect(2).err()).contains("has left the federation");
        assertThat(site("init", "a", "").expect(2).err()).contains("is not new");
        lab.run("lab wipe a").expect(0);
        lab.run("dataset refill a").expect(0);
        lab.run("doctor --wait 120s").expect(0);
    }

    private Finished site(String verb, String name, String options) {
        return lab.run(
                "site %s %s %s".formatted(verb, configurationOf(name), options).strip());
    }

    private Path configurationOf(String site) {
        return lab.home().resolve("sites").resolve(site).resolve("site.toml");
    }

    private void awaitRemark(String remark) {
        Lab.awaitUntil(remark, () -> lab.run("sites").out().contains(remark));
    }

    private void add(String site, String options) {
        lab.run("lab add-site " + site + options).expect(0);
        lab.run("dataset refill " + site).expect(0);
    }

    private Set<String> countUntil(AtomicBoolean isOver, Path home) {
        Set<String> digests = new HashSet<>();
        for (int job = 0; !isOver.get(); job++) {
            digests.add(lab.runAs(home, "submit count-" + job + " --json --timeout 10m " + COUNT)
                    .expect(0)
                    .status()
                    .resultDigest());
        }
        return digests;
    }

    private List<String> sitesSeenFrom(Path home) {
        return lab.runAs(home, "sites --json").expect(0).json().getAsJsonArray("sites").asList().stream()
                .map(JsonElement::getAsJsonObject)
                .map(site -> site.get("name").getAsString())
                .toList();
    }

    private static String fingerprintIn(Path home) {
        return FederationFile.read(home.resolve(FederationFile.NAME)).fingerprint();
    }

    private Path copyOfHome(String name) throws IOException {
        Path home = lab.file(name);
        Path keys = Path.of(Identity.CLIENT_FOLDER, Identity.FILE);
        Files.createDirectories(home.resolve(keys).getParent());
        for (Path file : List.of(keys, Path.of(FederationFile.NAME))) {
            Files.copy(lab.home().resolve(file), home.resolve(file));
        }
        return home;
    }
}
