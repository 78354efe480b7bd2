package io.quorate.engine.plan;

import io.quorate.engine.plan.Rounds.Round;
import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Audit;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition;
import io.quorate.engine.work.Machine;
import io.quorate.engine.work.OpenedJob;
import io.quorate.engine.work.Outcome;
import io.quorate.engine.work.Place;
import io.quorate.engine.work.Report;
import io.quorate.engine.work.Work;
import io.quorate.protocol.model.TaskLayout;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.EngineEvent;
import io.quorate.protocol.wire.RunTasks;
import io.quorate.protocol.wire.Trouble;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;

/** One open job: which of its tasks may start, and what follows from each that ends. */
final class JobPlan implements Backlog {
    // A child JVM takes about a second to start and is cold, so it is kept for longer.
    private static final long PROBATION_TIME_BOX_MILLIS = 3_000;
    // Half a minute between tries to replace a lost output that cannot be made.
    private static final int LONGEST_PAUSE_TICKS = 60;
    // A second. Maps wait no longer than this to learn where their splits lie.
    private static final int LOCATING_TICKS = 2;

    private record Pause(int ticks, long endTick) {}

    private final OpenedJob job;
    private final TaskLayout layout;
    private final Fleet fleet;
    private final Consumer<EngineEvent> events;
    private final Rounds rounds;
    private final Complaints complaints;
    private final Probation probation = new Probation();
    private final Map<Integer, Pause> pauses = new HashMap<>();

    private long tick;
    private long mapsStartAtTick;

    JobPlan(OpenedJob job, Collection<Integer> suspects, Fleet fleet, Consumer<EngineEvent> events) {
        this.job = job;
        this.layout = job.layout();
        this.fleet = fleet;
        this.events = events;
        this.rounds = new Rounds(layout);
        this.complaints = new Complaints(job, rounds, events);
        suspects.forEach(probation::suspect);
    }

    OpenedJob job() {
        return job;
    }

    void run(RunTasks request) {
        for (int task : request.getTasksList()) {
            if (layout.contains(task)) {
                rounds.queueOf(task).ask(task, request.getAgain(), request.getAvoidMachinesList());
            } else {
                report(trouble(task, "", "job " + job.id() + " has no task " + task));
            }
        }
    }

    void awaitLocations() {
        if (rounds.get(0).queue().countRunning() == 0) {
            mapsStartAtTick = tick + LOCATING_TICKS;
        }
    }

    void located(Map<Integer, List<String>> hosts) {
        hosts.forEach(rounds.get(0).queue()::locate);
        if (hosts.isEmpty() || rounds.get(0).queue().isHeadLocated(fleet)) {
            mapsStartAtTick = 0;
        }
    }

    void tick() {
        tick++;
        rounds.forEach(round -> round.runners().tick());
    }

    void fleetChanged() {
        rounds.forEach(round -> round.outputs().recount(fleet::isAlive));
    }

    /** Answers what needs no core, then asks for the lost outputs that waiting reduces need. */
    void settle() {
        for (int round = 0; round < rounds.size(); round++) {
            TaskQueue queue = rounds.get(round).queue();
            if (queue.hasUnchecked()) {
                settleUnchecked(round, queue);
            }
        }
        for (int round = layout.lastRound(); round > 0; round--) {
            TaskQueue queue = rounds.get(round).queue();
            if (queue.hasWaiting()) {
                replaceMissing(rounds.get(round - 1));
            }
        }
    }

    private void settleUnchecked(int round, TaskQueue queue) {
        RoundOutputs outputs = rounds.get(round).outputs();
        if (round == 0) {
            queue.check(task -> outputs.holds(task) && repeat(task, Edition.EMPTY));
            return;
        }
        Round upstream = rounds.get(round - 1);
        if (upstream.queue().isIdle() && upstream.outputs().knowsAll()) {
            queue.check(task -> outputs.holds(task)
                    && upstream.outputs()
                            .isUnchangedSince(
                                    outputs.latest(task).orElseThrow().upstreamVersion(), layout.indexOf(task))
                    && repeat(task, upstream.outputs().edition()));
        } else {
            queue.release(task -> !outputs.holds(task));
        }
    }

