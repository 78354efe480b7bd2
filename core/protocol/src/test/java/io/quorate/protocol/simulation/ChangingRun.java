package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Violation.Promise.ONLY_WHAT_A_CLIENT_ASKED;
import static io.quorate.protocol.simulation.Violation.Promise.OUTPUT_IS_STORED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import io.quorate.protocol.core.Timing;
import io.quorate.protocol.evidence.Receipts;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PlanApproval;
import io.quorate.protocol.wire.StoredPart;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/**
 * One seed of whole sites whose operators draw changes, hesitate, withdraw and think again, under jobs, deliveries, faults, lost
 * disks and a liar. In the calm that follows, one more change must come about, and every job must end.
 */
final class ChangingRun {
    private static final int STEP_MILLIS = 500;
    private static final int STORM_STEPS = 240;
    private static final long CALM_MILLIS = 3_600_000;
    private static final int MOST_SITES = 8;

    private final World world;
    private final Dice dice;
    private final FakeBank bank;
    private final Operators operators;
    private final FakeDataset kept = FakeDataset.of("night", "payments", 4);
    private final List<String> ids = new ArrayList<>();
    private final Map<Node, Optional<EpochPlan>> wishes = new HashMap<>();
    private final SetMultimap<Node, EpochPlan> everWished = HashMultimap.create();
    private final Set<Node> wiped = new LinkedHashSet<>();
    private Optional<EpochPlan> goal = Optional.empty();

    /** The least that the present epoch, or a plan that may end it, tolerates. */
    private int faults;

    ChangingRun(long seed) {
        dice = new Dice(seed);
        int sites = dice.pick(List.of(4, 4, 4, 5, 6, 7));
        faults = sites == 7 ? dice.between(1, 2) : 1;
        world = new World(new World.Shape(sites, faults, 2, Timing.DEFAULT, 50), dice);
        world.oracle().traffic().someInputIsMissing = true;
        bank = new FakeBank(world);
        operators = new Operators(world, List.of(kept));
        operators.wish = node -> wishes.getOrDefault(node, Optional.empty());
        operators.count = bank::count;
        operators.onEnd = this::ended;
        world.oracle().onSigning = (node, message) -> Violation.require(
                !(message instanceof PlanApproval approval)
                        || !approval.hasPlan()
                        || everWished.containsEntry(node, approval.getPlan()),
                ONLY_WHAT_A_CLIENT_ASKED,
                "%s approves a plan that its operator does not",
                node);
    }

    World world() {
        return world;
    }

    long acknowledgedFiles() {
        return bank.acknowledged();
    }

    void run() {
        world.start();
        prepareOutputThatCannotBeRecomputed();
        world.network().weather = dice.pick(List.of(
                Network.Weather.CALM,
                new Network.Weather(0.01, 0.01, 30, 0.01, 2_000),
                new Network.Weather(0.1, 0.02, 100, 0.02, 3_000)));
        double lies = dice.pick(List.of(0.0, 0.2, 0.2));
        for (int step = 0; step < STORM_STEPS; step++) {
            ponder();
            work();
            disturb(lies);
            world.timeline().runFor(STEP_MILLIS);
        }
        calmDown();
    }

    private void prepareOutputThatCannotBeRecomputed() {
        FakeDataset removed = FakeDataset.of("removed", "old payments", 4);
        demand("catch up", () -> world.nodes().stream().allMatch(Node::isCaughtUp));
        List.of(kept, removed)
                .forEach(each -> world.client().adopt(each, world.federation().sites()));
        submit("first", removed);
        demand("end the first job", this::haveJobsEnded);
        world.client().remove(removed);
    }

    private void ponder() {
        if (dice.chance(goal.isEmpty() ? 0.2 : 0.02)) {
            goal = Optional.of(drawPlan());
        } else if (dice.chance(0.02)) {
            goal = Optional.empty();
        }
        for (Node node : operators.members()) {
            if (dice.chance(0.3)) {
                wish(node, goal.filter(unused -> dice.chance(0.95)));
            }
        }
    }

