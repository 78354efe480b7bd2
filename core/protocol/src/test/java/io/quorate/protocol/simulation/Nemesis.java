package io.quorate.protocol.simulation;

import com.google.protobuf.ByteString;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.PeerMessage.KindCase;
import io.quorate.protocol.wire.StoredPart;
import io.quorate.protocol.wire.VoteBatch;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.stream.Collectors;

/** Injects a seed's own mix of faults, and then heals them. */
final class Nemesis {
    private enum Fault {
        WEATHER,
        LOSS_OF_ONE_KIND,
        PARTITION,
        BLOCKED_LINK,
        CUT,
        PAUSE,
        CRASH,
        CRASH_WHILE_SYNCING,
        CRASH_OF_ALL,
        EMPTY_JOURNAL,
        OLD_JOURNAL,
        EMPTY_SITE,
        ENGINE_DEATH,
        ENGINE_DISCONNECTION,
        MACHINE_DEATH,
        BIT_FLIP,
        BAD_MACHINE,
        WEAK_SITE,
        JVM_DEATH,
        ROTTEN_SEGMENT,
        SLOW_SITE,
        FULL_STORE,
        FAILING_STORE,
        DAMAGED_INPUT,
        ROTTEN_PARTS
    }

    private static final List<Fault> LOSSES_OF_DATA =
            List.of(Fault.EMPTY_JOURNAL, Fault.OLD_JOURNAL, Fault.EMPTY_SITE, Fault.ROTTEN_PARTS);

    private final World world;
    private final Dice dice;
    private final Workload workload;
    private final FaultBudget budget;
    private final List<Fault> mix;
    private final int meanGapMillis;
    private final int longestMillis;
    private final List<Runnable> repairs = new ArrayList<>();
    private final Map<Node, List<SortedMap<String, ByteString>>> backups = new HashMap<>();
    private final List<Node> mayBeWeak;
    private final List<Node> lostAJvm = new ArrayList<>();
    private boolean healed;
    private Optional<DiskReplacer> replacer = Optional.empty();

    Nemesis(World world, Workload workload, int chaosMillis) {
        this.world = world;
        this.workload = workload;
        dice = world.dice();
        budget = new FaultBudget(world);
        mix = dice.shuffled(List.of(Fault.values())).subList(0, dice.anyScale(2, Fault.values().length));
        meanGapMillis = Math.max(20, chaosMillis / dice.anyScale(2, 60));
        longestMillis = dice.anyScale(300, 30_000);
        mayBeWeak = dice.shuffled(world.nodes()).subList(0, world.federation().faults());
        world.timeline().note("fault", () -> mix + " about every " + meanGapMillis + " ms for " + chaosMillis + " ms");
    }

    void start() {
        world.nodes().forEach(this::backUp);
        if (mix.contains(Fault.WEATHER)) {
            changeWeather();
        }
        if (dice.chance(0.3)) {
            loseOneKind();
        }
        next();
        // A name is decided in a few hundred milliseconds, which faults at random times would seldom hit.
        double ambushRate = dice.rateOrNone(0.6, 0.3);
        world.oracle().onSigning = (node, message) -> {
            if (!healed && dice.chance(message instanceof VoteBatch ? ambushRate / 4 : ambushRate)) {
                world.timeline().after(dice.below(2 * Network.ONE_WAY_MILLIS), () -> strike(node));
            }
        };
    }

    /** Until the faults are healed, sites lose their journals and their output only to a {@link DiskReplacer}. */
    void replaceDisksInTurn() {
        replacer = Optional.of(new DiskReplacer(world, workload, budget, this));
        replacer.get().replaceNext();
    }

    boolean isHealed() {
        return healed;
    }

    /** Ends every fault but the Byzantine sites and lone bad machines. Returns the sites that go dark for good instead. */
    List<Node> healAllButF() {
        healed = true;
        world.timeline().note("fault", () -> "everything is healed");
        world.network().weather = new Network.Weather(0, 0, dice.below(30), 0, 0);
        world.network().lossByKind.clear();
        world.network().unblockAll();
        repairs.forEach(Runnable::run);
        List<Node> dark = new ArrayList<>();
        for (Node node : dice.shuffled(world.correctNodes())) {
            if (dice.chance(0.4) && budget.charge(node, () -> false)) {
                world.timeline().note(node.toString(), () -> "goes dark for good");
                world.network().cut(node);
                node.crash();
                dark.add(node);
            }
        }
        return dark;
    }