    private boolean repeat(int task, Edition upstream) {
        Attempt before = rounds.outputsOf(task).latest(task).orElseThrow().attempt();
        report(before.toBuilder()
                .setConsumed(upstream.lineage())
                .setRepeated(true)
                .build());
        return true;
    }

    private void replaceMissing(Round round) {
        round.outputs().missing().stream()
                .filter(task -> !round.queue().isPending(task))
                .filter(task -> !pauses.containsKey(task) || pauses.get(task).endTick() <= tick)
                .forEach(task -> round.queue().ask(task, true, List.of()));
    }

    private boolean isReady(int round) {
        return rounds.get(round).queue().hasWaiting() && hasInput(round);
    }

    private boolean hasInput(int round) {
        if (round == 0) {
            return tick >= mapsStartAtTick;
        }
        Round upstream = rounds.get(round - 1);
        return upstream.queue().isIdle() && upstream.outputs().holdsAll();
    }

    @Override
    public int countReady() {
        int ready = 0;
        for (int round = 0; round < rounds.size(); round++) {
            ready += isReady(round) ? rounds.get(round).queue().countWaiting() : 0;
        }
        return ready;
    }

    @Override
    public Optional<Work> next(Machine machine) {
        return next(machine, true).or(() -> next(machine, false)).or(() -> backup(machine));
    }

    private Optional<Work> backup(Machine machine) {
        for (int round = 0; round < rounds.size(); round++) {
            Round its = rounds.get(round);
            List<Integer> tasks = its.runners().takeLate(machine, fleet.usable().size()).stream()
                    .flatMap(List::stream)
                    .filter(task -> its.queue().accepts(task, machine, fleet))
                    .toList();
            if (!tasks.isEmpty() && hasInput(round)) {
                return Optional.of(bundle(round, tasks, its.queue().isUrgent(tasks.get(0))));
            }
        }
        return Optional.empty();
    }

    @Override
    public void launched(Assignment assignment) {
        if (assignment.work() instanceof Bundle bundle) {
            rounds.get(bundle.round()).runners().launched(assignment);
        }
    }

    private Optional<Work> next(Machine machine, boolean urgentOnly) {
        for (int round = 0; round < rounds.size(); round++) {
            if (isReady(round)) {
                TaskQueue queue = rounds.get(round).queue();
                int pending = queue.countWaiting() + queue.countRunning();
                int limit = rounds.get(round).pace().bundleSize(pending, fleet.usableCores());
                List<Integer> tasks = queue.take(machine, fleet, urgentOnly, probation::covers, limit);
                if (!tasks.isEmpty()) {
                    return Optional.of(bundle(round, tasks, urgentOnly));
                }
            }
        }
        return Optional.empty();
    }

    private Bundle bundle(int round, List<Integer> tasks, boolean afresh) {
        Map<Integer, Bundle.Replaced> replaced = new HashMap<>();
        for (int task : tasks) {
            rounds.outputsOf(task)
                    .latest(task)
                    .ifPresent(before -> replaced.put(task, new Bundle.Replaced(before.digest(), before.place())));
        }
        boolean onProbation = probation.covers(tasks.get(0));
        return new Bundle(
                job,
                round,
                tasks,
                round == 0 ? Edition.EMPTY : rounds.get(round - 1).outputs().edition(),
                replaced,
                afresh,
                onProbation,
                onProbation
                        ? PROBATION_TIME_BOX_MILLIS
                        : rounds.get(round).pace().timeBoxMillis());
    }

    /** Audits run on the machine that holds the block, however busy or distrusted it is. */
    List<Audit> takeAudits() {
        return complaints.takeAudits();
    }

    void overran(Assignment assignment, int task) {
        Bundle bundle = (Bundle) assignment.work();
        Runners runners = rounds.get(bundle.round()).runners();
        if (runners.overran(assignment)) {
            for (int other : bundle.tasks()) {
                if (other != task && runners.decides(assignment, other, false)) {
                    rounds.queueOf(task).putBack(other);
                }
            }
        }
    }

