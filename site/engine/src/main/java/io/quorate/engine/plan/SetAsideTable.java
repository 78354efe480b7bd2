package io.quorate.engine.plan;

import com.google.common.collect.Lists;
import io.quorate.engine.model.SetAsideOrders;
import io.quorate.engine.model.SetAsideRange;
import io.quorate.protocol.model.Stripes;
import io.quorate.protocol.wire.Attempt;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;

/**
 * Decides which maps of one job set records aside, and which read such records in place of their input.
 *
 * <p>Records are one attempt. They serve a map once for each stripe, and only as its first attempt. They are all
 * discarded when the map is in doubt for any stripe, and the attempt that follows sets its own aside.
 */
final class SetAsideTable {
    private final Stripes stripes;
    private final Reuse reuse;
    private final Placement placement;
    private final boolean preparing;

    /** By the coordinator's numbers, the maps that have had an attempt. */
    private final BitSet attempted = new BitSet();

    private boolean stopped;

    SetAsideTable(Reuse reuse, Placement placement) {
        this.stripes = reuse.job().stripes();
        this.reuse = reuse;
        this.placement = placement;
        this.preparing = reuse.job().preparing();
        this.stopped = reuse.job().onlyCutsStripes();
    }

    /** No later run sets anything aside. */
    void stop() {
        stopped = true;
    }

    /** The few maps that break ties set nothing aside, so a site that does not share the job keeps nothing of it. */
    boolean setsAside(RoundState scan) {
        return !stopped && scan.round() == 0 && (preparing || scan.isMostlyWanted());
    }

    boolean isFirstAttempt(RoundState scan, int map, TaskRequest request) {
        return scan.round() == 0
                && !request.again()
                && scan.stripes().stream().noneMatch(stripe -> attempted.get(stripes.jobTask(stripe, map)));
    }

    /** The records that the map can read, on a machine that may run it. */
    Optional<SetAsideRecords> find(RoundState scan, int map, TaskRequest request) {
        return !isFirstAttempt(scan, map, request)
                ? Optional.empty()
                : reuse.recordsOf(map, scan.stripes())
                        .filter(records -> placement.accepts(request, records.holder(), true));
    }

    /** An isolated run sets nothing aside, since it is to show whether its own stripes fail. */
    SetAsideOrders ordersFor(RoundState scan, BatchAttempt run) {
        TaskRequest request = run.batch.request;
        Map<Integer, List<SetAsideRange>> sources = new HashMap<>();
        run.tasks.forEach(map -> find(scan, map, request)
                .filter(records -> records.holder().equals(run.machine))
                .ifPresent(records -> sources.put(map, records.of(scan.stripes()))));
        boolean scans = setsAside(scan) && !run.isolated && sources.size() < run.tasks.size();
        List<Integer> others = IntStream.range(0, scans ? stripes.count() : 0)
                .filter(stripe -> !scan.stripes().contains(stripe))
                .filter(stripe -> run.tasks.stream().anyMatch(map -> lacksRecords(map, stripe)))
                .boxed()
                .toList();
        return new SetAsideOrders(others, sources);
    }

    /** Whether a takeover of this stripe could use records of the map, and would find none. */
    private boolean lacksRecords(int map, int stripe) {
        return !attempted.get(stripes.jobTask(stripe, map))
                && reuse.recordsOf(map, List.of(stripe))
                        .filter(records -> placement.accepts(TaskRequest.PLAIN, records.holder(), true))
                        .isEmpty();
    }

    /** An earlier engine may have made the same attempt from inherited records, so this one must not count as computing it again. */
    static List<Attempt> toReport(BatchAttempt run, int task, List<Attempt> attempts) {
        return run.orders.sources().getOrDefault(task, List.of()).stream()
                        .anyMatch(range -> range.job() == SetAsideRange.INHERITED)
                ? Lists.transform(
                        attempts, attempt -> attempt.toBuilder().setReused(true).build())
                : attempts;
    }

    /** However it has ended. */
    void taskEnded(RoundState round, int task) {
        if (round.round() == 0) {
            round.stripes().forEach(stripe -> attempted.set(stripes.jobTask(stripe, task)));
        }
    }
}
