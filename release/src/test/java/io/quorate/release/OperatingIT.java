package io.quorate.release;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.generator.Night;
import io.quorate.generator.NightKind;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operating.md word for word, from the archive, and then looks at what that has made. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class OperatingIT {
    private static final Path ARCHIVE = Path.of(System.getProperty("quorate.archive"));
    private static final List<String> SITES = List.of("north", "east", "south", "west");
    private static final List<String> CLIENTS = List.of("office", "trial", "auditor");
    private static final Map<String, Desk> DESKS = new TreeMap<>();

    @TempDir
    static Path root;

    private static byte[] answer;

    @BeforeAll
    static void followTheGuide() throws IOException {
        answer = Night.of(NightKind.ORDINARY, 16 << 20, 7).writeTo(Files.createDirectories(root.resolve("payments")));
        Map<String, String> shared = Map.of(
                "PATH", root.resolve("opt/bin") + ":/usr/bin:/bin",
                "JAVA_HOME", System.getProperty("java.home"),
                "HOME", root.toString(),
                "ARCHIVE", ARCHIVE.toString(),
                "QUORATE", root.resolve("opt").toString(),
                "QUORATE_HOME", ".",
                "MAIL", Files.createDirectory(root.resolve("mail")).toString(),
                "PAYMENTS", root.resolve("payments").toString());
        CLIENTS.forEach(client -> DESKS.put(client, new Desk(root.resolve(client), shared)));
        for (String site : SITES) {
            Map<String, String> own = new HashMap<>(shared);
            own.putAll(Map.of("SITE", site, "ADDRESS", freeAddress()));
            DESKS.put(site, new Desk(root.resolve(site), own));
        }
        for (Guide.Step step : Guide.steps(Path.of("../docs/operating.md"))) {
            partiesOf(step.who()).parallelStream()
                    .forEach(party -> DESKS.get(party).expect(0, step.commands()));
        }
    }

    @AfterAll
    static void stopTheSites() {
        SITES.parallelStream()
                .filter(DESKS::containsKey)
                .forEach(site -> DESKS.get(site).run("quorate site stop site.toml"));
    }

    @Test
    void theMainJobIsRightBeforeAndAfterAKeyIsReplaced() {
        assertThat(root.resolve("trial/result/part-r-00000")).hasBinaryContent(answer);
        assertThat(root.resolve("auditor/result/part-r-00000")).hasBinaryContent(answer);
        assertThat(root.resolve("office/result/part-r-00000")).hasBinaryContent(answer);
    }

    @Test
    void aReceiptNeedsTheRetiredKeyAndANewOneNeedsTheNewFile() throws IOException {
        Desk auditor = DESKS.get("auditor");
        auditor.expect(0, "quorate verify ../trial/result");
        auditor.expect(
                withoutNorthsKey("trial"),
                "mkdir bare; sed '/^.history/,$d' federation.toml > bare/federation.toml; quorate verify --home bare ../trial/result");
        // The revoked client was never handed the new file.
        DESKS.get("trial").expect(withoutNorthsKey("office"), "quorate verify ../office/result");
    }

    @Test
    void theSitesHoldEachClientToItsRole() {
        assertThat(DESKS.get("trial").expect(2, "quorate jobs")).contains("client trial is revoked");
        assertThat(DESKS.get("auditor").expect(2, "quorate submit mine --input night --job wordcount"))
                .contains("takes the role 'submit'");
    }

    @Test
    void privateKeysNeverTravelled() {
        DESKS.get("office").expect(1, "grep -r private_ $MAIL ../*/site.log ../*/state/engine");
    }

    @Test
    void theArchiveHasNoLabFaultsOrSource() {
        assertThat(DESKS.get("office")
                        .expect(0, "tar -tf $ARCHIVE | grep -v /examples/")
                        .lines())
                .anyMatch(name -> name.endsWith("lib/engine/quorate-engine.jar"))
                .anyMatch(name -> name.endsWith("lib/cli/lib/hadoop/hadoop-client-api.jar"))
                .anyMatch(name -> name.endsWith("lib/reference/quorate-api-javadoc.jar"))
                .anyMatch(name -> name.endsWith("lib/reference/quorate-api-sources.jar"))
                .anyMatch(name -> name.endsWith("lib/reference/quorate-client-javadoc.jar"))
                .anyMatch(name -> name.endsWith("lib/reference/quorate-client-sources.jar"))
                .noneMatch(name -> name.matches(".*(quorate-(lab|faults|check|generator).*|\\.java|pom\\.xml)"));
    }

    @Test
    void everyOptionalKeyInTheSitesFileExistsAndAWrongOneIsNamed() {
        Desk north = DESKS.get("north");
        assertThat(north.run(
                                "echo x > spark.secret; sed -E '/\"console[.]/d; s/^#([^ ])/\\1/' site.toml > all.toml; quorate site check all.toml")
                        .output())
                .contains("the site's file is valid", "the Spark master");
        assertThat(north.expect(2, "sed 's/^#cores/coers/' site.toml > wrong.toml; quorate site run wrong.toml"))
                .contains("engine.coers is not a setting");
    }

    @Test
    @Order(Order.DEFAULT + 1)
    void theDoctorNamesAStoppedSiteAndABrokenStoreAndASiteWithoutItsJournalComesBack() {
        Desk west = DESKS.get("west");
        Desk office = DESKS.get("office");
        long engine = Long.parseLong(west.expect(0, "cat state/engine/engine.pid; quorate site stop site.toml")
                .strip());
        assertThat(ProcessHandle.of(engine).flatMap(process -> process.info().commandLine()))
                .isEmpty();
        DESKS.get("east").expect(0, "mv store/drafts drafts; touch store/drafts");
        assertThat(office.expect(4, "quorate doctor")).contains("site west at", "the store of site east does not work");

        DESKS.get("east").expect(0, "rm store/drafts");
        west.expect(0, "rm -r state; quorate site run site.toml >> site.log 2>&1 &");
        office.expect(0, "quorate doctor --wait 5m");
    }

    /** The exit code of verify. On a very slow machine the others may have finished a job without north. */
    private static int withoutNorthsKey(String client) throws IOException {
        String receipt = Files.readString(root.resolve(client).resolve("result/_RECEIPT"), ISO_8859_1);
        // How protobuf writes a Signed's first field.
        return receipt.contains("\n\u0005north") ? 5 : 0;
    }

    private static List<String> partiesOf(String who) {
        return switch (who) {
            // All parties share one machine here.
            case "Every machine" -> List.of("office");
            case "Every site" -> SITES;
            default -> {
                String party = who.replaceFirst("^(Site|Client) ", "");
                assertThat(DESKS).containsKey(party);
                yield List.of(party);
            }
        };
    }

    /** On an address of its own, so that nobody else takes the port before the site does. */
    private static String freeAddress() throws IOException {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        String host = "127.254." + random.nextInt(256) + "." + random.nextInt(1, 255);
        try (ServerSocket socket = new ServerSocket(0, 1, InetAddress.getByName(host))) {
            return host + ":" + socket.getLocalPort();
        }
    }
}
