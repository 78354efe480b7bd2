package io.quorate.protocol.simulation;

import io.quorate.protocol.simulation.Machine.Defect;
import io.quorate.protocol.wire.PeerMessage;
import java.util.List;

/** Picks a seed's Byzantine sites and their lies. They never mend their ways. */
final class Conspiracy {
    private static final double EACH_LIE = 0.25;

    private Conspiracy() {}

    static void draw(World world) {
        Dice dice = world.dice();
        for (String site : dice.shuffled(world.federation().sites())
                .subList(0, world.federation().faults())) {
            if (dice.chance(0.5) || world.drawsFalseClaims) {
                if (dice.chance(0.25)) {
                    world.addTwin(site);
                }
                world.nodesOf(site).forEach(node -> corrupt(world, node));
            }
        }
    }

    /** Makes f sites guess, those that lie already among them, and has a few bits flip on the other sites' machines. */
    static void addGuessers(World world) {
        Dice dice = world.dice();
        for (String site : dice.shuffled(world.federation().sites())) {
            if (world.byzantineSites().size() < world.federation().faults()) {
                world.node(site).turnByzantine();
            }
        }
        for (Node node : world.nodes()) {
            if (node.isByzantine()) {
                Liar liar = node.turnByzantine();
                liar.guesses = true;
                liar.guesser.sparesRepeatedErrors = true;
                liar.onlyPledges = dice.chance(0.2);
                liar.onlyConfirms = dice.chance(0.2);
            } else if (world.federation().faults() > 0) {
                for (Machine machine : node.engine().machines()) {
                    int residue = dice.below(5);
                    machine.afflict(Defect.FLIPS_BITS, task -> task % 5 == residue, dice.below(3));
                }
            }
        }
    }

    private static void lieAcrossStripes(World world, Liar liar) {
        Dice dice = world.dice();
        liar.misfilingRate = dice.rateOrNone(0.4, 0.5);
        if (dice.chance(0.3)) {
            liar.withheld.add(dice.pick(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.VOTES)));
        }
        // Either in one stripe only, or from other sites in each stripe.
        int salt = dice.below(1_000);
        if (dice.chance(0.3)) {
            liar.withholdsIn = (site, stripe) -> stripe == salt % 3;
        } else if (dice.chance(0.7)) {
            liar.withholdsIn =
                    (site, stripe) -> new Dice(salt + 1_000L * stripe + 100_000L * site.hashCode()).chance(0.4);
        }
    }

    /** Each claim is never made, always made, or made at random. Nobody gets a statement without a takeover. */
    private static void falsifyClaims(Dice dice, Liar liar) {
        liar.withheld.add(dice.pick(List.of(Liar.Withheld.STATEMENTS, Liar.Withheld.VOTES)));
        List<Double> rates = List.of(0.0, 0.0, 0.0, 0.3, 1.0);
        double hasRun = dice.pick(rates);
        double running = dice.pick(rates);
        double redoing = dice.pick(rates);
        double steppedAside = dice.chance(0.1) ? 0.3 : 0;
        liar.lastWord = message -> {
            PeerMessage.Builder lie = message.toBuilder();
            if (message.hasHeartbeat()) {
                lie.getHeartbeatBuilder()
                        .getJobsBuilderList()
                        .forEach(claim -> claim.setHasRun(dice.chance(hasRun))
                                .setRunning(dice.chance(running))
                                .setRedoing(dice.chance(redoing))
                                .setSteppedAside(dice.chance(steppedAside) ? "it is tired" : "")
                                .clearInsistsOn());
            }
            return lie.build();
        };
    }

    private static void corrupt(World world, Node node) {
        Dice dice = world.dice();
        Liar liar = node.turnByzantine();
        if (dice.chance(EACH_LIE)) {
            liar.withheld.addAll(dice.some(List.of(Liar.Withheld.values())));
            liar.victims = dice.some(world.federation().sites());
        }
        liar.mutationRate = dice.rateOrNone(0.4, 0.6);
        liar.replayRate = dice.rateOrNone(EACH_LIE, 0.3);
        liar.forgeryRate = dice.rateOrNone(EACH_LIE, 0.2);
        liar.echoes = dice.chance(EACH_LIE);
        liar.equivocates = dice.chance(0.4);
        liar.boasts = dice.chance(EACH_LIE);
        node.store().pretends = dice.chance(EACH_LIE);
        if (world.drawsStripes) {
            lieAcrossStripes(world, liar);
        }
        if (world.drawsFalseClaims) {
            falsifyClaims(dice, liar);
        }
        if (dice.chance(0.15)) {
            node.engine().pacePercent = dice.anyScale(300, 10_000);
        }
        if (dice.chance(0.5)) {
            Defect defect = dice.pick(List.of(
                    Defect.COLLUDES,
                    Defect.COLLUDES,
                    Defect.FLIPS_BITS,
                    Defect.FRAMES_THE_JOB,
                    Defect.LACKS_MEMORY,
                    Defect.NEVER_FINISHES));
            int oneIn = dice.anyScale(1, 6);
            int residue = dice.below(oneIn);
            node.engine()
                    .machines()
                    .forEach(each -> each.afflict(defect, task -> task % oneIn == residue, Integer.MAX_VALUE));
            world.timeline().note(node.toString(), () -> defect + " on tasks " + residue + " modulo " + oneIn);
        }
        world.timeline().note(node.toString(), () -> "is Byzantine: " + liar);
    }
}
