package io.quorate.engine.spark;

import io.quorate.engine.model.HashingResult;
import io.quorate.engine.model.HashingStep;
import java.util.List;
import java.util.Map;

/** What hashing asks of the driver's own way to the store. Both calls block. */
public interface DriversStore {
    /** By position, the hosts that have the first range of each step that reads input. One that cannot be located is left out. */
    Map<Integer, List<String>> hostsOf(List<HashingStep> steps);

    HashingResult perform(HashingStep.Bookkeeping step);
}
