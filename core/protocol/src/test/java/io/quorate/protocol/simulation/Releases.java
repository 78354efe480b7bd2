package io.quorate.protocol.simulation;

import io.quorate.protocol.core.JournalKeys;
import io.quorate.protocol.model.Levels;
import java.util.Set;

/** Three made-up releases in a row, and the operators who install them. */
final class Releases {
    /** Fields that no correct site sets unless a client asks. They stand in for those of a new level. */
    private static final Set<String> NEW_FIELDS = Set.of("quorate.SubmitJob.no_reuse");

    static final Levels OLD = new Levels(9, 9, 9, 9, any -> true);
    static final Levels NEW = new Levels(9, 10, 9, 10, name -> !NEW_FIELDS.contains(name));
    static final Levels NEWER = new Levels(10, 11, 10, 10, any -> true);

    private Releases() {}

    /** A site that is down gets the release at its next start. */
    static void install(Node node, Levels release) {
        node.release = release;
        if (node.isUp()) {
            node.crash();
            node.start();
        }
    }

    /** What a coordinator asks of its journal before it starts on {@link #OLD}. */
    static boolean mayGoBack(Node node) {
        return !node.copyOfJournal().containsKey(JournalKeys.LEVEL);
    }

    /** Within that time each site moves, may go back, and moves for good. Its operator may not wait for the others. */
    static void rollAtRandom(World world, Dice dice, int withinMillis) {
        world.foundingLevel = OLD.newest();
        for (Node node : world.nodes()) {
            node.release = OLD;
            node.approvesNewestLevel = dice.chance(0.6);
            int lastMillis = dice.below(withinMillis);
            if (dice.chance(0.5)) {
                int backMillis = dice.below(lastMillis + 1);
                world.timeline().after(dice.below(backMillis + 1), () -> install(node, NEW));
                world.timeline().after(backMillis, () -> install(node, mayGoBack(node) ? OLD : NEW));
            }
            world.timeline().after(lastMillis, () -> install(node, NEW));
        }
    }
}
