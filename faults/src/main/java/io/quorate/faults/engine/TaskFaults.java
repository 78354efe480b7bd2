package io.quorate.faults.engine;

import io.quorate.engine.TaskHook;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.Node;
import io.quorate.faults.control.TaskPlace;
import java.io.IOException;
import java.util.Optional;

/** The faults of a machine that runs tasks. */
public final class TaskFaults implements TaskHook {
    private final Optional<Node> node = Node.ofThisProcess();

    @Override
    public void beforeProbe() throws IOException {
        if (node.isPresent()) {
            node.get().failIfFull(Fault.Disk.SCRATCH);
        }
    }

    @Override
    public Session begin(
            String machine, String jobId, int task, int round, int index, int tasksInRound, boolean lastRound)
            throws IOException {
        if (node.isEmpty()) {
            return Session.NONE;
        }
        if (!lastRound) {
            // Spark writes the segments, out of our reach. The last round writes to the store instead.
            node.get().failIfFull(Fault.Disk.SCRATCH);
        }
        return new FaultyTask(node.get(), new TaskPlace(jobId, round, index, tasksInRound));
    }
}
