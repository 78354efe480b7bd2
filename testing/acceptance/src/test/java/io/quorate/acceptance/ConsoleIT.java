package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.gson.JsonObject;
import io.quorate.acceptance.harness.Browser;
import io.quorate.acceptance.harness.Checkout;
import io.quorate.acceptance.harness.CronScript;
import io.quorate.acceptance.harness.JobJar;
import io.quorate.acceptance.harness.Lab;
import io.quorate.acceptance.harness.Tools;
import io.quorate.acceptance.jobs.Throwing;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.regex.Pattern;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** What an operator and monitoring see of a running lab, at site a. */
@Order(109)
class ConsoleIT {
    private static final String MARKUP = "<img src=x onerror=document.title=1337>";

    private final Lab lab = Lab.shared(Labs.EMBEDDED);
    private final JsonObject site =
            lab.describe().getAsJsonArray("sites").get(0).getAsJsonObject();
    private final String console = site.get("console").getAsString();

    @AfterEach
    void leaveTheLabHealthy() {
        Drill.restore(lab);
    }

    @Test
    void anOpenPageFollowsAJobThroughACorruptionAnOutageAndAStall() throws IOException, InterruptedException {
        try (Browser browser = new Browser()) {
            Drill drill = new Drill(lab);
            browser.open(console);
            browser.awaitText("header", "4 of 4 sites up");
            browser.script("window.neverReloaded = true");

            lab.run("lab corrupt a --at map").expect(0);
            drill.startAndHold(Drill.Moment.BEFORE_LAST_VOTE, "--deadline 4h");
            browser.awaitText("#jobs", drill.id());
            browser.click(drill.id());
            browser.awaitText("#verdict", "On course");
            browser.awaitText("#timeline", "Site a voted otherwise, and is outvoted");
            browser.awaitText("#votes .row:nth-child(2)", "run again");
            assertThat(browser.text("#votes .row:nth-child(3)"))
                    .contains("Site b")
                    .doesNotContain("run again");
            assertThat(browser.script("""
                    const strip = document.querySelector('canvas.strip');
                    return strip.getContext('2d').getImageData(0, 0, strip.width, strip.height).data.some(Boolean)""")).isEqualTo(true);
            browser.photograph("corruption");

            lab.run("lab cut b").expect(0);
            browser.awaitText("#timeline", "Site b is silent");
            browser.awaitText("#votes .row:nth-child(4)", "Site c took over");
            browser.awaitText("#verdict", "The job goes on without it");
            browser.photograph("outage");

            lab.run("lab cut d").expect(0);
            browser.awaitText("#verdict h1", "Stalled");
            browser.awaitText("#verdict", "Call the operator of site b or d");
            assertThat(browser.text("#receipt")).contains("None yet");
            browser.photograph("stall");

            lab.run("lab heal").expect(0);
            drill.release().expectRightResult();
            browser.awaitText("#verdict h1", "Committed");
            assertThat(browser.text("#receipt")).contains(lab.status(drill.id()).resultDigest());
            assertThat(browser.complaints()).isEmpty();
            browser.photograph("committed");

            lab.run("lab kill a:coordinator").expect(0);
            browser.awaitText("[role=alert]", "Site a does not answer");
            browser.photograph("stale");
            lab.run("lab restart a --wait").expect(0);
            browser.awaitText("header", "Live");
            assertThat(browser.text("#verdict")).contains("Committed", "before the deadline");
            assertThat(browser.text("#votes")).contains("run again", "took over");
            assertThat(browser.text("#timeline")).contains("Site b is silent", "outvoted");

            browser.click("Federation");
            browser.awaitText("#datasets", "letters");
            browser.photograph("federation");
            browser.click("Audit trail");
            browser.awaitText("#audit", "client\tsubmitted job " + drill.id());
            assertThat(browser.script("return window.neverReloaded")).isEqualTo(true);

            Path result = lab.get(drill.id());
            Files.write(result.resolve("_RECEIPT"), get("/api/v1/jobs/" + drill.id() + "/receipt"));
            lab.run("verify %s", result).expect(0);
            assertThat(log()).containsPattern("job=" + drill.id() + " task=\\d+ machine=a1 Map \\d+ gave");
        }
    }