    @Override
    public void ended(Assignment assignment, Report report) {
        if (assignment.work() instanceof Audit audit) {
            complaints.auditEnded(audit, report);
            return;
        }
        Bundle bundle = (Bundle) assignment.work();
        Runners runners = rounds.get(bundle.round()).runners();
        Map<Integer, Outcome> outcomes = new HashMap<>();
        if (report instanceof Report.Ran ran) {
            ran.outcomes().forEach(outcome -> outcomes.put(outcome.task(), outcome));
            if (ran.outcomes().stream().allMatch(Outcome.Computed.class::isInstance)) {
                rounds.get(bundle.round())
                        .pace()
                        .measured(bundle.tasks().size(), outcomes.size(), ran.elapsedMillis(), fleet.usableCores());
                runners.measured(outcomes.size(), ran.elapsedMillis());
            }
        }
        runners.ended(assignment);
        for (int task : bundle.tasks()) {
            if (!runners.decides(assignment, task, outcomes.get(task) instanceof Outcome.Computed)) {
                continue;
            }
            if (report instanceof Report.Lost) {
                probation.suspect(task);
            }
            taskEnded(task, outcomes.get(task), assignment);
        }
    }

    /** @param outcome null if the task did not get its turn */
    private void taskEnded(int task, Outcome outcome, Assignment assignment) {
        Bundle bundle = (Bundle) assignment.work();
        if (outcome instanceof Outcome.Computed computed) {
            Place place = new Place(
                    assignment.machine(), assignment.id(), bundle.tasks().indexOf(task));
            computed(computed, place, bundle.upstream());
        } else if (outcome instanceof Outcome.Fruitless fruitless) {
            fruitless(fruitless.attempt(), bundle);
        } else if (outcome instanceof Outcome.Killed killed && probation.isKilledAgain(task)) {
            fruitless(killed.ifRepeated(), bundle);
        } else if (outcome instanceof Outcome.Unreadable complaint) {
            complained(complaint, bundle, assignment.machine());
        } else {
            if (outcome instanceof Outcome.Suspect) {
                probation.suspect(task);
            }
            rounds.queueOf(task).putBack(task);
        }
    }

    private void computed(Outcome.Computed computed, Place place, Edition upstream) {
        int task = computed.task();
        Attempt attempt =
                computed.attempt().toBuilder().setConsumed(upstream.lineage()).build();
        rounds.outputsOf(task)
                .put(task, new RoundOutputs.Output(attempt, place, upstream.version()), computed.changed());
        rounds.queueOf(task).end(task);
        probation.succeeded(task);
        complaints.forget(task);
        pauses.remove(task);
        report(attempt);
    }

    private void fruitless(Attempt attempt, Bundle bundle) {
        int task = attempt.getTask();
        rounds.queueOf(task).end(task);
        probation.failed(task, attempt.getResult().getFailure());
        complaints.forget(task);
        if (rounds.outputsOf(task).latest(task).isPresent()
                && !rounds.outputsOf(task).holds(task)) {
            // Nobody need ask for this task again, so the engine has to pace and place its own retries.
            int ticks = pauses.containsKey(task)
                    ? Math.min(LONGEST_PAUSE_TICKS, 2 * pauses.get(task).ticks())
                    : 1;
            pauses.put(task, new Pause(ticks, tick + ticks));
            rounds.queueOf(task).avoid(task, List.of(attempt.getMachine()));
        }
        report(attempt.toBuilder().setConsumed(bundle.upstream().lineage()).build());
    }

    private void complained(Outcome.Unreadable complaint, Bundle bundle, Machine reader) {
        if (!complaints.takeUp(complaint, bundle, reader)) {
            String description = "its input was unreadable again: " + complaint.description();
            fruitless(trouble(complaint.task(), reader.name(), description), bundle);
        }
    }

    private Attempt trouble(int task, String machine, String description) {
        return Attempt.newBuilder()
                .setJobId(job.id())
                .setTask(task)
                .setMachine(machine)
                .setTrouble(Trouble.newBuilder().setDescription(description))
                .build();
    }

    private void report(Attempt attempt) {
        events.accept(EngineEvent.newBuilder().setAttempt(attempt).build());
    }
}
