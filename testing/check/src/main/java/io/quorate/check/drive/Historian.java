package io.quorate.check.drive;

import io.quorate.check.drive.Ledger.Job;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Specification;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;

/** Asks after old jobs at the end of a run, when all that the sites know of them has been through restarts and wipes. */
record Historian(Session session, Random random) {
    /** Of the run, for each further job that is asked after. */
    private static final Duration SAMPLING_INTERVAL = Duration.ofMinutes(2);

    private static final int THREADS = 8;

    /** Each of these sites is also asked alone, since one site that remembers would cover for three that do not. */
    void inquire(List<String> sites, Duration runLength) {
        inquire(sites, sites, runLength);
    }

    void inquire(List<String> sites, List<String> askedAlone, Duration runLength) {
        Client client = session.client(Call.HISTORIAN);
        List<Client> blinkered = askedAlone.stream()
                .map(site -> session.at(Homes.reachingOnly(session, site)).client(Call.HISTORIAN + "-at-" + site))
                .toList();
        List<Runnable> questions = new ArrayList<>(List.of(client::jobs, client::datasets));
        Duration patience = session.patience();
        for (Job job : sample(runLength.dividedBy(SAMPLING_INTERVAL))) {
            blinkered.forEach(alone -> questions.add(() -> alone.await(job.id(), patience)));
            List<String> via = List.of("--via", sites.get(random.nextInt(sites.size())));
            Specification rival = session.specifications().doomed(job.dataset());
            job.specifications().forEach(own -> questions.add(() -> client.submit(job.id(), own, patience, via)));
            questions.add(() -> client.submit(job.id(), rival, patience, via));
            questions.add(() -> client.cancel(job.id()));
            questions.add(() -> client.status(job.id()));
            if (job.isCommitted()) {
                questions.add(() -> client.fetch(job.id(), true));
            }
        }
        Parallel.forEach(questions, THREADS, Runnable::run);
    }

    /** The oldest job with each outcome, and some more that lean towards the old. */
    private Set<Job> sample(long more) {
        Set<Job> sample = new LinkedHashSet<>();
        List<Job> ended = session.ledger().jobs(job -> !job.isOpen());
        for (String outcome : List.of("committed", "cancelled", "failed")) {
            ended.stream()
                    .filter(job -> job.outcome().equals(outcome))
                    .findFirst()
                    .ifPresent(sample::add);
        }
        for (int drawn = 0; drawn < more; drawn++) {
            sample.add(ended.get((int) (Math.pow(random.nextDouble(), 2) * ended.size())));
        }
        return sample;
    }
}