    @Test
    void aFailureComesFirstWithItsLogAndAJobsTextIsNeverMarkup() throws IOException {
        try (Browser browser = new Browser()) {
            lab.put("marked-up", Map.of(MARKUP, "poison\n"));
            lab.run(
                            "submit marked-up --input marked-up --prefer a,b --jar %s --class %s",
                            JobJar.PATH, Throwing.class.getName())
                    .expect(1);
            browser.open(console + "/#/jobs/marked-up");
            browser.awaitText("#verdict h1", "Failed");
            assertThat(browser.text("#verdict + #failure")).contains(MARKUP, "this line is poison", "Throwing.taste");
            assertThat(browser.script("return document.querySelectorAll('main img').length"))
                    .isEqualTo(0L);
            assertThat(browser.complaints()).isEmpty();
            browser.photograph("failure");
            assertThatThrownBy(() -> browser.script("document.body.innerHTML = arguments[0]", MARKUP))
                    .hasMessageContaining("TrustedHTML");

            browser.open(console.replace("127.0.0.1", "rebound.example") + "/api/v1/jobs");
            assertThat(browser.text("body")).contains("ask for localhost").doesNotContain("marked-up");
            assertThat(log()).containsPattern("job=marked-up task=0 machine=a1 failed on .*this line is poison");
        }
    }

