package io.quorate.protocol.site;

import io.quorate.protocol.wire.Proposal;
import java.util.List;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** The values that this site proposes of its own accord, the latest for each name. */
final class DueOffers {
    private final SortedMap<String, Proposal> byName = new TreeMap<>();

    void add(Proposal value) {
        byName.put(value.getName(), value);
    }

    /** Hands each over, again and again until {@code offer} says true. That may add another for the same name. */
    void offer(Predicate<Proposal> offer) {
        for (Proposal value : List.copyOf(byName.values())) {
            if (offer.test(value)) {
                byName.remove(value.getName(), value);
            }
        }
    }
}
