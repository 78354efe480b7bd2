package io.quorate.protocol.simulation;

import io.quorate.protocol.register.Plans;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PlanApproval;
import java.util.List;
import java.util.Optional;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/** Approve one change of sites after another, start each site anew when its epoch has ended, and fill a newcomer's store. */
final class Operators {
    private static final int LOOK_MILLIS = 500;

    private final World world;
    private final List<FakeDataset> datasets;
    private int lastEpoch;

    Predicate<String> approves = site -> true;

    /** What each site's operator wants now. */
    Function<Node, Optional<EpochPlan>> wish = node -> Optional.empty();

    /** The shell's count of sealed files. Without banks every count is clean. */
    BiConsumer<Node, PlanApproval> count =
            (node, approval) -> node.deliver(new Event.SealsCounted(approval, Optional.empty()));

    /** Told of the plan that has ended an epoch, before any site follows. */
    Consumer<EpochPlan> onEnd = plan -> {};

    /** @param changes see {@link Plans} */
    Operators(World world, String changes, FakeDataset... datasets) {
        this(world, List.of(datasets));
        List<EpochPlan> plans = Plans.parse(changes, world.federation().faults(), Keys::keyOf);
        lastEpoch = plans.size();
        wish = node -> plans.stream().skip(node.epoch).findFirst().filter(unused -> approves.test(node.site()));
    }

    Operators(World world, List<FakeDataset> datasets) {
        this.world = world;
        this.datasets = datasets;
        world.timeline().after(0, this::look);
    }

    boolean haveFinished() {
        return world.federation().epoch() == lastEpoch
                && members().stream()
                        .filter(node -> node.isUp() && !node.isByzantine())
                        .allMatch(node -> node.epoch == lastEpoch && node.isReady());
    }

    List<Node> members() {
        return world.federation().sites().stream().map(world::node).toList();
    }

    private void look() {
        world.timeline().after(LOOK_MILLIS, this::look);
        for (Node node : List.copyOf(world.nodes())) {
            if (node.isUp()) {
                follow(node);
            }
            if (node.isCaughtUp()) {
                node.deliver(new Event.FromOperator(wish.apply(node)));
                node.core().planStanding().pending().ifPresent(approval -> count.accept(node, approval));
            }
        }
    }

    private void follow(Node node) {
        if (node.epoch == world.federation().epoch() && node.isIdle()) {
            node.core().epochEnd().ifPresent(end -> {
                EpochPlan plan = end.open(world.keys().verifier()).orElseThrow();
                onEnd.accept(plan);
                world.keys().follow(end);
                admit(plan);
            });
        }
        if (node.epoch == world.federation().epoch()) {
            return;
        }
        if (!world.federation().asOf(node.epoch + 1).sites().contains(node.site())) {
            if (isNeededNoMore(node)) {
                node.crash();
            }
        } else if (node.core().epochEnd().isPresent()
                || !node.core().takePeersAhead().isEmpty()) {
            node.crash();
            node.epoch++;
            node.start();
        }
    }

    private boolean isNeededNoMore(Node retired) {
        return members().stream().filter(Node::isUp).allMatch(member -> member.epoch > retired.epoch);
    }

    private void admit(EpochPlan plan) {
        if (plan.hasJoining()) {
            Node newcomer =
                    world.addNode(plan.getJoining().getName(), plan.getJoining().getName());
            newcomer.start();
            refillOnceUp(newcomer);
        }
    }

    void refillOnceUp(Node node) {
        if (node.isCaughtUp()) {
            datasets.forEach(node::refill);
        } else {
            world.timeline().after(LOOK_MILLIS, () -> refillOnceUp(node));
        }
    }
}
