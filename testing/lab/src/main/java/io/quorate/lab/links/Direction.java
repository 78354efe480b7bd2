package io.quorate.lab.links;

import java.util.ArrayList;
import java.util.List;

/** From one party to another. A party is a site, or {@link #CLIENTS}. */
public record Direction(String from, String to) {
    public static final String CLIENTS = "clients";

    /** Every direction of a lab, in an order that never changes. */
    public static List<Direction> allAmong(List<String> sites) {
        List<String> parties = new ArrayList<>(sites);
        parties.add(CLIENTS);
        return parties.stream()
                .flatMap(from -> parties.stream().filter(to -> !to.equals(from)).map(to -> new Direction(from, to)))
                .toList();
    }

    public Direction reversed() {
        return new Direction(to, from);
    }

    public boolean isBetweenSites() {
        return !from.equals(CLIENTS) && !to.equals(CLIENTS);
    }
}
