package io.quorate.engine.plan;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Scene;
import io.quorate.engine.work.SurveyStep;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Gets each new executor's code loaded and compiled while the site has nothing else to do. A standby may never have
 * run a job when it must take over, and a cold JVM would then cost more than noticing the fault did.
 *
 * <p>A machine plays one scene at a time, on a core that the {@link Planner} counts as free, and so is told to give way
 * when it gets real work. Its assignments have negative IDs, which the planner never uses. Not thread-safe.
 */
public final class Rehearsals {
    private final int scenes;
    private final Set<String> executors = new HashSet<>();
    private final List<Assignment> due = new ArrayList<>();
    private final Map<String, Assignment> playingByExecutor = new HashMap<>();
    private long lastAssignment;

    /** @param scenes for each machine. Before them, and even with none, it connects to the store */
    public Rehearsals(int scenes) {
        this.scenes = scenes;
    }

    public void heardFrom(Machine machine) {
        if (executors.add(machine.executor())) {
            due.add(new Assignment(
                    --lastAssignment, machine, new SurveyStep.ListFiles("warm-up", /* onlyNewFiles= */ false)));
        }
    }

    public void executorRemoved(String executor) {
        executors.remove(executor);
        playingByExecutor.remove(executor);
        due.removeIf(assignment -> assignment.machine().executor().equals(executor));
    }

    /** Only a scene that went well has a successor: a rehearsal is never worth a second try. */
    public void ended(Assignment assignment, Report report) {
        if (assignment.id() >= 0 || !executors.contains(assignment.machine().executor())) {
            return;
        }
        playingByExecutor.remove(assignment.machine().executor());
        int next = assignment.work() instanceof Scene scene ? scene.number() + 1 : 0;
        if (next < scenes && (next == 0 || report instanceof Report.Ran)) {
            due.add(new Assignment(--lastAssignment, assignment.machine(), new Scene(next, next == scenes - 1)));
        }
    }

    /** What is to be launched now. Call it only while the site is idle. */
    public List<Assignment> takeDue() {
        List<Assignment> taken = List.copyOf(due);
        due.clear();
        taken.forEach(each -> playingByExecutor.put(each.machine().executor(), each));
        return taken;
    }

    /** What is to be cancelled, since it holds a core of the machine that this real work goes to. */
    public Optional<Assignment> takeInTheWayOf(Assignment real) {
        return Optional.ofNullable(playingByExecutor.remove(real.machine().executor()));
    }
}
