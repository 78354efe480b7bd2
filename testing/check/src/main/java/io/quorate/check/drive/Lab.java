package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.common.base.Splitter;
import com.google.common.collect.Lists;
import com.google.common.collect.Maps;
import com.google.gson.JsonElement;
import com.google.gson.JsonObject;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.record.Event.Census;
import io.quorate.check.record.Event.Ending;
import io.quorate.check.record.Event.Order;
import io.quorate.check.record.Event.Remains;
import io.quorate.check.record.Event.Struck;
import java.io.File;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Gives the lab orders, and looks at what lies outside the nodes: links, stores and taps. */
final class Lab {
    /** Far longer than any of the checker's jobs takes to reach its statements. */
    private static final long STATEMENT_MILLIS = 60_000;

    private static final Pattern LOSES_INPUT = Pattern.compile("(?:wipe|rollback|damage) ([a-z]+)");

    private final Session session;
    private final Runnable refill;
    private final Set<String> hasLostInput = ConcurrentHashMap.newKeySet();
    private final Map<String, URI> stores = new TreeMap<>();

    /** @param refill sends every live dataset again */
    Lab(Session session, Runnable refill) {
        this.session = session;
        this.refill = refill;
        findStores();
    }

    boolean strike(String command) {
        Matcher loss = LOSES_INPUT.matcher(command);
        if (loss.lookingAt() && (command.contains("--input") || !command.startsWith("damage"))) {
            hasLostInput.add(loss.group(1));
        }
        return order("lab " + command, true);
    }

    boolean tend(String command) {
        return order("lab " + command, false);
    }

    /**
     * Ends all faults, and says whether every site became ready. A site that has just lost input must get as far as
     * {@code needs input} by itself, and be ready after the refill.
     */
    boolean heal(List<String> touched) {
        tend("heal");
        Parallel.forEach(touched, touched.size(), site -> tend("restart " + site));
        if (!hasLostInput.isEmpty()) {
            Set<String> mayNeedInput = Set.copyOf(hasLostInput);
            hasLostInput.clear();
            if (!awaitReady(mayNeedInput)) {
                return false;
            }
            refill.run();
        }
        return awaitReady(Set.of());
    }

