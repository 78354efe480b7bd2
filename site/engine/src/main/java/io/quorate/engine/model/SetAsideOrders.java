package io.quorate.engine.model;

import java.io.Serializable;
import java.util.List;
import java.util.Map;

/**
 * What a batch of maps does with set-aside records.
 *
 * @param stripes those whose records a map sets aside if it reads its input
 * @param sources by map, the records on this machine that it reads in place of its input
 */
public record SetAsideOrders(List<Integer> stripes, Map<Integer, List<SetAsideRange>> sources) implements Serializable {
    public static final SetAsideOrders NONE = new SetAsideOrders(List.of(), Map.of());
}
