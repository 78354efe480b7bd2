package io.quorate.protocol.register;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.quorate.protocol.evidence.Decisions;
import io.quorate.protocol.evidence.EpochEnd;
import io.quorate.protocol.evidence.Validity;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.model.Names;
import io.quorate.protocol.wire.Decision;
import io.quorate.protocol.wire.EpochPlan;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.SortedSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * One seeded run through some changes of sites: a storm, and then a calm in which every change must come about and every
 * name be decided. Sites follow late, and one that loses its disk may come back with the file of an earlier epoch. A site that
 * has left runs on in its last epoch, and answers whoever is there.
 */
final class HandoverChaos {
    private static final long STEP_MILLIS = 100;
    private static final int STORM_STEPS_PER_PLAN = 400;
    private static final long CALM_MILLIS = 3_600_000;

    private final Network network;
    private final Random random;
    private final List<EpochPlan> plans;
    private final List<Federation> epochs = new ArrayList<>();
    private final List<Referee> referees = new ArrayList<>();
    private final List<Forger> forgers = new ArrayList<>();
    private final Set<String> liars;
    private final SortedSet<String> names = new TreeSet<>();
    private final Set<Node> cutOff = new HashSet<>();
    private final Set<Node> recovering = new LinkedHashSet<>();
    private final Map<Node, Integer> firstEpochs = new HashMap<>();
    private final int followsOneIn;
    private final int losesOneIn;
    private final boolean hasWithdrawals;
    private boolean isStormy = true;

    HandoverChaos(int sites, int faults, List<EpochPlan> plans, long seed, boolean hasWithdrawals) {
        this.plans = plans;
        network = new Network(sites, faults, seed * 0x9E3779B97F4A7C15L);
        random = network.random;
        liars = network.referee.liars;
        epochs.add(network.federation);
        referees.add(network.referee);
        forgers.add(new Forger(network));
        List<String> everyone = Stream.concat(
                        network.federation.sites().stream(),
                        plans.stream()
                                .filter(EpochPlan::hasJoining)
                                .map(plan -> plan.getJoining().getName()))
                .toList();
        int fewestFaults = plans.stream().mapToInt(EpochPlan::getFaults).reduce(faults, Math::min);
        for (int count = random.nextInt(3) == 0 ? 0 : fewestFaults; liars.size() < count; ) {
            liars.add(pick(everyone));
        }
        List.copyOf(network.nodes).forEach(this::admit);
        followsOneIn = pick(List.of(2, 20, 100));
        losesOneIn = pick(List.of(10, 40, 200));
        this.hasWithdrawals = hasWithdrawals;
        double loss = pick(List.of(0.0, 0.05, 0.3));
        int lateOneIn = pick(List.of(3, 10, 100));
        network.crashBeforeSync = pick(List.of(0.0, 0.01));
        network.tap = packet -> forgers.get(packet.from().epoch()).overhear(packet.message());
        network.delays = packet -> delays(packet, loss, lateOneIn);
        network.silence = (node, peer) -> network.nodes.stream()
                .noneMatch(other -> other.site.equals(peer) && other.isUp() && other.epoch() == node.epoch());
    }

    /** Disks are lost beside the liars. It may stall, but must stay safe. */
    void runOverloaded() {
        storm(1);
    }

    void run() {
        storm(0);
        isStormy = false;
        network.crashBeforeSync = 0;
        cutOff.clear();
        network.nodes.stream().filter(node -> !node.isUp()).forEach(Node::start);
        if (random.nextBoolean()) {
            network.nodes.stream().filter(this::isLiar).forEach(Node::crash);
        }
        demand(
                "reach the last epoch",
                () -> epochs.size() > plans.size()
                        && members().allMatch(node -> node.epoch() == plans.size() && node.isCaughtUp()));
        names.forEach(name -> pick(members().toList()).offer(name, "last"));
        demand(
                "decide every name",
                () -> members().allMatch(node -> names.stream().allMatch(node.register()::isDecided)));
        for (Node node : members().toList()) {
            for (Decision decision : node.decisions()) {
                assertThat(Decisions.open(network.verifierOf(present()), decision))
                        .isPresent();
            }
        }
    }

    private void storm(int extraFaults) {
        for (int step = 0; step < STORM_STEPS_PER_PLAN * plans.size(); step++) {
            disturb(extraFaults);
            advance();
        }
    }

    private void disturb(int extraFaults) {
        Node node = pick(network.nodes);
        int dice = random.nextInt(100);
        if (dice < 30) {
            offer(node);
        } else if (dice < 32) {
            node.crash();
        } else if (dice < 60) {
            if (!node.isUp()) {
                node.start();
            }
        } else if (dice < 64) {
            cutOff.add(node);
        } else if (dice < 69) {
            cutOff.clear();
        }
        if (random.nextInt(losesOneIn) == 0) {
            loseDisk(node, extraFaults);
        }
    }

    private void offer(Node node) {
        String name = Names.JOB + Math.max(0, names.size() - random.nextInt(3));
        if (node.isUp() && (isLiar(node) || node.judge(Node.proposal(name, "any")) instanceof Validity.Valid)) {
            names.add(name);
            node.offer(name, node.site + random.nextInt(2));
        }
    }

