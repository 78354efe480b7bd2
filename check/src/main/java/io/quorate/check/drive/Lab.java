package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Splitter;
import com.google.common.hash.Hashing;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.record.Event.Census;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Order;
import io.quorate.check.record.Event.Struck;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;

/** Gives the lab orders, and looks at what lies outside the nodes: links, stores and taps. */
final class Lab {
    private final Session session;
    private final Map<String, Path> stores = new TreeMap<>();

    Lab(Session session) {
        this.session = session;
        each(status(), "sites").forEach(site -> stores.put(text(site, "name"), Path.of(text(site, "storeDir"))));
    }

    boolean strike(String command) {
        return order("lab " + command, true);
    }

    boolean tend(String command) {
        return order("lab " + command, false);
    }

    /** Ends all faults, and says whether every site came back. */
    boolean heal(List<String> touched) {
        tend("heal");
        Parallel.forEach(touched, touched.size(), site -> tend("restart " + site));
        long deadline = System.currentTimeMillis() + session.patience().toMillis();
        long startMillis = System.currentTimeMillis();
        List<String> behind;
        do {
            behind = each(status(), "sites")
                    .filter(site -> !site.get("ready").getAsBoolean())
                    .map(site -> text(site, "name"))
                    .toList();
        } while (!behind.isEmpty() && System.currentTimeMillis() < deadline);
        session.recorder()
                .add(new Order(
                        Order.AWAIT_READY,
                        false,
                        startMillis,
                        System.currentTimeMillis(),
                        behind.isEmpty() ? 0 : 4,
                        behind.isEmpty() ? "" : "not ready: " + behind));
        return behind.isEmpty();
    }

    /** As an operator would once a machine is mended. */
    void releaseMachines() {
        JsonObject report = run("sites --json").reply();
        if (report != null && report.has("sites")) {
            each(report, "sites")
                    .forEach(site -> each(site, "machines")
                            .filter(machine -> machine.get("quarantined").getAsBoolean())
                            .forEach(machine -> order(
                                    "sites release " + text(machine, "name") + " --site " + text(site, "name"),
                                    false)));
        }
    }

    long linkBytes() {
        return each(status(), "links")
                .mapToLong(link -> link.get("bytes").getAsLong())
                .sum();
    }

    /** Records the stores' copies of all acknowledged output, once there are f+1 of each or patience has run out. */
    boolean awaitCopies() {
        long startMillis = System.currentTimeMillis();
        Map<String, Map<String, List<String>>> holders = new TreeMap<>();
        List<Job> lacking = new ArrayList<>(session.ledger().jobs(Job::isCommitted));
        while (true) {
            lacking.forEach(job -> holders.put(job.id(), copies(job.id())));
            lacking.removeIf(job -> !holders.get(job.id()).isEmpty()
                    && holders.get(job.id()).values().stream().allMatch(sites -> sites.size() > session.faults()));
            long now = System.currentTimeMillis();
            if (lacking.isEmpty() || now > startMillis + session.patience().toMillis()) {
                session.recorder().add(new Census(now, holders));
                return lacking.isEmpty();
            }
            sleepUninterruptibly(Duration.ofSeconds(1));
        }
    }

    /** The sites that hold a good copy of some part of this job. */
    List<String> holders(String id) {
        return copies(id).values().stream().flatMap(List::stream).distinct().toList();
    }

    void recordTapsAndInjections() throws IOException {
        Map<String, Integer> counts = new TreeMap<>();
        for (JsonObject site : each(status(), "sites").toList()) {
            session.recorder().add(TapSearch.search(text(site, "name"), Path.of(text(site, "tap"))));
            each(site, "injections").forEach(injection -> counts.merge(text(injection, "kind"), 1, Integer::sum));
        }
        session.recorder().add(new Struck(counts));
    }

    /** Parts lie at outputs/JOB/PART-SHA256-NONCE. One whose bytes belie its name is no copy. */
    private Map<String, List<String>> copies(String id) {
        Map<String, List<String>> holders = new TreeMap<>();
        stores.forEach((site, store) -> {
            try (Stream<Path> files = Files.list(store.resolve("outputs").resolve(id))) {
                for (Path file : files.toList()) {
                    List<String> name =
                            Splitter.on('-').splitToList(file.getFileName().toString());
                    String sha256 =
                            Hashing.sha256().hashBytes(Files.readAllBytes(file)).toString();
                    if (name.size() == 3 && name.get(1).equals(sha256)) {
                        List<String> sites =
                                holders.computeIfAbsent(name.get(0) + "-" + sha256, part -> new ArrayList<>());
                        if (!sites.contains(site)) {
                            sites.add(site);
                        }
                    }
                }
            } catch (NoSuchFileException absent) {
                // The site holds nothing of this job, or is tidying up and will be looked at again.
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
        return holders;
    }

    private boolean order(String command, boolean isFault) {
        CommandLine.Result result = run(command);
        session.recorder()
                .add(new Order(
                        command, isFault, result.startMillis(), result.endMillis(), result.exit(), result.errors()));
        return result.exit() == 0;
    }

    private JsonObject status() {
        CommandLine.Result result = run("lab status --json");
        if (result.exit() != 0) {
            throw new IllegalStateException("lab status failed: " + result.errors());
        }
        return result.reply();
    }

    private CommandLine.Result run(String command) {
        return session.commandLine().run(Splitter.on(' ').splitToList(command), session.patience(), Ending.HUNG);
    }

    private static Stream<JsonObject> each(JsonObject parent, String field) {
        return parent.has(field)
                ? parent.getAsJsonArray(field).asList().stream().map(JsonElement::getAsJsonObject)
                : Stream.empty();
    }

    private static String text(JsonObject parent, String field) {
        return parent.get(field).getAsString();
    }
}
