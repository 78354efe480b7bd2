package io.quorate.engine.plan;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.Assignment;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Keeps a slot on every core while the site has tasks, so that a task costs Spark nothing, and gives the cores back afterwards.
 *
 * <p>Hashing is ordinary Spark tasks. While it has any, a slot ends after one batch, and Spark's fair pools share the cores.
 *
 * <p>Under dynamic allocation, Spark adds executors for slots that find no core, and gives back those that have none. So more slots are
 * asked for than there are cores, and an executor keeps its last slot while it holds an output that is needed.
 */
final class SlotSupply {
    /** Six seconds, which bridge the gaps while a coordinator waits for votes, or finds that a site is silent. */
    static final int LINGER_TICKS = 12;

    /** Enough for half a second of short batches. */
    private static final int MOST_WAVES_BESIDE_HASHING = 16;

    /** A site of over 15 machines asks less often, so that its idle machines together ask a thousand times a second. */
    private static final long LEAST_PAUSE_MILLIS = 15;

    private static final long RESTING_PAUSE_MILLIS = 100;

    /** As often as Spark itself tries a task. */
    static final int MOST_FAILURES_IN_A_ROW = 4;

    private final boolean isDynamic;

    /** By executor. That includes those which have not passed a probe yet, since Spark gives them slots too. */
    private final Multiset<String> cores = HashMultiset.create();

    private final Multiset<String> slots = HashMultiset.create();

    /** By request, the slots that have not started. */
    private final Map<Integer, BitSet> awaited = new HashMap<>();

    private int lastRequest;

    /** Of the requests since a slot last arrived. */
    private int failures;

    private int quietTicks = LINGER_TICKS;

    /** Slots that end at once, or a stage that Spark refuses, must not be asked for in a loop. */
    private boolean mayRequest = true;

    SlotSupply(boolean isDynamic) {
        this.isDynamic = isDynamic;
    }

    void executorAdded(String executor, int count) {
        cores.setCount(executor, count);
    }

    /** Slots that were on their way to it may never start. */
    void executorRemoved(String executor) {
        cores.setCount(executor, 0);
        slots.setCount(executor, 0);
        awaited.clear();
    }

    void requestEnded(int request, boolean failed) {
        awaited.remove(request);
        mayRequest &= !failed;
        failures += failed ? 1 : 0;
    }

    /** Whether there is no slot, and Spark has given up one request after another. */
    boolean isHopeless() {
        return failures >= MOST_FAILURES_IN_A_ROW && slots.isEmpty();
    }

    void tick(boolean hasRuns) {
        quietTicks = hasRuns && !isDynamic ? 0 : Math.min(quietTicks + 1, LINGER_TICKS);
        mayRequest = true;
    }

    /** There is no gap to bridge. */
    void lastJobClosed() {
        quietTicks = LINGER_TICKS;
    }

    void workArrived() {
        mayRequest = true;
    }

    /** For a job that is expected. No executor is added or kept for that, and hashing keeps its cores. */
    Optional<SlotRequest> ahead(boolean isHashing, String job) {
        return isDynamic || isHashing ? Optional.empty() : step(1, false, () -> List.of(job));
    }

    /** @param queued how many batches could start now */
    Optional<SlotRequest> step(int queued, boolean isHashing, Supplier<List<String>> jobs) {
        if (queued == 0) {
            return Optional.empty();
        }
        quietTicks = 0;
        int coming = awaited.values().stream().mapToInt(BitSet::cardinality).sum();
        int beyondCores = isHashing
                ? Math.min(queued, MOST_WAVES_BESIDE_HASHING * cores.size())
                : isDynamic ? Math.min(queued, Math.max(cores.size(), MOST_WAVES_BESIDE_HASHING)) : 0;
        int uncovered = cores.size() - slots.size();
        if (!mayRequest || coming >= Math.max(uncovered, Math.min(1, beyondCores))) {
            return Optional.empty();
        }
        mayRequest = !isHashing;
        SlotRequest request = new SlotRequest(++lastRequest, Math.max(uncovered, beyondCores) - coming, jobs.get());
        awaited.computeIfAbsent(request.number(), any -> new BitSet()).set(0, request.slots());
        return Optional.of(request);
    }

    /** How many of the executor's idle slots may get a batch. */
    int usable(SlotReport report, boolean isHashing) {
        for (SlotReport.SlotId slot : report.arrivals()) {
            failures = 0;
            Optional.ofNullable(awaited.get(slot.request())).ifPresent(left -> left.clear(slot.index()));
        }
        return isHashing ? Math.min(report.idle(), report.arrivals().size()) : report.idle();
    }

    /** @param holdsOutputs whether the executor has any that are needed */
    SlotReport.Reply reply(
            SlotReport report, List<Assignment> assignments, boolean isHashing, BooleanSupplier holdsOutputs) {
        int all = report.idle() + report.runs().size();
        int idle = report.idle() - assignments.size();
        int dismissed = isHashing || quietTicks >= LINGER_TICKS ? idle : 0;
        boolean sparesACore = !isHashing || cores.count(report.executor()) > 1;
        if (isDynamic && dismissed > 0 && dismissed == all && sparesACore && holdsOutputs.getAsBoolean()) {
            dismissed--;
        }
        if (cores.contains(report.executor())) {
            slots.setCount(report.executor(), all - dismissed);
        }
        long leastMillis = quietTicks >= LINGER_TICKS ? RESTING_PAUSE_MILLIS : LEAST_PAUSE_MILLIS;
        return new SlotReport.Reply(
                assignments, dismissed, Math.max(leastMillis, cores.elementSet().size()));
    }
}