    /** More than f of the sites lose their journals at once, and their operators rebuild the register from the stores. */
    void loseJournalsAndRebuild(List<Node> living) {
        // A rebuild takes n-f whole stores, and a store that has not saved its first head yet is none.
        long whole = living.stream()
                .filter(node -> node.store().decisions.readHead().hasRegisterHead())
                .count();
        if (whole < world.federation().size() - world.federation().faults()) {
            return;
        }
        world.timeline().note("fault", () -> "more than f journals are lost");
        living.forEach(Node::crash);
        world.correctNodes().forEach(node -> node.engine().forgetEverything());
        dice.shuffled(living)
                .subList(0, dice.between(world.federation().witnesses(), living.size()))
                .forEach(node -> node.replaceJournal(new TreeMap<>()));
        world.oracle()
                .forgetAllBut(living.stream()
                        .flatMap(node -> node.store().decisions.byName.keySet().stream())
                        .collect(Collectors.toSet()));
        living.forEach(Node::orderRebuild);
        living.forEach(Node::start);
        world.client().repeatEveryRequest();
    }

    /** Once all else is over: one more site loses its output, perhaps with no input left to recompute it from. */
    void loseOutput(List<Node> living) {
        Node node = dice.pick(living);
        // The replacer would take rot that nobody has seen yet for a loss that its site has not made up for.
        if (replacer.filter(DiskReplacer::isWaiting).isEmpty() && budget.charge(node, this::isOutputSafe)) {
            world.timeline().note("fault", () -> "the output rots at " + node);
            node.store().rotParts();
            if (dice.chance(0.4)) {
                world.oracle().traffic().someInputIsMissing = true;
                world.client().remove(workload.anyInput());
            }
        }
    }

    private void next() {
        world.timeline().after(dice.below(2 * meanGapMillis), () -> {
            if (!healed) {
                strike(dice.pick(world.nodes()));
                next();
            }
        });
    }

    private void strike(Node node) {
        if (healed) {
            return;
        }
        Fault fault = dice.pick(mix);
        if (replacer.isPresent() && LOSSES_OF_DATA.contains(fault)) {
            return;
        }
        world.timeline().note("fault", () -> fault + " at " + node);
        if (mix.contains(Fault.OLD_JOURNAL)) {
            world.nodes().forEach(this::backUp);
        }
        inject(fault, node);
    }

    private void backUp(Node node) {
        backups.computeIfAbsent(node, any -> new ArrayList<>()).add(node.copyOfJournal());
    }

    private void inject(Fault fault, Node node) {
        FakeEngine engine = node.engine();
        Network network = world.network();
        switch (fault) {
            case WEATHER -> changeWeather();
            case LOSS_OF_ONE_KIND -> loseOneKind();
            case PARTITION -> {
                network.unblockAll();
                network.separate(dice.some(world.nodes()));
                later(network::unblockAll);
            }
            case BLOCKED_LINK -> {
                dice.some(world.nodes()).forEach(to -> network.block(node, to));
                later(network::unblockAll);
            }
            case CUT -> {
                network.cut(node);
                later(() -> network.reconnect(node));
            }
            case PAUSE -> {
                node.pause();
                later(node::resume);
            }
            case CRASH -> crash(node);
            case CRASH_WHILE_SYNCING ->
                node.duringNextSync(() -> {
                    if (!healed) {
                        crash(node);
                    }
                });
            case CRASH_OF_ALL -> world.nodes().forEach(this::crash);
            case EMPTY_JOURNAL -> replaceJournal(node, new TreeMap<>(), () -> true);
            case OLD_JOURNAL -> rollBack(node);
            case EMPTY_SITE -> wipe(node);
            case ENGINE_DEATH, ENGINE_DISCONNECTION -> {
                node.detachEngine();
                if (fault == Fault.ENGINE_DEATH) {
                    engine.forgetEverything();
                }
                later(node::attachEngine);
            }
            case MACHINE_DEATH -> {
                Machine machine = dice.pick(engine.machines());
                engine.kill(machine);
                later(() -> engine.revive(machine));
            }
            case BIT_FLIP, BAD_MACHINE -> spoilMachine(engine, fault == Fault.BIT_FLIP);
            case WEAK_SITE -> weaken(node);
            case JVM_DEATH -> {
                // A third death would be the task's own fault, for all that a site can tell.
                if (!lostAJvm.contains(node)) {
                    lostAJvm.add(node);
                    engine.jvmDeaths = dice.between(1, 2);
                }
            }
            case ROTTEN_SEGMENT -> engine.rot(dice.below(workload.dataset().files() + 2));
            case SLOW_SITE -> slowDown(node);
            case FULL_STORE -> {
                node.store().full = true;
                later(() -> node.store().full = false);
            }
            case FAILING_STORE -> {
                // Its peers cannot tell this from lost input, and may rightly rescue output.
                world.oracle().traffic().someInputIsMissing = true;
                node.store().failing = true;
                later(() -> node.store().failing = false);
            }
            case DAMAGED_INPUT -> damageInput(node);
            case ROTTEN_PARTS -> {
                if (budget.charge(node, () -> isOutputSafe() && !maySignForRot(node))) {
                    node.store().rotParts();
                }
            }
        }
    }

