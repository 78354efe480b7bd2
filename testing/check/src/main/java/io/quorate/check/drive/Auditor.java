package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import com.google.gson.JsonElement;
import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Ending;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;

/** The client that insists. A fault is not healed until it has had its answers, so healing cannot hide a hang. */
final class Auditor {
    private static final int THREADS = 4;
    private static final Duration ACCEPTANCE = Duration.ofSeconds(10);

    private final Session session;
    private final Ledger ledger;
    private final Client client;
    private final Random random;

    Auditor(Session session, Random random) {
        this.session = session;
        this.ledger = session.ledger();
        this.client = session.client("auditor");
        this.random = random;
    }

    /** Starts a job of some seconds with these sites among the active ones. */
    Job probe(List<String> sites, Duration timeout) {
        Job job = ledger.newJob(
                random,
                dataset -> List.of(session.specifications().marked(dataset, Map.of("pause", "400"), 3, 8 << 20)));
        List<String> preferred = sites.subList(0, Math.min(sites.size(), session.faults() + 1));
        client.submit(
                job.id(),
                job.specifications().get(0),
                timeout,
                List.of("--detach", "--prefer", String.join(",", preferred)));
        return job;
    }

    /** Waits for every job so far, and fetches a new and an old result. */
    void demandResults() {
        Parallel.forEach(ledger.jobs(Job::isOpen), THREADS, this::finish);
        List<Job> committed = ledger.jobs(Job::isCommitted);
        if (!committed.isEmpty()) {
            fetch(List.of(committed.get(committed.size() - 1), committed.get(random.nextInt(committed.size()))));
        }
    }

    /** Beyond f: tries one more job, and asks after it and an earlier one until neither claims to be running. */
    void demandReasons(Job earlier, List<String> sites) {
        long deadline = System.currentTimeMillis() + session.patience().toMillis();
        List<Job> watched = new ArrayList<>(List.of(earlier, probe(sites, ACCEPTANCE)));
        while (!watched.isEmpty()) {
            sleepUninterruptibly(Duration.ofSeconds(1));
            watched.removeIf(job -> {
                Call call = client.status(job.id());
                return !call.text("state").orElse("").equals("running") || call.startMillis() > deadline;
            });
        }
    }

    /** For a federation whose faults are someone else's work, and in which a site may be gone for good. */
    List<String> reachableSites() {
        return session
                .commandLine()
                .run(List.of("sites", "--json"), session.patience(), Ending.HUNG)
                .reply()
                .getAsJsonArray("sites")
                .asList()
                .stream()
                .map(JsonElement::getAsJsonObject)
                .filter(site -> !site.get("state").getAsString().equals("unreachable"))
                .map(site -> site.get("name").getAsString())
                .toList();
    }

    void fetch(List<Job> jobs) {
        Parallel.forEach(jobs, 2 * THREADS, job -> client.fetch(job.id(), false));
    }

    /** A job that is known to be bound is only waited for: submitting it again might be what wakes it. */
    private void finish(Job seen) {
        Job job = ledger.latest(seen);
        if (job.isOpen()
                && (job.bound()
                        || client.submit(job.id(), job.specifications().get(0), session.patience(), List.of())
                                .exited(3))) {
            client.await(job.id(), session.patience());
        }
    }
}