    private void wish(Node node, Optional<EpochPlan> plan) {
        wishes.put(node, plan);
        plan.ifPresent(each -> everWished.put(node, each));
    }

    private EpochPlan drawPlan() {
        Federation now = world.federation();
        while (true) {
            EpochPlan.Builder plan = EpochPlan.newBuilder()
                    .setEpoch(now.epoch() + 1)
                    .setFaults(dice.chance(0.5) ? now.faults() : dice.between(1, 2));
            if (dice.chance(0.5)) {
                List<String> liars = world.byzantineSites();
                plan.setLeaving(dice.pick(liars.isEmpty() || dice.chance(0.5) ? now.sites() : liars));
            }
            if (dice.chance(0.7)
                    && (now.size() < MOST_SITES || !plan.getLeaving().isEmpty())) {
                String name = Character.toString('a' + world.nodes().size());
                plan.getJoiningBuilder().setName(name).setSigningKey(Keys.keyOf(name));
            }
            if (Epochs.objectionTo(plan.build(), now).isEmpty() && faulty() <= plan.getFaults()) {
                faults = Math.min(faults, plan.getFaults());
                return plan.build();
            }
        }
    }

    private void work() {
        if (dice.chance(0.05)) {
            // Some are rivals for an ID of this or an earlier epoch.
            submit(dice.chance(0.25) ? dice.pick(ids) : "job-" + ids.size(), kept);
        }
        if (dice.chance(0.15)) {
            bank.deliver();
        }
    }

    private void submit(String id, FakeDataset input) {
        FakeJob job = new FakeJob(id, "code " + ids.size(), input, List.of(2)).taking(dice.between(100, 3_000));
        ids.add(id);
        world.client().submit(dice.chance(0.5) ? job.writing(1 << 18, 1 << 20) : job, dice.chance(0.2));
    }

    private void disturb(double lies) {
        Node node = dice.pick(operators.members());
        int roll = dice.below(100);
        if (roll < 3) {
            node.crash();
        } else if (roll < 5) {
            node.duringNextSync(node::crash);
        } else if (roll < 7) {
            world.network().cut(node);
        } else if (roll < 8) {
            node.pause();
        } else if (roll < 14 && mayFail(node)) {
            wipe(node);
        } else if (dice.chance(lies) && world.byzantineSites().isEmpty() && mayFail(node)) {
            turnLiar(node.turnByzantine());
        }
        operators.members().stream().filter(each -> dice.chance(0.15)).forEach(this::heal);
    }

    /** By the book: a site fails only while all others are ready, newcomers too. */
    private boolean mayFail(Node node) {
        return !node.isByzantine() && haveAllSettled() && faulty() < faults;
    }

    private int faulty() {
        wiped.removeIf(node -> !world.federation().sites().contains(node.site()) || isSettled(node));
        return wiped.size() + world.byzantineSites().size();
    }

    private void wipe(Node node) {
        wiped.add(node);
        node.crash();
        node.replaceJournal(new TreeMap<>());
        wishes.remove(node);
        if (dice.chance(0.5)) {
            node.engine().forgetEverything();
            node.store().wipe();
            operators.refillOnceUp(node);
        }
        node.start();
    }

    private void turnLiar(Liar liar) {
        liar.equivocates = dice.chance(0.5);
        liar.mutationRate = dice.pick(List.of(0.0, 0.05));
        liar.replayRate = dice.pick(List.of(0.0, 0.05, 0.3));
        liar.victims = dice.shuffled(world.federation().sites()).subList(0, 2);
        if (dice.chance(0.4)) {
            liar.withheld.add(dice.pick(List.of(Liar.Withheld.REGISTER, Liar.Withheld.CUSTODY)));
        }
    }

    private void heal(Node node) {
        node.start();
        node.resume();
        world.network().reconnect(node);
    }

