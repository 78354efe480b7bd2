package io.quorate.engine.task;

import io.quorate.engine.model.DriverStatus;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.exchange.Exchange;
import io.quorate.exchange.Kind;
import io.quorate.exchange.OutputId;
import io.quorate.exchange.OutputWriter;
import io.quorate.exchange.Pull;
import io.quorate.exchange.Share;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The records that one executor has set aside: an output of its exchange for each attempt and stripe, with a negative serial.
 * They only save time, so all else has the disk first. Thread-safe.
 */
final class SetAsideStore {
    private static final Logger LOG = LoggerFactory.getLogger(SetAsideStore.class);

    private final Exchange exchange;

    /** By the owner of their outputs, the serials of the jobs that may have records here. */
    private final Map<Long, Integer> jobs = new ConcurrentHashMap<>();

    /** The jobs whose records have had to go. They would only fill the disk again. */
    private final Set<Integer> evicted = ConcurrentHashMap.newKeySet();

    SetAsideStore(Exchange exchange) {
        this.exchange = exchange;
        exchange.outputs().stream()
                .filter(output -> output.serial() < 0)
                .forEach(found -> jobs.put(found.owner(), SetAsideRange.INHERITED));
    }

    boolean hasEvicted(int job) {
        return evicted.contains(job);
    }

    OutputWriter create(SetAsideRange range) {
        return exchange.open(range.id(), Kind.SET_ASIDE, 1);
    }

    /** A job is noted afterwards, so that a sweep beside a run that outlives its job misses nothing. */
    long commit(SetAsideRange range, OutputWriter writer) throws IOException {
        long bytes = writer.commit();
        jobs.put(range.owner(), range.job());
        return bytes;
    }

    /**
     * Empty unless all are here. A stripe is read as a partition.
     *
     * @param task the map's number in the job that reads
     */
    Optional<Pull> open(List<SetAsideRange> ranges, int task) {
        Map<OutputId, Integer> outputs = ranges.stream().collect(Collectors.toMap(SetAsideRange::id, range -> task));
        return outputs.isEmpty() || !outputs.keySet().stream().allMatch(exchange::holds)
                ? Optional.empty()
                : Optional.of(exchange.read(new Share(outputs), 0, SetAsideRange.STRIPE_LIMIT));
    }

    /** Deletes the records of the jobs that need them no longer. */
    void sweep(DriverStatus status) {
        Predicate<Integer> isOver =
                job -> status.isClosed(job) && !status.keptSerials().contains(job);
        evicted.removeIf(isOver);
        delete(isOver);
    }

    void evictAll(String reason) {
        evicted.addAll(jobs.values());
        if (delete(job -> true)) {
            LOG.warn("The set-aside records are deleted, so a takeover will read its input: {}", reason);
        }
    }

    /** For a job that could not write records. */
    void evict(int job, String reason) {
        evicted.add(job);
        evictAll(reason);
    }

    private boolean delete(Predicate<Integer> unwanted) {
        Set<Long> owners = jobs.entrySet().stream()
                .filter(job -> unwanted.test(job.getValue()))
                .map(Map.Entry::getKey)
                .collect(Collectors.toSet());
        jobs.keySet().removeAll(owners);
        try {
            if (!owners.isEmpty()) {
                exchange.delete(output -> output.serial() < 0 && owners.contains(output.owner()));
            }
        } catch (IOException e) {
            LOG.debug("The exchange has yet to void other outputs", e);
        }
        return !owners.isEmpty();
    }
}
