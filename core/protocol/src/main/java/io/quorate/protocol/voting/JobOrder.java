package io.quorate.protocol.voting;

import io.quorate.protocol.core.Context;
import io.quorate.protocol.core.Recovered;
import io.quorate.protocol.wire.Deferral;
import io.quorate.protocol.wire.DeferralRecord;
import java.math.BigInteger;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;

/**
 * Decides which of the bound jobs may be in a site's memory. They get it in the order in which their clients signed them.
 * A job passes one that waits only if it will never be in that one's way, so the end of a job takes no other's memory. No
 * peer has a say in that order, so all correct sites come to hold the same jobs, and no liar can add one.
 *
 * <p>A job may stay stalled for ever, so it can be <em>deferred</em>: it then comes after all jobs that were deferred less
 * often. Sites do that together, as they change views in Byzantine consensus. A site asks for a deferral when it sees the
 * stall or when f+1 sites have asked, and defers the job when 2f+1 have.
 */
final class JobOrder {
    private static final String PREFIX = "deferral/";

    /** Each deferral doubles the wait for the next, so that two stalled jobs do not take turns all day. */
    private static final int MAX_DOUBLINGS = 20;

    private static final class Entry {
        final String id;
        final long submittedAtMillis;
        final int weight;

        /** How many deferrals each site has asked for. */
        final Map<String, Integer> asked = new HashMap<>();

        int deferrals;
        Optional<Long> patientUntilMillis = Optional.empty();

        Entry(String id, long submittedAtMillis, int weight) {
            this.id = id;
            this.submittedAtMillis = submittedAtMillis;
            this.weight = weight;
        }
    }

    private static final Comparator<Entry> ORDER = Comparator.<Entry>comparingInt(entry -> entry.deferrals)
            .thenComparingLong(entry -> entry.submittedAtMillis)
            .thenComparing(entry -> entry.id);

    private final Context context;
    private final long capacity;
    private final Map<String, DeferralRecord> recovered;
    private final SortedMap<String, Entry> entries = new TreeMap<>();
    private final Set<String> admitted = new HashSet<>();
    private boolean isAnyKeptOut;

    JobOrder(Context context, QueueLimits limits, Recovered journal) {
        this.context = context;
        capacity = limits.tasksOfOneJob();
        recovered = journal.readAll(PREFIX, DeferralRecord.parser());
    }

    void add(BoundJob job, long submittedAtMillis) {
        Entry entry = new Entry(job.id(), submittedAtMillis, QueueLimits.weightOf(job.stripes()));
        Optional.ofNullable(recovered.remove(job.id() + "/")).ifPresent(record -> {
            entry.deferrals = record.getDeferrals();
            entry.asked.put(context.self(), record.getAsked());
        });
        entries.put(job.id(), entry);
        admit();
    }

    void remove(String jobId) {
        Entry entry = entries.remove(jobId);
        if (recovered.remove(jobId + "/") != null || (entry != null && askedHere(entry) > 0)) {
            context.outbox().erase(PREFIX + jobId + "/");
        }
        admit();
    }

    boolean isAdmitted(String jobId) {
        return admitted.contains(jobId);
    }

    /** Whether a job waits that would fit if it were alone. */
    boolean isAnyKeptOut() {
        return isAnyKeptOut;
    }

    /**
     * Called in every step for each job in memory.
     *
     * @param isInTheWay it is stalled, and keeps out a job that might not be
     */
    void watch(String jobId, boolean isInTheWay, long patienceMillis, long nowMillis) {
        Entry entry = entries.get(jobId);
        if (!isInTheWay) {
            entry.patientUntilMillis = Optional.empty();
        } else if (entry.patientUntilMillis.isEmpty()) {
            entry.patientUntilMillis =
                    Optional.of(nowMillis + (patienceMillis << Math.min(entry.deferrals, MAX_DOUBLINGS)));
        } else if (nowMillis >= entry.patientUntilMillis.get()) {
            count(entry, Math.max(askedHere(entry), entry.deferrals + 1));
        }
    }

    void heard(String peer, Deferral deferral) {
        Entry entry = entries.get(deferral.getJobId());
        if (entry != null) {
            entry.asked.merge(peer, deferral.getAsked(), Math::max);
            count(
                    entry,
                    Math.max(
                            askedHere(entry),
                            askedByAtLeast(entry, context.federation().witnesses())));
        }
    }

    private void count(Entry entry, int asked) {
        boolean isNews = asked > askedHere(entry);
        entry.asked.put(context.self(), asked);
        int deferrals = askedByAtLeast(entry, context.federation().correctMajority());
        if (deferrals > entry.deferrals) {
            entry.deferrals = deferrals;
            entry.patientUntilMillis = Optional.empty();
            isNews = true;
            admit();
        }
        if (isNews) {
            context.outbox()
                    .save(
                            PREFIX + entry.id + "/",
                            DeferralRecord.newBuilder()
                                    .setAsked(asked)
                                    .setDeferrals(entry.deferrals)
                                    .build());
        }
    }

    private int askedHere(Entry entry) {
        return entry.asked.getOrDefault(context.self(), 0);
    }

    private static int askedByAtLeast(Entry entry, int sites) {
        return entry.asked.values().stream()
                .sorted(Comparator.reverseOrder())
                .skip(sites - 1)
                .findFirst()
                .orElse(0);
    }

    /** For heartbeats. Nearly always none. */
    List<Deferral> requests() {
        return entries.values().stream()
                .filter(entry -> askedHere(entry) > 0)
                .map(entry -> Deferral.newBuilder()
                        .setJobId(entry.id)
                        .setAsked(askedHere(entry))
                        .build())
                .toList();
    }

    /** Each job must fit beside the heaviest set of earlier jobs that fit together, whether or not those have memory now. */
    private void admit() {
        admitted.clear();
        isAnyKeptOut = false;
        // Bit n is set if some of the earlier jobs weigh n together, and n is at most the capacity.
        BigInteger loads = BigInteger.ONE;
        for (Entry entry : entries.values().stream()
                .filter(each -> each.weight <= capacity)
                .sorted(ORDER)
                .toList()) {
            BigInteger loadsWithIt = loads.shiftLeft(entry.weight);
            if (loadsWithIt.bitLength() - 1 <= capacity) {
                admitted.add(entry.id);
            } else {
                isAnyKeptOut = true;
                loadsWithIt = loadsWithIt.and(
                        BigInteger.TWO.shiftLeft(Math.toIntExact(capacity)).subtract(BigInteger.ONE));
            }
            loads = loads.or(loadsWithIt);
        }
    }
}