    private void changeWeather() {
        Network.Weather weather = new Network.Weather(
                dice.rateOrNone(0.7, 0.5),
                dice.rateOrNone(0.5, 0.3),
                dice.anyScale(1, 1_000),
                dice.rateOrNone(0.5, 0.2),
                dice.anyScale(500, 20_000));
        world.timeline().note("fault", weather::toString);
        world.network().weather = weather;
    }

    private void loseOneKind() {
        KindCase kind = dice.pick(List.of(KindCase.REGISTER, KindCase.REGISTER, KindCase.VOTING, KindCase.CUSTODY));
        double loss = dice.between(30, 75) / 100.0;
        world.timeline().note("fault", () -> loss + " of " + kind + " messages are lost");
        world.network().lossByKind.clear();
        world.network().lossByKind.put(kind, loss);
    }

    private void crash(Node node) {
        node.crash();
        if (dice.chance(0.3)) {
            node.engine().forgetEverything();
        }
        later(node::start);
    }

    private boolean replaceJournal(Node node, SortedMap<String, ByteString> journal, BooleanSupplier alsoRecovered) {
        if (!budget.charge(node, () -> node.isCaughtUp() && alsoRecovered.getAsBoolean())) {
            return false;
        }
        crash(node);
        node.replaceJournal(journal);
        inventNamesFor(node);
        return true;
    }

    /** Throws no dice, so that each seed keeps its other faults. With the Byzantine sites, at most f sites ever lie. */
    private void inventNamesFor(Node victim) {
        if (world.byzantineSites().size() < world.federation().faults()
                && world.nodes().stream().noneMatch(node -> node.inventsNames)) {
            List<Node> peers = new ArrayList<>(world.correctNodes());
            peers.remove(victim);
            Node inventor = peers.get(meanGapMillis % peers.size());
            world.timeline().note("fault", () -> inventor + " invents names for peers that catch up");
            inventor.inventsNames = true;
        }
    }

    /** A rollback that no peer exposes lets a site vote twice, so it counts until all that it knew of is bound. */
    private void rollBack(Node node) {
        Set<String> open = Set.copyOf(world.client().awaited());
        replaceJournal(
                node,
                dice.pick(backups.get(node)),
                () -> world.correctNodes().stream()
                        .allMatch(peer ->
                                open.stream().allMatch(name -> world.oracle().knows(peer, name))));
    }

    private void wipe(Node node) {
        BooleanSupplier refilled = () -> !workload.holders().contains(node.site())
                || workload.inputs().stream().allMatch(node.store().input()::isWhole);
        List<FakeJob> withCode =
                workload.jobs().stream().filter(job -> hasCode(node, job)).toList();
        // An operator goes by the site's word, so one that says too early that it has all is believed.
        BooleanSupplier hasCodeBack =
                () -> node.hasRestoredOutput() || withCode.stream().allMatch(job -> !isOpen(job) || hasCode(node, job));
        if (replaceJournal(
                node, new TreeMap<>(), () -> refilled.getAsBoolean() && hasCodeBack.getAsBoolean() && isOutputSafe())) {
            node.engine().forgetEverything();
            node.store().wipe();
            inputLost(node);
        }
    }

