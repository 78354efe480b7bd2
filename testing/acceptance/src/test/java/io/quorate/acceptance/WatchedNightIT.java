package io.quorate.acceptance;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.quorate.acceptance.harness.Browser;
import io.quorate.acceptance.harness.Lab;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;

/** What the console of a site shows of a night with a late bank, a malformed file and a correction. */
@Order(108)
class WatchedNightIT {
    private static final String LINE =
            "3f2b8c1e-9a47-4d06-b5e1-0c7d2a96f3b8,BK07DEFF,BK07DEFF,BK21GB2L,EUR,125,2027-01-05,NEW,,,\n";

    private final Lab lab = Lab.shared(Labs.EMBEDDED);
    private final List<String> consoles = lab.describe().getAsJsonArray("sites").asList().stream()
            .map(site -> site.getAsJsonObject().get("console").getAsString())
            .toList();

    @Test
    void everySitesMetricsFollowEachDelivery() {
        Path banks =
                lab.write("watched", Map.of("banks", "one/*\ntwo/*\nsix/*\n")).resolve("banks");
        lab.run("expect inbox/watched %s --due 2999-01-01T01:00", banks).expect(0);
        awaitStates("awaited", "awaited", "awaited");

        deliver("first", Map.of("one/a", LINE, "two/a", LINE.replace(',', ';')));
        lab.run("prepare inbox/watched --job settlement --stripes 1").expect(0);
        lab.run("expect inbox/watched %s", banks).expect(0);
        awaitStates("in", "refused", "late");

        deliver("again", Map.of("two/a", LINE + LINE));
        lab.run("prepare inbox/watched --job settlement --stripes 1").expect(0);
        awaitStates("in", "in", "late");

        lab.run("dataset adopt watched inbox/watched").expect(0);
        Path late = deliver("late", Map.of("six/a", LINE));
        awaitStates("in", "in", "after_close");

        lab.run("dataset derive watched-c1 --from watched --put %s", late).expect(0);
        awaitStates("in", "in", "in");
    }

    @Test
    void thePageLeadsToALateDelivery() throws IOException {
        Path banks = lab.write("shown", Map.of("banks", "one/*\ntwo/*\n")).resolve("banks");
        try (Browser browser = new Browser()) {
            lab.run("lab deliver %s inbox/shown", lab.write("shown-one", Map.of("one/a", "bad\n")))
                    .expect(0);
            lab.run("prepare inbox/shown --job settlement --stripes 1").expect(0);
            lab.run("expect inbox/shown %s", banks).expect(0);
            browser.open(consoles.get(0));
            browser.awaitText("main", "Deliveries under inbox/shown: 1 refused, 1 late");
            browser.click("1 refused, 1 late");
            browser.awaitText("main", "one/a");
            browser.photograph("deliveries");

            lab.run("lab deliver %s inbox/shown", lab.write("shown-two", Map.of("one/a", LINE, "two/a", LINE)))
                    .expect(0);
            lab.run("prepare inbox/shown --job settlement --stripes 1").expect(0);
            browser.awaitText("main", "2 in.");
            assertThat(browser.complaints()).isEmpty();
        }
    }

    @Test
    void listingTheBadLinesLeavesADeliveryRefused() {
        Path banks =
                lab.write("listed-night", Map.of("banks", "one/*\ntwo/*\n")).resolve("banks");
        lab.run("lab deliver %s inbox/listed", lab.write("listed-one", Map.of("one/a", "bad\n")))
                .expect(0);
        lab.run("prepare inbox/listed --job settlement --stripes 1").expect(0);
        lab.run("dataset adopt listed-night inbox/listed").expect(0);
        lab.commit("bad-lines", "--input listed-night --job statements -D %s", "max.rejected=100%");
        lab.run("expect inbox/listed %s", banks).expect(0);
        String series = "quorate_delivery_state{expected=\"one/*\",root=\"inbox/listed\",state=";
        consoles.forEach(console -> Lab.awaitUntil(
                console + " shows the night", () -> metricsOf(console).contains(series)));

        assertThat(consoles).allMatch(console -> metricsOf(console).contains(series + "\"refused\"} 1"));
    }

    @Test
    void oneBanksManyBadFilesDoNotHideAnothers() {
        Path banks =
                lab.write("crowded-night", Map.of("banks", "one/*\ntwo/*\n")).resolve("banks");
        Map<String, String> files = new HashMap<>(Map.of("two/a", "bad\n"));
        IntStream.range(0, 24).forEach(hour -> files.put("one/" + hour, "bad\n" + hour + "\n"));
        lab.run("lab deliver %s inbox/crowded", lab.write("crowded", files)).expect(0);
        lab.run("prepare inbox/crowded --job settlement --stripes 1").expect(0);
        lab.run("expect inbox/crowded %s", banks).expect(0);

        awaitStates("inbox/crowded", Map.of("one", "refused", "two", "refused"));
    }

    @CanIgnoreReturnValue
    private Path deliver(String name, Map<String, String> files) {
        Path folder = lab.write("watched-" + name, files);
        lab.run("lab deliver %s inbox/watched", folder).expect(0);
        return folder;
    }

    private void awaitStates(String one, String two, String six) {
        awaitStates("inbox/watched", Map.of("one", one, "two", two, "six", six));
    }

    private void awaitStates(String root, Map<String, String> byBank) {
        List<String> series = byBank.entrySet().stream()
                .map(bank -> "quorate_delivery_state{expected=\"%s/*\",root=\"%s\",state=\"%s\"} 1"
                        .formatted(bank.getKey(), root, bank.getValue()))
                .toList();
        consoles.forEach(console -> Lab.awaitUntil(
                console + " shows " + series, () -> series.stream().allMatch(metricsOf(console)::contains)));
    }

    private static String metricsOf(String console) {
        try (InputStream in = URI.create(console + "/metrics").toURL().openStream()) {
            return new String(in.readAllBytes(), UTF_8);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