    private void ended(EpochPlan plan) {
        bank.requireKeptUnder(plan);
        List<Node> staying = operators.members().stream()
                .filter(node -> !node.site().equals(plan.getLeaving()))
                .toList();
        for (StoredPart part : world.oracle().acknowledgedParts()) {
            Violation.require(
                    staying.stream()
                                    .filter(node -> node.isByzantine()
                                            || node.store().holds(part)
                                            || node.store().hasEverLost(part))
                                    .count()
                            > plan.getFaults(),
                    OUTPUT_IS_STORED,
                    "part %s of %s has too few copies when epoch %s begins",
                    part.getIndex(),
                    part.getJobId(),
                    plan.getEpoch());
        }
        faults = plan.getFaults();
        goal = Optional.empty();
    }

    /** A liar may then be gone for good. */
    private void calmDown() {
        world.network().weather = Network.Weather.CALM;
        boolean doLiarsStay = dice.chance(0.5);
        int epoch = world.federation().epoch();
        goal = Optional.of(drawPlan());
        operators.members().forEach(node -> wish(node, goal));
        demand("change once more", () -> {
            for (Node node : operators.members()) {
                node.duringNextSync(null);
                if (doLiarsStay || !node.isByzantine()) {
                    heal(node);
                } else if (node.isUp()) {
                    node.crash();
                }
            }
            return world.federation().epoch() > epoch && haveAllSettled();
        });
        demand("end every job", this::haveJobsEnded);
        demand(
                "keep every part",
                () -> world.oracle().acknowledgedParts().stream()
                        .allMatch(part -> operators.members().stream()
                                        .filter(node -> node.isByzantine()
                                                || node.store().holds(part))
                                        .count()
                                > world.federation().faults()));
        demand(
                "learn every outcome",
                () -> correctMembers().stream()
                        .allMatch(node ->
                                ids.stream().allMatch(id -> world.oracle().knows(node, Names.OUTCOME + id))));
        correctMembers().forEach(node -> ids.forEach(id -> requireReceipt(node, id)));
    }

    private void requireReceipt(Node node, String id) {
        assertThat(Receipts.verify(
                        world.keys().verifier(),
                        Receipts.of(
                                node.core().decision(Names.JOB + id).orElseThrow(),
                                node.core().decision(Names.OUTCOME + id).orElseThrow())))
                .isInstanceOf(Receipts.Proven.class);
        assertThat(world.oracle().valueOf(Names.OUTCOME + id).orElseThrow().hasCommitted())
                .isTrue();
    }

    private boolean haveJobsEnded() {
        return ids.stream()
                .allMatch(id -> world.oracle().valueOf(Names.OUTCOME + id).isPresent());
    }

    private boolean haveAllSettled() {
        return correctMembers().stream().allMatch(this::isSettled);
    }

    private boolean isSettled(Node node) {
        return node.isUp() && node.epoch == world.federation().epoch() && node.isReady();
    }

    private List<Node> correctMembers() {
        return operators.members().stream().filter(node -> !node.isByzantine()).toList();
    }

    private void demand(String what, BooleanSupplier isMet) {
        for (long waited = 0; !isMet.getAsBoolean(); waited += STEP_MILLIS) {
            if (waited > CALM_MILLIS) {
                throw new AssertionError("the sites did not %s beside %s:%n%s"
                        .formatted(
                                what,
                                world.byzantineSites(),
                                correctMembers().stream()
                                        .map(this::describe)
                                        .collect(Collectors.joining(System.lineSeparator()))));
            }
            world.timeline().runFor(STEP_MILLIS);
        }
    }

    private String describe(Node node) {
        if (!node.isUp()) {
            return node + " is down";
        }
        var view = node.core().view();
        return "%s in epoch %d: %s; %s; %s%s"
                .formatted(
                        node,
                        node.epoch,
                        view.getImpediment(),
                        view.getChangeOfSites(),
                        view.getCustody().getRestoring(),
                        view.getCustody().getNeedsInput());
    }
}