    boolean awaitReady(Set<String> mayNeedInput) {
        long deadline = System.currentTimeMillis() + session.patience().toMillis();
        long startMillis = System.currentTimeMillis();
        List<String> behind;
        do {
            behind = each(status(), "sites")
                    .filter(site -> !site.get("ready").getAsBoolean()
                            && !(site.get("needsInput").getAsBoolean() && mayNeedInput.contains(text(site, "name"))))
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

    boolean refill(String site) {
        return order(Order.REFILL + site, false);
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

    /** Waits until the site has withheld a statement on this job, and notes whether it did. */
    void awaitWithheldStatement(String site, String id) {
        long startMillis = System.currentTimeMillis();
        boolean withheld;
        do {
            withheld = each(status(), "sites")
                    .flatMap(each -> each(each, "injections"))
                    .anyMatch(lie -> text(lie, "by").equals(site)
                            && text(lie, "detail").startsWith("withheld statements on job " + id + " "));
        } while (!withheld && System.currentTimeMillis() < startMillis + STATEMENT_MILLIS);
        String what = "await a withheld statement on " + id;
        session.recorder().add(new Order(what, false, startMillis, System.currentTimeMillis(), withheld ? 0 : 4, ""));
    }

    /** Where the lab keeps a site's private keys. */
    Path identityOf(String site) {
        return folderOf(site).resolve("identity/identity.toml");
    }

    Path scratchOf(String site) {
        return folderOf(site).resolve("machines");
    }

    private Path folderOf(String site) {
        return session.commandLine().home().resolve("sites").resolve(site);
    }

    /** The site's coordinator must be down. Its store stays. Says whether there was a journal. */
    boolean deleteJournal(String site) {
        long startMillis = System.currentTimeMillis();
        File[] files =
                folderOf(site).resolve("state").toFile().listFiles((folder, name) -> name.startsWith("journal.db"));
        boolean deleted = files != null && files.length > 0 && Stream.of(files).allMatch(File::delete);
        session.recorder()
                .add(new Order(
                        "by-hand lose-journal " + site,
                        true,
                        startMillis,
                        System.currentTimeMillis(),
                        deleted ? 0 : 1,
                        ""));
        return deleted;
    }

    /** Runs a {@code site} command on that site's file, as its operator. */
    void operate(String command, String site, String... options) {
        List<String> words = new ArrayList<>(Splitter.on(' ').splitToList(command));
        words.add(folderOf(site).resolve("site.toml").toString());
        words.addAll(List.of(options));
        note(command + " " + site, false, run(words));
    }

    /** How many bits the lab has flipped in this job's tasks. */
    long flipsIn(String id) {
        return each(status(), "sites")
                .flatMap(site -> each(site, "injections"))
                .filter(flip -> text(flip, "kind").startsWith("corrupt")
                        && text(flip, "detail").endsWith(" job " + id))
                .count();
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

    /** The last of these jobs of which the site holds some output. */
    Optional<String> newestHeld(String site, List<Job> jobs) {
        for (Job job : Lists.reverse(jobs)) {
            Optional<Set<String>> copies = copiesAt(site, job.id());
            if (copies.isEmpty() || !copies.get().isEmpty()) {
                return copies.map(some -> job.id());
            }
        }
        return Optional.empty();
    }

    /** Records who still holds output that was removed, once nobody does or patience has run out. */
    void awaitDeletion(List<String> ids) {
        long deadline = System.currentTimeMillis() + session.patience().toMillis();
        while (ids.stream().anyMatch(id -> !holders(id).isEmpty()) && System.currentTimeMillis() < deadline) {
            sleepUninterruptibly(Duration.ofSeconds(1));
        }
        session.recorder().add(new Remains(System.currentTimeMillis(), Maps.toMap(ids, this::holders)));
    }

    /** Kills every process, and starts the sites again with their data and these options. */
    void restartWith(List<String> options) {
        long startMillis = System.currentTimeMillis();
        CommandLine.Result result =
                run(Stream.concat(Stream.of("lab", "up"), options.stream()).toList());
        long endMillis = System.currentTimeMillis();
        session.recorder()
                .add(new Order(Order.AWAIT_READY, false, startMillis, endMillis, result.exit(), result.errors()));
        // The lab also returns beside a site that needs input.
        awaitReady(Set.of());
        findStores();
    }

    /** One site at a time where need be, since a store that is down refuses. */
    void deliver(Path folder, String path) {
        List<String> command = List.of("lab", "deliver", folder.toString(), path);
        if (run(command).exit() != 0) {
            Parallel.forEach(
                    session.sites(),
                    session.sites().size(),
                    site -> run(Stream.concat(command.stream(), Stream.of("--to", site))
                            .toList()));
        }
    }

    /** Changes a delivered file at every site that can be reached, and keeps its time of modification. */
    void overwriteQuietly(Path folder, Path file, String path) {
        Parallel.forEach(stores.values(), stores.size(), store -> {
            try {
                Stores.overwriteQuietly(store, path + "/" + folder.relativize(file), Files.readAllBytes(file));
            } catch (IOException wipedOrDown) {
                // The site will not be among the holders.
            }
        });
    }

    /** As a cleaner of temporary files does, on every machine, whatever is running there. */
    void removeEmptyScratchFolders() {
        long startMillis = System.currentTimeMillis();
        int removed = 0;
        for (String site : session.sites()) {
            for (File machine : foldersIn(scratchOf(site).toFile())) {
                removed += removeEmptyFoldersIn(machine);
            }
        }
        session.recorder()
                .add(new Order(
                        "by-hand clean " + removed + " empty scratch folders",
                        removed > 0,
                        startMillis,
                        System.currentTimeMillis(),
                        0,
                        ""));
    }

    private static int removeEmptyFoldersIn(File parent) {
        int removed = 0;
        for (File folder : foldersIn(parent)) {
            removed += removeEmptyFoldersIn(folder) + (folder.delete() ? 1 : 0);
        }
        return removed;
    }

    /** None if the parent has just gone. */
    private static File[] foldersIn(File parent) {
        File[] folders = parent.listFiles(file -> Files.isDirectory(file.toPath(), LinkOption.NOFOLLOW_LINKS));
        return folders == null ? new File[0] : folders;
    }

    void findStores() {
        stores.clear();
        each(status(), "sites").forEach(site -> stores.put(text(site, "name"), URI.create(text(site, "storeUri"))));
    }

    void recordTapsAndInjections() throws IOException {
        Map<String, Integer> counts = new TreeMap<>();
        for (JsonObject site : each(status(), "sites").toList()) {
            session.recorder().add(TapSearch.search(text(site, "name"), Path.of(text(site, "tap"))));
            each(site, "injections").forEach(injection -> counts.merge(text(injection, "kind"), 1, Integer::sum));
        }
        session.recorder().add(new Struck(counts));
    }

    Map<String, List<String>> copies(String id) {
        Map<String, List<String>> holders = new TreeMap<>();
        stores.forEach((site, store) -> copiesAt(site, id)
                .orElse(Set.of())
                .forEach(part ->
                        holders.computeIfAbsent(part, name -> new ArrayList<>()).add(site)));
        return holders;
    }

    /** Empty if the store is an HDFS that does not answer. */
    private Optional<Set<String>> copiesAt(String site, String id) {
        try {
            return Optional.of(Stores.goodCopies(stores.get(site), id));
        } catch (IOException e) {
            if (Stores.isLocal(stores.get(site))) {
                throw new UncheckedIOException(e);
            }
            return Optional.empty();
        }
    }

    private boolean order(String command, boolean isFault) {
        return note(command, isFault, run(command));
    }

    private boolean note(String command, boolean isFault, CommandLine.Result result) {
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
        return run(Splitter.on(' ').splitToList(command));
    }

    private CommandLine.Result run(List<String> command) {
        return session.commandLine().run(command, session.patience(), Ending.HUNG);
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
