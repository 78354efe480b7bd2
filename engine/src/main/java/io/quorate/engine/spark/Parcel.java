package io.quorate.engine.spark;

import io.quorate.engine.work.Assignment;
import io.quorate.engine.work.Bundle;
import io.quorate.engine.work.Edition;
import java.io.Serializable;
import java.util.concurrent.ExecutionException;
import org.apache.spark.broadcast.Broadcast;

/**
 * An assignment on its way to its machine.
 *
 * @param upstream null unless the bundle's edition is too large to travel with each assignment
 */
record Parcel(Assignment assignment, Broadcast<Edition> upstream) implements Serializable {
    /** May wait for the network. */
    Assignment unpack(Editions editions) throws ExecutionException, InterruptedException {
        if (upstream == null) {
            return assignment;
        }
        Bundle bundle = ((Bundle) assignment.work()).withUpstream(editions.get(upstream.id(), upstream::value));
        return new Assignment(assignment.id(), assignment.machine(), bundle);
    }
}
