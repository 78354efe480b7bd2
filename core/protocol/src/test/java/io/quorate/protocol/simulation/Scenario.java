package io.quorate.protocol.simulation;

import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import io.quorate.protocol.admission.QueueLimits;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.model.Levels;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Attempt;
import io.quorate.protocol.wire.Incident;
import io.quorate.protocol.wire.JobView;
import io.quorate.protocol.wire.MachineView;
import io.quorate.protocol.wire.PeerView;
import io.quorate.protocol.wire.Proposal;
import io.quorate.protocol.wire.Specification;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/**
 * A healthy federation with a dataset, for a test to script. The oracle watches here as in every seed, and all times are
 * simulated. The job has 16 maps and rounds of 4 and 2 reduces, each a second long; a site runs four at once.
 */
final class Scenario {
    static final int MAPS = 16;
    static final int FIRST_REDUCE = MAPS;
    static final int FIRST_FINAL = FIRST_REDUCE + 4;
    static final int TASKS = FIRST_FINAL + 2;
    static final List<Integer> ALL_TASKS = IntStream.range(0, TASKS).boxed().toList();

    private static final long PATIENCE_MILLIS = 3_600_000;

    final World world;
    final FakeDataset dataset;
    private long submittedAtMillis;

    Scenario() {
        this(World.Shape.of(1, 2), MAPS);
    }

    Scenario(World.Shape shape, int maps) {
        this(shape, maps, QueueLimits.DEFAULT);
    }

    Scenario(World.Shape shape, int maps, QueueLimits limits) {
        this(shape, FakeDataset.of("night", "payments", maps), limits);
    }

    Scenario(Levels release) {
        this(World.Shape.of(1, 2), FakeDataset.of("night", "payments", MAPS), QueueLimits.DEFAULT, release);
    }

    Scenario(World.Shape shape, FakeDataset dataset, QueueLimits limits) {
        this(shape, dataset, limits, Levels.CURRENT);
    }

    private Scenario(World.Shape shape, FakeDataset dataset, QueueLimits limits, Levels release) {
        world = new World(shape, new Dice(1));
        world.nodes().forEach(node -> node.release = release);
        world.foundingLevel = release.newest();
        world.queueLimits = limits;
        this.dataset = dataset;
        world.start();
        await(() -> world.nodes().stream().allMatch(Node::isCaughtUp));
        world.client().adopt(dataset, world.federation().sites());
        pass(Timing.DEFAULT.silenceMillis());
    }

    /** The sites are active, and then standby, in the order of their names. */
    FakeJob job(String id) {
        return unplacedJob(id).preferring(world.federation().sites());
    }

    /**
     * Every site shares it, in the order of their names, unless {@link FakeJob#sharedBy} says otherwise. With six stripes
     * the owners are ab, cd, ac, bd, ad and bc.
     */
    FakeJob stripedJob(String id, int stripes, List<Integer> partitionsInEachStripe) {
        Specification striped = Specification.newBuilder().setStripes(stripes).build();
        return new FakeJob(id, id, dataset, partitionsInEachStripe, dataset.splitBytes(), striped)
                .taking(1_000)
                .preferring(world.federation().sites());
    }

    FakeJob unplacedJob(String id) {
        return new FakeJob(id, id, dataset, List.of(4, 2)).taking(1_000);
    }

    FakeJob submit(FakeJob job) {
        submittedAtMillis = world.timeline().nowMillis();
        world.client().submit(job, false);
        return job;
    }

    Proposal outcome(FakeJob job) {
        await(() -> hasEnded(job));
        pass(1_000);
        return world.oracle().valueOf(Names.OUTCOME + job.id()).orElseThrow();
    }

    /** Waits for the fault-free result, and returns the time from the last submission to it. */
    long awaitCommit(FakeJob job) {
        assertThat(outcome(job).getCommitted().getResultsList()).isEqualTo(job.results());
        return world.oracle().boundAtMillis(Names.OUTCOME + job.id()) - submittedAtMillis;
    }

    long run(FakeJob job) {
        return awaitCommit(submit(job));
    }

    boolean hasEnded(FakeJob job) {
        return world.oracle().valueOf(Names.OUTCOME + job.id()).isPresent();
    }

    void await(BooleanSupplier condition) {
        assertThat(world.timeline().runUntil(condition, PATIENCE_MILLIS))
                .as("within a simulated hour")
                .isTrue();
    }

    void awaitAttempts(String site, int count) {
        await(() -> attempts(site).size() >= count);
    }

    void pass(long millis) {
        world.timeline().runFor(millis);
    }

    long nowMillis() {
        return world.timeline().nowMillis();
    }

    Node site(String site) {
        return world.node(site);
    }

    FakeEngine engine(String site) {
        return site(site).engine();
    }

    List<Attempt> attempts(String site) {
        return engine(site).computed();
    }

    /** A task is in the list as often as the site really computed it. */
    List<Integer> tasksRunAt(String site) {
        return attempts(site).stream().map(Attempt::getTask).sorted().toList();
    }

    /** What is left of {@link #tasksRunAt} after one run of the whole job. */
    List<Integer> tasksRerunAt(String site) {
        List<Integer> tasks = new ArrayList<>(tasksRunAt(site));
        assertThat(tasks).containsAll(ALL_TASKS);
        ALL_TASKS.forEach(tasks::remove);
        return tasks;
    }

    /** The next attempt at the task goes wrong, on whichever machine it runs. */
    void strikeOnce(String site, int task, Machine.Defect defect) {
        int[] strikes = {0};
        engine(site)
                .machines()
                .forEach(machine -> machine.afflict(defect, each -> each == task && strikes[0]++ == 0, 1));
    }

    void afflictAll(String site, Machine.Defect defect) {
        engine(site).machines().forEach(machine -> machine.afflict(defect));
    }

    List<String> order(FakeJob job) {
        return world.oracle()
                .valueOf(Names.JOB + job.id())
                .orElseThrow()
                .getJob()
                .getOrderList();
    }

    JobView view(String site, FakeJob job) {
        return site(site).core().jobView(job.id(), true).orElseThrow();
    }

    String explanation(String site, FakeJob job) {
        return view(site, job).getIncidentsList().stream()
                .map(Incident::getText)
                .collect(joining("\n"));
    }

    List<String> quarantined() {
        return world.nodes().stream()
                .flatMap(node -> node.core().view().getMachinesList().stream())
                .filter(machine -> !machine.getQuarantineReason().isEmpty())
                .map(MachineView::getName)
                .toList();
    }

    List<String> distrustedBy(String site) {
        return site(site).core().view().getPeersList().stream()
                .filter(peer -> peer.getDemerits() > 0)
                .map(PeerView::getName)
                .toList();
    }

    /** The fewest sites that really hold any one part of any committed job. */
    long fewestCopies() {
        return world.oracle().acknowledgedParts().stream()
                .mapToLong(part -> world.nodes().stream()
                        .filter(node -> node.store().holds(part))
                        .count())
                .min()
                .orElseThrow();
    }
}
