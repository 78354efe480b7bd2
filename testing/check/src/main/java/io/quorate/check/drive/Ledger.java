package io.quorate.check.drive;

import io.quorate.check.data.Dataset;
import io.quorate.check.record.Event.Call;
import io.quorate.check.record.Event.Specification;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.function.Function;
import java.util.function.Predicate;

/** What the clients have told each other. It chooses their next requests; the verdicts never rest on it. Thread-safe. */
final class Ledger {
    private static final int CURRENT_DATASETS = 2;

    /** @param specifications more than one if clients race for the ID */
    record Job(String id, Dataset dataset, List<Specification> specifications, boolean bound, String outcome) {
        boolean isOpen() {
            return outcome == null;
        }

        boolean isCommitted() {
            return "committed".equals(outcome);
        }
    }

    private final String prefix;
    private final Map<String, Job> jobs = new LinkedHashMap<>();
    private final List<Dataset> datasets = new ArrayList<>();

    /** @param prefix of every name, so that several runs can share a federation */
    Ledger(String prefix) {
        this.prefix = prefix;
    }

    String name(String suffix) {
        return prefix + "-" + suffix;
    }

    synchronized void offer(Dataset dataset) {
        datasets.add(dataset);
    }

    /** The dataset is chosen and claimed in one step, so that it is not removed in between. */
    synchronized Job newJob(Random random, Function<Dataset, List<Specification>> specify) {
        Dataset dataset = current().get(random.nextInt(current().size()));
        return newJob(dataset, specify.apply(dataset));
    }

    synchronized Job newJob(Dataset dataset, List<Specification> specifications) {
        Job job = new Job(name("job" + jobs.size()), dataset, specifications, false, null);
        jobs.put(job.id(), job);
        return job;
    }

    synchronized void learn(Call call) {
        if (call.showsBinding()) {
            jobs.computeIfPresent(
                    call.name(),
                    (id, job) -> new Job(
                            id,
                            job.dataset,
                            job.specifications,
                            true,
                            call.outcome().orElse(job.outcome)));
        }
    }

    synchronized Job latest(Job job) {
        return jobs.get(job.id());
    }

    synchronized List<Job> jobs(Predicate<Job> filter) {
        return jobs.values().stream().filter(filter).toList();
    }

    /** Favours recent jobs, where requests are most likely to meet. */
    Optional<Job> pick(Random random, Predicate<Job> filter) {
        List<Job> found = jobs(filter);
        int age = (int) (Math.pow(random.nextDouble(), 3) * found.size());
        return found.isEmpty() ? Optional.empty() : Optional.of(found.get(found.size() - 1 - age));
    }

    /** Those that a job is reading, or may yet read. */
    synchronized List<Dataset> datasetsInUse() {
        return datasets.stream().filter(this::isInUse).toList();
    }

    /** Forgets and returns the datasets that will never be read again. */
    synchronized List<Dataset> retire() {
        List<Dataset> retired =
                datasets.stream().filter(dataset -> !isInUse(dataset)).toList();
        datasets.removeAll(retired);
        return retired;
    }

    private boolean isInUse(Dataset dataset) {
        return current().contains(dataset)
                || !jobs(job -> job.isOpen() && job.dataset.equals(dataset)).isEmpty();
    }

    private List<Dataset> current() {
        return datasets.subList(Math.max(0, datasets.size() - CURRENT_DATASETS), datasets.size());
    }
}
