package io.quorate.check.drive;

import static java.nio.file.StandardCopyOption.REPLACE_EXISTING;

import io.quorate.check.data.Dataset;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.record.Event.Amended;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Specification;
import io.quorate.check.record.Federation;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** Changes the federation as docs/operating/operating.md says, and has the new members try what their roles forbid. */
final class Members {
    private static final String READER = "reader";
    private static final String GUEST = "guest";

    /** The job runs until its owner cancels it: once it has ended, anyone's cancel just says so. */
    private static final String PAUSE_MILLIS = "300000";

    private final Session session;
    private final Lab lab;
    private final Random random;
    private final Map<String, Path> homes;
    private final Dataset dataset;
    private Job guestsJob;

    Members(Session session, Lab lab, Random random) {
        this.session = session;
        this.lab = lab;
        this.random = random;
        homes = Map.of(READER, Homes.empty(session), GUEST, Homes.empty(session), Call.STRANGER, Homes.empty(session));
        dataset = Dataset.inOneFile(
                session.ledger().name("guarded"), session.commandLine().scratch(), 100_000, random);
    }

    /** Counts from the sites' next start. */
    void admit() {
        Parallel.forEach(homes.keySet(), homes.size(), name -> operate(homes.get(name), "keys", "client", name));
        admit(session.commandLine().home(), READER, "read");
        admit(session.commandLine().home(), GUEST, "submit");
        handOut();
    }

    void overstep() {
        Client owner = session.client("owner");
        owner.put(dataset.name(), dataset);
        guestsJob = job(Map.of());
        member(GUEST).submit(guestsJob.id(), specification(guestsJob), session.patience(), List.of());
        Job running = job(Map.of("pause", PAUSE_MILLIS));
        owner.submit(running.id(), specification(running), session.patience(), List.of("--detach"));
        List<Runnable> attempts = new ArrayList<>();
        for (String name : List.of(GUEST, READER)) {
            attempts.add(() -> member(name).trespass(running.id(), "cancel", running.id()));
            attempts.add(() -> member(name).trespass(guestsJob.id(), "output", "rm", guestsJob.id()));
            attempts.add(() -> member(name).trespass(dataset.name(), "dataset", "rm", dataset.name()));
        }
        attempts.add(() -> trySubmitting(READER));
        attempts.add(() -> {
            admit(homes.get(Call.STRANGER), Call.STRANGER, "operate");
            trySubmitting(Call.STRANGER);
        });
        Parallel.forEach(attempts, attempts.size(), Runnable::run);
        owner.status(running.id());
        List<Runnable> allowed =
                List.of(() -> owner.cancel(running.id()), () -> member(READER).fetch(guestsJob.id(), false));
        Parallel.forEach(allowed, allowed.size(), Runnable::run);
    }

    /** Counts from the sites' next start, before which nothing may be submitted. */
    void revokeGuestAndReplaceKeys(String site) throws IOException {
        Path home = session.commandLine().home();
        Path keys = Homes.empty(session).resolve("keys");
        String address = Federation.parse(Homes.federation(home)).addresses().get(site);
        operate(home, "keys", "site", site, keys.toString(), "--address", address);
        operate(home, "federation", "revoke", GUEST);
        operate(home, "federation", "replace-key", keys.resolve(site + ".pub").toString());
        Files.move(keys.resolve("identity.toml"), lab.identityOf(site), REPLACE_EXISTING);
        handOut();
    }

    /** What the guest computed before is still everyone else's to fetch and verify. */
    void returnRevoked() {
        Client guest = member(GUEST);
        String id = guestsJob.id();
        List<Runnable> attempts = List.of(
                () -> trySubmitting(GUEST),
                () -> guest.trespass(id, "status", id),
                () -> guest.trespass(id, "get", id, Homes.empty(session).toString()),
                () -> session.client(Call.HISTORIAN).fetch(id, true));
        Parallel.forEach(attempts, attempts.size(), Runnable::run);
    }

    /** Each member's copy says that it may do anything, so that only the sites can refuse it. */
    private void handOut() {
        String text = Homes.federation(session.commandLine().home());
        session.recorder().add(new Amended(System.currentTimeMillis(), text));
        // A file is refused if a client that has folders may operate.
        String boastful = text.replaceAll("role = \"(?!bank|confined)\\w+\"", "role = \"operate\"");
        homes.values().forEach(home -> Homes.writeFederation(home, boastful));
    }

    private void trySubmitting(String name) {
        String id = session.ledger().name(name + "-" + random.nextInt(1_000_000));
        // A stranger is never answered, and would wait out any time limit.
        String timeout = name.equals(Call.STRANGER) ? "4s" : "60s";
        member(name).trespass(id, "submit", id, "--input", dataset.name(), "--job", "sort", "--timeout", timeout);
    }

    private void admit(Path home, String name, String role) {
        Path publicHalf = homes.get(name).resolve("client/" + name + ".pub");
        operate(home, "federation", "admit", publicHalf.toString(), "--role", role);
    }

    private void operate(Path home, String... words) {
        session.at(home).client("operator").amend(words);
    }

    private Client member(String name) {
        return session.at(homes.get(name)).client(name);
    }

    private Job job(Map<String, String> parameters) {
        return session.ledger()
                .newJob(dataset, List.of(session.specifications().marked(dataset, parameters, 2, 8 << 20)));
    }

    private static Specification specification(Job job) {
        return job.specifications().get(0);
    }
}