    @Test
    void aNightNamesTheFilesWhoseLinesItRejected() throws IOException {
        try (Browser browser = new Browser()) {
            lab.put("semicolons", Map.of(MARKUP, "a;b;c;d;e;f;g;h;i;j;k\n"));
            lab.run("submit semicolons --input semicolons --job settlement").expect(1);
            lab.commit("semicolons-2", "--input semicolons --job settlement --stripes 3 -D max.rejected=1");

            browser.open(console + "/#/jobs/semicolons");
            browser.awaitText("#verdict", MARKUP + " is not in the job's format");
            browser.photograph("invalid-input");
            browser.open(console + "/#/jobs/semicolons-2");
            browser.awaitText("#counters", MARKUP + ": fields are separated by semicolons");
            browser.photograph("rejected-lines");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void promtoolAcceptsTheMetricsAndTheRulesNameOnlyThoseThatExist() throws IOException, InterruptedException {
        String promtool = Tools.require("the checks of metrics and alert rules", "promtool")
                .toString();
        Path rules = Checkout.ROOT.resolve("examples/monitoring/alerts.yml");
        Tools.run(new ProcessBuilder(promtool, "check", "rules", rules.toString()));
        Tools.run(new ProcessBuilder(
                promtool,
                "test",
                "rules",
                rules.resolveSibling("alerts-test.yml").toString()));

        Path banks = lab.write("alerted", Map.of("banks", "one/*\n")).resolve("banks");
        lab.run("expect inbox/alerted %s --due 2999-01-01T01:00", banks).expect(0);
        Lab.awaitUntil(
                "the site has looked at its store", () -> new String(get("/metrics"), UTF_8).contains("inbox/alerted"));
        new Drill(lab).start().expectRightResult();
        Drill drill = new Drill(lab).startAndHold(Drill.Moment.BEFORE_LAST_VOTE, "--deadline 4h");
        Path scrape = Files.write(lab.file("metrics"), get("/metrics"));
        Tools.run(new ProcessBuilder(promtool, "check", "metrics").redirectInput(scrape.toFile()));
        Pattern.compile("quorate_\\w+")
                .matcher(Lab.read(rules))
                .results()
                .forEach(name -> assertThat(Lab.read(scrape)).containsPattern("(?m)^" + name.group() + "[{ ]"));

        lab.run("cancel %s", drill.id()).expect(0);
        drill.release();
        Lab.awaitUntil(
                "the cancellation is in the audit log",
                () -> log().contains("client=client action=cancel_job job=" + drill.id()));
        Lab.awaitUntil("the job's series are gone", () -> !new String(get("/metrics"), UTF_8).contains(drill.id()));
    }

    @Test
    void theCronExampleMayRunAgainAndAgain() throws IOException, InterruptedException {
        String payment = "3f2b8c1e-9a47-4d06-b5e1-0c7d2a96f3b8,%s,BK07DEFF,BK21GB2L,EUR,125,2027-01-05,NEW,,,\n";
        Path files =
                lab.write("banks", Map.of("07", payment.formatted("BK07DEFF"), "21", payment.formatted("BK21GB2L")));
        lab.run("lab deliver %s delivered/2027-01-05", files).expect(0);
        Path expected = lab.home().resolve("expected-files");
        Files.writeString(expected, "07\n21\n33\n");
        assertThat(settleNight(2, "settle", lab.file("first"), "2027-01-05")).contains("lacks 33 ");
        Files.writeString(expected, "07\n21\n");

        assertThat(settleNight("first")).contains("is accepted");
        assertThat(settleNight("first")).isEmpty();
        lab.run("lab deliver %s delivered/2027-01-05", lab.write("after-the-close", Map.of("late", "line\n")))
                .expect(0);
        assertThat(settleNight("second")).contains("was submitted before");
        for (String results : List.of("first", "second")) {
            assertThat(Lab.joinParts(lab.file(results).resolve("2027-01-05")))
                    .isEqualTo("2027-01-05,EUR,BK07DEFF,BK21GB2L,1,125,0,125,0,0\n");
        }

        String larger = payment.replace("125", "130");
        Path corrected =
                lab.write("corrected", Map.of("07", larger.formatted("BK07DEFF"), "21", larger.formatted("BK21GB2L")));
        for (String said : List.of("is accepted", "was submitted before")) {
            assertThat(settleNight(0, "correct", lab.file("first"), "2027-01-05", 1, corrected))
                    .contains(said, "supersedes job settle-2027-01-05");
        }
        assertThat(Lab.joinParts(lab.file("first").resolve("2027-01-05-c1")))
                .isEqualTo("2027-01-05,EUR,BK07DEFF,BK21GB2L,1,130,0,130,0,0\n");
        Path nothing = Files.createDirectory(lab.file("nothing"));
        assertThat(settleNight(0, "correct", lab.file("first"), "2027-01-05", 2, nothing, "21"))
                .contains("1 file", "supersedes job settle-2027-01-05-c1");
        try (Browser browser = new Browser()) {
            browser.open(console + "/#/jobs/settle-2027-01-05");
            browser.awaitText("#standing", "Superseded by settle-2027-01-05-c2.");
            browser.open(console + "/#/jobs");
            browser.awaitText("#jobs", "The current result. It supersedes settle-2027-01-05-c1.");
            assertThat(browser.complaints()).isEmpty();
            browser.photograph("superseded");
        }
        assertCorrectsARefusedNight(payment);
    }

    /** Part of the test above, since both need the home's one list of expected files. */
    private void assertCorrectsARefusedNight(String payment) throws IOException, InterruptedException {
        Path files = lab.write(
                "misnamed",
                Map.of("07", payment.formatted("BK07DEFF"), "21", "\n", "_rest", payment.formatted("BK21GB2L")));
        lab.run("lab deliver %s delivered/2027-01-04", files).expect(0);
        assertThat(settleNight(2, "settle", lab.file("first"), "2027-01-04")).contains("_rest");

        Path renamed = lab.write("renamed", Map.of("rest", payment.formatted("BK21GB2L")));
        for (String said : List.of("is accepted", "was submitted before")) {
            assertThat(settleNight(0, "correct", lab.file("first"), "2027-01-04", 1, renamed, "_rest"))
                    .contains(said);
        }
        assertThat(Lab.joinParts(lab.file("first").resolve("2027-01-04-c1")))
                .isEqualTo("2027-01-05,EUR,BK07DEFF,BK21GB2L,1,125,0,125,0,0\nREJECTED,1\n");
    }

    private String settleNight(String results) throws IOException, InterruptedException {
        return settleNight(0, "settle", lab.file(results), "2027-01-05");
    }

    private String settleNight(int exitCode, Object... arguments) throws IOException, InterruptedException {
        return CronScript.run(lab, exitCode, arguments);
    }

    private String log() {
        return Lab.read(Path.of(site.get("logDir").getAsString(), "coordinator.log"));
    }

    private byte[] get(String path) {
        try (InputStream body = URI.create(console + path).toURL().openStream()) {
            return body.readAllBytes();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
