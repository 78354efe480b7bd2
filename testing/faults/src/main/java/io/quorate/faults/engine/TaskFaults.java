package io.quorate.faults.engine;

import io.quorate.engine.TaskHook;
import io.quorate.faults.control.Fault;
import io.quorate.faults.control.Node;
import io.quorate.faults.control.TaskPlace;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.regex.Pattern;

/** The faults of a machine that runs tasks. */
public final class TaskFaults implements TaskHook {
    // These jobs wait for files, or halt, only so that a test can strike. They stand for jobs that share the executor's
    // JVM.
    private static final Pattern FAULT_TEST_JOBS =
            Pattern.compile("io\\.quorate\\.acceptance\\.jobs\\.(Staged|Gated|Watched|Halting)");

    private final Optional<Node> node = Node.ofThisProcess();

    @Override
    public boolean overridesCodeScan(String className) {
        return FAULT_TEST_JOBS.matcher(className).matches();
    }

    @Override
    public boolean overridesSandbox(String className) {
        return overridesCodeScan(className);
    }

    @Override
    public List<Path> folders() {
        return node.stream().map(self -> self.folder().createRoot()).toList();
    }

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
