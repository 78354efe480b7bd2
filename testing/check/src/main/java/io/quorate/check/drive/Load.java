package io.quorate.check.drive;

import static com.google.common.util.concurrent.Uninterruptibles.sleepUninterruptibly;

import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.record.Event.Specification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;

/** One client that does, at random, all that a user may do. */
final class Load {
    /** With this many jobs unfinished a client waits for one, so that a backlog is not mistaken for a hang. */
    private static final int MOST_OPEN_JOBS = 16;

    private final Session session;
    private final Ledger ledger;
    private final Client client;
    private final Random random;

    /** How long a command takes on this host at present: a client that is to die does so within this time. */
    private long commandMillis = 2_000;

    Load(Session session, String name, Random random) {
        this.session = session;
        this.ledger = session.ledger();
        this.client = session.client(name);
        this.random = random;
    }

    void step() {
        sleepUninterruptibly(Duration.ofMillis(random.nextInt(400)));
        Client actor = random.nextInt(7) == 0
                ? client.dyingAfter(Duration.ofMillis(commandMillis / 3 + random.nextLong(commandMillis)))
                : client;
        int roll = random.nextInt(100);
        if (roll < 42 && ledger.jobs(Job::isOpen).size() >= MOST_OPEN_JOBS) {
            ledger.pick(random, Job::isOpen).ifPresent(job -> resubmit(actor, job));
        } else if (roll < 32) {
            submit(actor, newJob(1));
        } else if (roll < 38) {
            race(actor, newJob(2 + random.nextInt(2)));
        } else if (roll < 42) {
            raceWithCancel(actor, newJob(1));
        } else if (roll < 54) {
            ledger.pick(random, job -> true).ifPresent(job -> resubmit(actor, job));
        } else if (roll < 58) {
            ledger.pick(random, job -> true).ifPresent(job -> actor.cancel(job.id()));
        } else if (roll < 70) {
            ledger.pick(random, job -> true).ifPresent(job -> actor.status(job.id()));
        } else if (roll < 78) {
            ledger.pick(random, Job::isOpen).ifPresent(job -> actor.await(job.id(), timeout()));
        } else if (roll < 81) {
            ledger.pick(random, job -> true).ifPresent(job -> actor.fetch(job.id(), false));
        } else if (roll < 98) {
            ledger.pick(random, Job::isCommitted).ifPresent(job -> actor.fetch(job.id(), random.nextInt(6) == 0));
        } else {
            var call = client.jobs();
            commandMillis = Math.min(10_000, call.endMillis() - call.startMillis() + 500);
        }
    }

    private Job newJob(int rivals) {
        return ledger.newJob(random, dataset -> {
            List<Specification> drawn = new ArrayList<>();
            while (drawn.size() < rivals) {
                drawn.add(session.specifications().draw(dataset, random));
            }
            return drawn;
        });
    }

    private void submit(Client actor, Job job) {
        submission(actor, job, job.specifications().get(0), List.of()).run();
    }

    private void resubmit(Client actor, Job job) {
        Specification specification = job.bound() && random.nextInt(4) == 0
                ? session.specifications().draw(job.dataset(), random)
                : job.specifications().get(random.nextInt(job.specifications().size()));
        submission(actor, job, specification, List.of()).run();
    }

    /** Each rival goes through another site half of the time, so that the sites really start from different values. */
    private void race(Client actor, Job job) {
        List<String> sites = shuffledSites();
        boolean apart = random.nextBoolean();
        List<Runnable> rivals = new ArrayList<>();
        for (Specification specification : job.specifications()) {
            List<String> via = apart ? List.of("--via", sites.get(rivals.size())) : List.of();
            rivals.add(submission(rivals.isEmpty() ? actor : client, job, specification, via));
        }
        Parallel.forEach(rivals, rivals.size(), Runnable::run);
    }

    private void raceWithCancel(Client actor, Job job) {
        Duration delay = Duration.ofMillis(300 + random.nextInt(3_000));
        Runnable cancel = () -> {
            sleepUninterruptibly(delay);
            actor.cancel(job.id());
        };
        Parallel.forEach(
                List.of(submission(client, job, job.specifications().get(0), List.of()), cancel), 2, Runnable::run);
    }

    private Runnable submission(Client actor, Job job, Specification specification, List<String> via) {
        List<String> how = new ArrayList<>(via);
        if (specification.stripes() < job.specifications().get(0).stripes()) {
            // Stripes that are left open are the bound job's, and in six stripes 7 partitions are the same job as 12.
            how.addAll(List.of("--stripes", "1"));
        }
        if (random.nextInt(3) == 0) {
            how.add("--detach");
        }
        if (random.nextInt(3) == 0) {
            how.addAll(List.of("--prefer", String.join(",", shuffledSites().subList(0, 2))));
        }
        if (random.nextInt(10) == 0) {
            how.addAll(random.nextBoolean() ? List.of("--replicas", "3") : List.of("--deadline", "5s"));
        }
        // Nothing is owed to a request that is handed to a faulty site alone.
        Duration timeout = via.isEmpty() ? timeout() : Duration.ofSeconds(8);
        return () -> actor.submit(job.id(), specification, timeout, how);
    }

    private Duration timeout() {
        return random.nextInt(3) == 0 ? session.patience() : Duration.ofSeconds(2 + random.nextInt(15));
    }

    private List<String> shuffledSites() {
        List<String> sites = new ArrayList<>(session.sites());
        Collections.shuffle(sites, random);
        return sites;
    }
}