    private static boolean hasCode(Node node, FakeJob job) {
        return node.store().holdsBlob(job.specification().getCodeDigest());
    }

    private boolean isOpen(FakeJob job) {
        return world.oracle().boundJob(job.id()) == job
                && world.oracle().valueOf(Names.OUTCOME + job.id()).isEmpty();
    }

    private void damageInput(Node node) {
        FakeDataset dataset = workload.anyInput();
        FakeInput input = node.store().input();
        if (workload.holders().contains(node.site()) && budget.charge(node, () -> input.isWhole(dataset))) {
            int file = dice.below(dataset.files());
            switch (dice.below(4)) {
                case 0 -> input.cutShort(dataset, file, 0);
                case 1 -> input.cutShort(dataset, file, FakeDataset.CHUNKS_PER_FILE - 1);
                default -> input.change(dataset, file, dice.below(FakeDataset.CHUNKS_PER_FILE));
            }
            inputLost(node);
        }
    }

    /** Half the time an operator delivers the files again. */
    private void inputLost(Node node) {
        world.oracle().traffic().someInputIsMissing = true;
        if (workload.holders().contains(node.site()) && dice.chance(0.5)) {
            later(() -> workload.inputs().forEach(node::refill));
        }
    }

    /** Whether each site holds what it has signed for in running jobs, and each acknowledged part is back at f+1 sites. */
    private boolean isOutputSafe() {
        return world.correctNodes().stream()
                        .allMatch(node ->
                                world.oracle().signedInOpenJobs(node).stream().allMatch(node.store()::holds))
                && world.oracle().acknowledgedParts().stream().allMatch(this::hasEnoughCopies);
    }

    /** A site trusts a part that it has just written, so it may sign for one that has rotted since. */
    private boolean maySignForRot(Node node) {
        return node.store()
                .rottenParts()
                .anyMatch(part ->
                        world.oracle().valueOf(Names.OUTCOME + part.getJobId()).isEmpty());
    }

    boolean hasEnoughCopies(StoredPart part) {
        long copies = world.correctNodes().stream()
                .filter(node -> node.store().holds(part))
                .count();
        return copies + world.byzantineSites().size() > world.federation().faults();
    }

    /** With no second site to outvote it, nothing is promised about a bad machine. */
    private void spoilMachine(FakeEngine engine, boolean once) {
        Machine machine = dice.pick(engine.machines());
        if (world.federation().faults() == 0 || !machine.isSound()) {
            return;
        }
        if (once) {
            machine.afflict(Defect.FLIPS_BITS, task -> true, dice.between(1, 2));
            return;
        }
        int oneIn = dice.anyScale(1, 4);
        Defect defect = dice.pick(List.of(
                Defect.REPEATS_ERROR, Defect.FLIPS_BITS, Defect.THROWS, Defect.FULL_DISK, Defect.DAMAGES_SPILLS));
        machine.afflict(defect, task -> task % oneIn == 0, Integer.MAX_VALUE);
        world.timeline().note("fault", () -> machine.name + " " + defect + " on one task in " + oneIn);
        // Each site may keep one bad machine for good, if it has another.
        if (machine != engine.machines().get(0) || engine.machines().size() == 1) {
            later(machine::repair);
        }
    }

    private void weaken(Node node) {
        if (mayBeWeak.contains(node) && !node.isByzantine()) {
            for (Machine machine : node.engine().machines()) {
                machine.afflict(Defect.LACKS_MEMORY);
                later(machine::repair);
            }
        }
    }

    private void slowDown(Node node) {
        int pacePercent = node.engine().pacePercent;
        if (pacePercent <= 100) {
            node.engine().pacePercent = dice.anyScale(120, 2_000);
            node.syncMillis = dice.anyScale(10, 1_500);
            node.store().latencyMillis = dice.anyScale(10, 3_000);
            later(() -> {
                node.engine().pacePercent = pacePercent;
                node.syncMillis = 4;
                node.store().latencyMillis = 3;
            });
        }
    }

    /** Makes the repair after a while, or when everything is healed if that comes first. */
    private void later(Runnable repair) {
        repairs.add(repair);
        world.timeline().after(dice.anyScale(10, longestMillis), () -> {
            if (!healed && repairs.remove(repair)) {
                repair.run();
            }
        });
    }
}
