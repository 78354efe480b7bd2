package io.quorate.engine.spark;

import com.google.common.collect.HashMultiset;
import com.google.common.collect.Multiset;
import io.quorate.engine.model.Assignment;
import io.quorate.engine.model.MachineInfo;
import io.quorate.engine.model.TaskBatch;
import io.quorate.engine.plan.Heartbeat;
import io.quorate.exchange.Holder;
import io.quorate.exchange.Holding;
import io.quorate.exchange.Pull;
import io.quorate.kernel.Frame;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/** Pulls one reduce's partition of its snapshot, and notes which holders it waits for. The job's thread reads, and any may watch or close. */
final class ReduceInput {
    /** Of the holders that a pull waits for, those that it has waited for longest. This keeps a heartbeat small. */
    private static final int MOST_HOLDERS_NAMED = 3;

    private final ExecutorAgent.Services services;
    private final Assignment assignment;
    private final int partition;
    private final Multiset<Holder> awaited = HashMultiset.create();

    /** Null until the first read. */
    private volatile Pull pull;

    private Map<Holder, MachineInfo> machines = Map.of();
    private volatile Optional<Pull.Losses> losses = Optional.empty();
    private volatile boolean received;
    private int samples;
    private boolean closed;

    ReduceInput(ExecutorAgent.Services services, Assignment assignment) {
        this.services = services;
        this.assignment = assignment;
        TaskBatch batch = assignment.taskBatch();
        this.partition = batch.job().layout().indexOf(batch.tasks().get(0));
    }

    Frame next() throws IOException {
        if (pull == null) {
            start(services.holders(assignment.snapshot()));
        }
        try {
            Frame frame = pull.next(partition);
            if (!received) {
                received = true;
            }
            return frame;
        } catch (Pull.Incomplete incomplete) {
            losses = Optional.of(incomplete.losses());
            throw incomplete;
        }
    }

    private synchronized void start(Messages.Holders holders) throws IOException {
        if (closed) {
            throw new InterruptedIOException("the run was stopped");
        }
        machines = holders.fingerprints().keySet().stream()
                .collect(Collectors.toMap(MachineInfo::holder, machine -> machine, (one, other) -> one));
        List<Holding> holdings = holders.fingerprints().entrySet().stream()
                .map(share -> new Holding(share.getKey().holder(), assignment.snapshot(), share.getValue()))
                .toList();
        pull = services.exchange().pull(holdings, partition, partition + 1);
    }

    Optional<Pull.Losses> losses() {
        return losses;
    }

    /** To be called several times between two heartbeats. */
    synchronized void sampleWait() {
        if (pull != null) {
            samples++;
            pull.waits().stream().limit(MOST_HOLDERS_NAMED).forEach(wait -> awaited.add(wait.holder()));
        }
    }

    /** Present if some holder was waited for three quarters of the time since this was last asked. */
    synchronized Optional<Heartbeat.Wait> takeWait() {
        Set<MachineInfo> holders = awaited.elementSet().stream()
                .filter(holder -> 4 * awaited.count(holder) >= 3 * samples)
                .map(machines::get)
                .collect(Collectors.toSet());
        Heartbeat.Wait wait = new Heartbeat.Wait(assignment.id(), holders, received);
        awaited.clear();
        samples = 0;
        received = false;
        return Optional.of(wait).filter(any -> !holders.isEmpty());
    }

    synchronized void close() {
        if (pull != null && !closed) {
            pull.close();
            services.copying().reduceEnded(assignment.taskBatch().job(), pull.taken());
        }
        closed = true;
    }
}
