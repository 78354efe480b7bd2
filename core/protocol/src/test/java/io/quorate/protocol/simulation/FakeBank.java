package io.quorate.protocol.simulation;

import static io.quorate.protocol.simulation.Violation.Promise.OUTPUT_IS_STORED;

import com.google.common.collect.Sets;
import io.quorate.protocol.model.Epochs;
import io.quorate.protocol.model.Federation;
import io.quorate.protocol.register.PlanStanding;
import io.quorate.protocol.site.Event;
import io.quorate.protocol.wire.EpochPlan;
import io.quorate.protocol.wire.PlanApproval;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;

/**
 * Delivers sealed files to just 2f+1 sites while the sites change, by the client's rule, and counts them by the coordinator's.
 * Liars sign for all, and say that they know of no plan.
 */
final class FakeBank {
    private static final class File {
        final Set<String> signers = new TreeSet<>();
        final Set<String> sparing = new TreeSet<>();
        int epoch;
        boolean isAcknowledged;
    }

    private final World world;
    private final Dice dice;
    private final List<File> files = new ArrayList<>();

    FakeBank(World world) {
        this.world = world;
        dice = world.dice();
    }

    void deliver() {
        Federation sites = world.federation();
        File file = new File();
        file.epoch = sites.epoch();
        file.signers.addAll(dice.shuffled(sites.sites()).subList(0, sites.correctMajority()));
        files.add(file);
        sites.sites().forEach(site -> world.timeline().after(dice.below(300), () -> ask(world.node(site), file)));
    }

    /** The answer may come long after the look. A site that misses a copy has an operator carry it. */
    void count(Node node, PlanApproval approval) {
        List<File> scarce = files.stream()
                .filter(file -> !Epochs.areEnoughAfter(approval.getPlan(), world.federation(), holdersOf(file)))
                .toList();
        Optional<String> obstacle = scarce.stream().findAny().map(file -> "a sealed file has too few copies");
        node.inThisLife(dice.below(400), () -> node.deliver(new Event.SealsCounted(approval, obstacle)));
        if (dice.chance(0.2)) {
            scarce.forEach(file -> file.signers.addAll(world.federation().sites()));
        }
    }

    /** When the epoch ends by this plan. */
    void requireKeptUnder(EpochPlan plan) {
        int faults = Math.max(plan.getFaults(), world.federation().faults());
        for (File file : files) {
            Violation.require(
                    !file.isAcknowledged
                            || Sets.difference(holdersOf(file), Set.of(plan.getLeaving()))
                                            .size()
                                    > 2 * faults,
                    OUTPUT_IS_STORED,
                    "an acknowledged sealed file is only at %s when epoch %s begins",
                    file.signers,
                    plan.getEpoch());
        }
    }

    long acknowledged() {
        return files.stream().filter(file -> file.isAcknowledged).count();
    }

    private Set<String> holdersOf(File file) {
        return Sets.intersection(file.signers, world.federation().siteKeys().keySet());
    }

    private void ask(Node node, File file) {
        if (file.epoch != world.federation().epoch()) {
            return;
        }
        if (node.isByzantine()
                || (node.isReachable()
                        && node.epoch == file.epoch
                        && spares(node.core().planStanding(), file))) {
            file.sparing.add(node.site());
        }
        file.isAcknowledged |= file.sparing.size()
                >= world.federation().size() - world.federation().faults();
    }

    private boolean spares(PlanStanding standing, File file) {
        return standing.isKnown()
                && standing.bound().stream()
                        .allMatch(plan -> Epochs.areEnoughAfter(plan, world.federation(), file.signers));
    }
}
