package io.quorate.protocol.simulation;

import io.quorate.protocol.register.Plans;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.EpochPlan;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;

/** Approve one change of sites after another, start each site anew when its epoch has ended, and fill a newcomer's store. */
final class Operators {
    private static final int LOOK_MILLIS = 500;

    private final World world;
    private final List<EpochPlan> plans;
    private final List<FakeDataset> datasets;

    Predicate<String> approves = site -> true;

    /** @param changes see {@link Plans} */
    Operators(World world, String changes, FakeDataset... datasets) {
        this.world = world;
        this.datasets = List.of(datasets);
        plans = Plans.parse(changes, world.federation().faults(), Keys::keyOf);
        world.timeline().after(0, this::look);
    }

    boolean haveFinished() {
        return world.federation().epoch() == plans.size()
                && members().stream()
                        .filter(node -> node.isUp() && !node.isByzantine())
                        .allMatch(node -> node.epoch == plans.size() && node.isReady());
    }

    private List<Node> members() {
        return world.federation().sites().stream().map(world::node).toList();
    }

    private void look() {
        world.timeline().after(LOOK_MILLIS, this::look);
        for (Node node : List.copyOf(world.nodes())) {
            if (node.isUp()) {
                follow(node);
            }
            if (node.isCaughtUp() && node.epoch < plans.size() && approves.test(node.site())) {
                node.deliver(new Event.FromOperator(Optional.of(plans.get(node.epoch)), Optional.empty()));
            }
        }
    }

    private void follow(Node node) {
        if (node.epoch == world.federation().epoch() && node.isIdle()) {
            node.core().epochEnd().ifPresent(end -> {
                world.keys().follow(end);
                admit(plans.get(node.epoch));
            });
        }
        if (node.epoch == world.federation().epoch()) {
            return;
        }
        if (!world.federation().asOf(node.epoch + 1).sites().contains(node.site())) {
            if (members().stream().filter(Node::isUp).allMatch(member -> member.epoch > node.epoch)) {
                node.crash();
            }
        } else if (node.core().epochEnd().isPresent()
                || !node.core().takePeersAhead().isEmpty()) {
            node.crash();
            node.epoch++;
            node.start();
        }
    }

    private void admit(EpochPlan plan) {
        if (plan.hasJoining()) {
            Node newcomer =
                    world.addNode(plan.getJoining().getName(), plan.getJoining().getName());
            newcomer.start();
            refillOnceUp(newcomer);
        }
    }

    private void refillOnceUp(Node newcomer) {
        if (newcomer.isCaughtUp()) {
            datasets.forEach(newcomer::refill);
        } else {
            world.timeline().after(LOOK_MILLIS, () -> refillOnceUp(newcomer));
        }
    }
}