    /** A site counts among the f until it has caught up in the present epoch, as a newcomer does. */
    private void loseDisk(Node node, int extraFaults) {
        if (!isLiar(node)) {
            int fewestFaults = plans.stream()
                    .mapToInt(EpochPlan::getFaults)
                    .reduce(epochs.get(0).faults(), Math::min);
            if (!recovering.contains(node) && recovering.size() + liars.size() >= fewestFaults + extraFaults) {
                return;
            }
            recovering.add(node);
            referees.forEach(referee -> referee.forgetful.add(node.site));
        }
        int first = firstEpochs.get(node);
        moveTo(node, first + random.nextInt(node.epoch() - first + 1));
        node.restartWith(new TreeMap<>());
    }

    private void advance() {
        for (Node node : List.copyOf(network.nodes)) {
            if (node.isUp()) {
                approveAndFollow(node);
            }
            if (node.isUp() && isLiar(node)) {
                forgers.get(node.epoch()).lie(node);
                forgers.get(node.epoch()).lieAboutTheHandover(node);
            }
        }
        network.run(STEP_MILLIS);
        recovering.removeIf(node -> node.isCaughtUp()
                && !node.isInDoubt()
                && (node.epoch() == present().epoch() || !isMember(node, node.epoch() + 1))
                && node.register().epochEnd().isEmpty());
        check();
    }

    private void approveAndFollow(Node node) {
        if (node.epoch() < plans.size() && (!isStormy || random.nextInt(hasWithdrawals ? 10 : 40) == 0)) {
            boolean withdraws = isStormy && hasWithdrawals && random.nextDouble() < 0.4;
            Optional<EpochPlan> wanted = Optional.of(plans.get(node.epoch())).filter(unused -> !withdraws);
            node.step(register -> register.setWantedPlan(wanted));
        }
        if (!node.isUp() || (isStormy && random.nextInt(followsOneIn) != 0)) {
            return;
        }
        if (node.epoch() == present().epoch()) {
            node.register().epochEnd().ifPresent(this::beginEpoch);
        }
        if (node.epoch() < present().epoch() && isMember(node, node.epoch() + 1)) {
            moveTo(node, node.epoch() + 1);
            node.start();
        }
    }

    private void beginEpoch(EpochEnd end) {
        Federation next = end.follow(network.verifierOf(present())).orElseThrow();
        EpochPlan plan = plans.get(present().epoch());
        epochs.add(next);
        Referee referee = new Referee(network.verifierOf(next));
        referee.liars.addAll(liars);
        referee.liars.retainAll(next.sites());
        referee.forgetful.addAll(referees.get(0).forgetful);
        referees.add(referee);
        forgers.add(new Forger(network, network.verifierOf(next), referee));
        if (plan.hasJoining()) {
            admit(addNode(plan.getJoining().getName()));
        }
    }

    private void admit(Node node) {
        firstEpochs.put(node, node.epoch());
        node.isAllSaved = true;
        if (isLiar(node)) {
            Node twin = addNode(node.site);
            firstEpochs.put(twin, twin.epoch());
            twin.isAllSaved = true;
            twin.claimsToBeCaughtUp = true;
        }
    }

    private Node addNode(String site) {
        Node node = new Node(network, site);
        moveTo(node, present().epoch());
        node.journal = Register.firstJournal(present(), site);
        node.start();
        network.nodes.add(node);
        return node;
    }

    private void moveTo(Node node, int epoch) {
        node.moveTo(epochs.get(epoch), referees.get(epoch));
    }

    /** A value counts as soon as the liars could complete its decision, even long after its epoch has ended. */
    private void check() {
        Map<String, ByteString> bound = new HashMap<>();
        for (int epoch = 0; epoch < epochs.size(); epoch++) {
            for (Map.Entry<String, ByteString> each :
                    referees.get(epoch).decidable().entrySet()) {
                if (!bound.computeIfAbsent(each.getKey(), name -> each.getValue())
                        .equals(each.getValue())) {
                    throw new AssertionError(each.getKey() + " has a second value in epoch " + epoch);
                }
                if (present().epochOf(each.getValue()) > epoch) {
                    throw new AssertionError("epoch " + epoch + " has not handed over " + each.getKey());
                }
            }
        }
    }

    private void demand(String what, BooleanSupplier isMet) {
        long endMillis = network.nowMillis + CALM_MILLIS;
        while (!isMet.getAsBoolean()) {
            if (network.nowMillis > endMillis) {
                throw new AssertionError("the correct sites did not " + what + " beside " + liars + ": "
                        + members()
                                .map(node -> "%s in epoch %d (%s; %s)"
                                        .formatted(
                                                node.site,
                                                node.epoch(),
                                                node.register().catchUpStatus(),
                                                node.register().describeChange().orElse("")))
                                .toList());
            }
            advance();
        }
    }

    private List<Long> delays(Network.Packet packet, double loss, int lateOneIn) {
        if (!isStormy) {
            return List.of(Network.ONE_WAY_MILLIS + random.nextInt(20));
        }
        if (cutOff.contains(packet.from()) != cutOff.contains(packet.to()) || random.nextDouble() < loss) {
            return List.of();
        }
        return List.of((long) random.nextInt(random.nextInt(lateOneIn) == 0 ? 5_000 : 100));
    }

    private Federation present() {
        return epochs.get(epochs.size() - 1);
    }

    private Stream<Node> members() {
        return network.nodes.stream()
                .filter(node -> !isLiar(node) && isMember(node, present().epoch()));
    }

    private boolean isMember(Node node, int epoch) {
        return epochs.get(epoch).sites().contains(node.site);
    }

    private boolean isLiar(Node node) {
        return liars.contains(node.site);
    }

    private <T> T pick(List<T> choices) {
        return choices.get(random.nextInt(choices.size()));
    }
}
