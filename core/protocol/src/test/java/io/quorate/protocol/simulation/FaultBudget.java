package io.quorate.protocol.simulation;

import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.BooleanSupplier;

/**
 * The sites that count among the f. Crashes, partitions and single bad machines are free; lying, forgetting and losing
 * data are not, and nothing is promised beyond f of those at a time.
 */
final class FaultBudget {
    private final World world;
    private final Map<Node, BooleanSupplier> recovering = new LinkedHashMap<>();

    FaultBudget(World world) {
        this.world = world;
    }

    /** Counts the site until it has recovered. False if that would make more than f. */
    boolean charge(Node node, BooleanSupplier recovered) {
        if (node.isByzantine()) {
            return true;
        }
        if (spare() == 0 && !recovering.containsKey(node)) {
            return false;
        }
        recovering.merge(node, recovered, (earlier, later) -> () -> earlier.getAsBoolean() && later.getAsBoolean());
        return true;
    }

    int spare() {
        recovering.values().removeIf(BooleanSupplier::getAsBoolean);
        return world.federation().faults() - world.byzantineSites().size() - recovering.size();
    }
}
